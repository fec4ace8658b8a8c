# A demo with the usual staffing, and its forecasts

The demo showed one day with teams on call, which is the best case: 48 rounds and 1,827 frames. Rationed teams publish about one model
a day, so a demo of them needs several days, and most of their rounds only find that some site has slots left.

`SimulationOptions.skips_idle_rounds` omits a round if a site has slots left, or if the batch is empty and nobody works. The rounds on both
sides of 00:00 UTC still run, because a gap there counts as a clock jump. All figures are from the in-process engine, on the demo's
scenario with ordinary absences, and one seed.

| Run | Rounds run | Trained models | Labels | At full weight | Macro AP |
|---|---|---|---|---|---|
| 12 days, every round | 576 | 10 | 10,911 | 6,184 | 0.813 |
| 12 days, skipping | 35 | 10, in the same rounds | 10,911 | 6,139 | 0.813 |
| 5 days, skipping (chosen) | 18 | 6 | 6,588 | 3,812 | 0.735 |

The results are not identical, since the sampling hashes and the encoder's refits use the round index. So `simulate` runs every round.
On a cluster the labels then take most of the time, at two requests each, which is why the demo has 5 days and not 12.

## How good the dashboards' forecast is

It was read after each round of the shift, and compared with the next model. All runs have ordinary absences.

| Profile | "At about": forecasts | Within an hour | Median delay | Earliest; latest | "At the earliest": forecasts, and those that were beaten |
|---|---|---|---|---|---|
| `rationed`, 12 days | 117 | 61% | 1 h | 0; 65.5 h late | 55, 0 |
| `sittings`, 5 days | 49 | 57% | 1 h | 0.5; 19.5 h late | 29, 0 |
| `on-call`, 3 days | 42 | 98% | 0 | 0; 20 h late | 9, 0 |

No model came before its forecast, so an expert who comes back at the announced time delays nothing. A delay of a few working hours
becomes a night or a weekend when it crosses the end of a shift.

## Its duration

On five shared cores, the demo took 310 s: 44 s to the end of the first round, 215 s for the other rounds and the labels, 15 s for the site models and the shutdown, and 31 s for the baselines.
The baselines now run in another process during the rounds, and the nine site models are fitted concurrently. That removes at most 15% of the time. The rest is 63 nodes
and about 14,000 requests, whose number only a shorter demo would change.
