# The targets of release 0.4.0

Each miss, with its measurement and cause. Discovery is in [last-tuning.md](last-tuning.md), the production line in [production-line.md](production-line.md), and recovery in
[label-events.md](label-events.md). All experts are simulated.

## Absences

| Target | Measured | Verdict, and what stands in the way |
|---|---|---|
| AP with absences, 0.9 of that without | 0.97 with common defects; 0.83 in the six large pools | Missed with rare defects. Absences leave 15 to 19 versions instead of 23. |
| No loss without absences | The large pools have 69% of full supervision. Release 0.3.0 had 81% on nine. | Missed. `heating` fell from 0.77 to 0.69 and `histograms` from 0.77 to 0.64, and `clusters` rose from 0.17 to 0.49. The limit on concentrated picks, which hiding needs, takes many picks. |
| A model on 80% of the days | 93 to 100% | Met |
| The gap after a forgotten frame, and after half a team is away | 0.9 days, as usual; 1.1 days | Met |
| 55% of the budget when rationed | 76% | Met |
| On call, 85% of the common rounds, and no loss of AP | 93%, and 76% with absences. `clusters` fell from 0.89 to 0.72. | Missed. A required team that is away stops the round, and the fix of LEAK-41 takes 40% of the picks. |
| Frames during an outage | None | The [reserve batch](reserve-batch.md) was not kept. |
| A defect's site at chance | ρ = 0 in four of the five cases, and in all on call. Pools of 10:1 with fillers: 0.16 ± 0.16, and 4.3 with 2,000 units. | Missed (LEAK-36). LEAK-130 and 175 are open too. Fillers probably need the margin that blanks now have. |
| The demo no slower | 132 s, against 155 s | Met |

## The round

| Target | Measured | Verdict, and what stands in the way |
|---|---|---|
| 360M frames: a median of 1 to 2 s, and at most 5 s | On call 1.6 s and 6.2 s; rationed 11.1 s and 14.9 s | The median is met on call only. Holds are 60 to 70% of a round, and a large batch has ten exchanges. |
| 768 features: 2 s | 2.4 s over six rounds; 1.6 s in those without new thresholds on a quiet host | Missed in this small sample |
| A killed node: 5 s | 4.8 s; 8.4 s for a destroyed host at 100 sites | Met at nine sites |
| The first round: 30 s | 46 s; 94 s at 100 sites | Missed. It has about 25 exchanges with holds. |
| 100 sites: 4 s and 50 MB, also with ten off | 3.6 s and at most 37 MB; 3.2 s | Met on call, with a budget of 20,000. With 10,000, the planner chooses fillers, whose round took 30 s on earlier code. |
| AP of 0.6 with outages | 0.75 | Met |
| An idle site: 0.05 cores and 0.7 GB | 0.12 to 0.27 cores, 0.7 GB | The cores are missed. Most are used by the store's three members ([idle-store.md](idle-store.md)). |
| Reply times at chance | Met with imports and overload; 56% and 58% with erasures | Missed (LEAK-5). The cause was not traced. |
| Five slow links | Not measured. All links at 300 ms gave 6.0 s. | |

## The manual and CI

The manual has about 32,600 words, against 28,000. The rest is formats, procedures, limits and the privacy argument.

A fresh checkout once failed because a fixture set `https_proxy` before it downloaded nginx, and then etcd. Every earlier run had reused `.tools`, so the release was tested from a clone without it.
Smaller draws on call also made an unseeded test fail in about one run of three. Its sites now have larger, evenly spread picks, with the same assertions.
