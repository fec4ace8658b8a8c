# Scans that do not repeat work

## Problem

Strata raised a scan from 8 outputs a frame to as many as 32. At 360M frames that is about 11 s of CPU
time, although only one frame in 1,440 is new in a round. A new encoder cost 15 s inside a round.

## Options

`experiments/scan/shortlists.py` takes 7 successive changes of the default learner's scorer, in 16
scheduled rounds with picks at 6M frames. Cost is relative to a full scan. A larger pool has higher
thresholds, which would favour the bounds; the run at 36M frames did not finish in its time.

| Design | Cost after a change of the scorer | Decision |
|---|---|---|
| Keep each segment's scores under the last 2 scorers | 1.00, but 8 of the 15 later rounds had no change | Chosen: 9 bytes a clip and scorer |
| Rescore only units whose old score, plus the change of the weights, reaches a threshold | 1.00 in all 7 | No gain |
| One bounding ball for each clip | 1.06 | No gain, as in `block-skipping.md` |
| Score only units that the sampling hash admits | 1.00 | Some stratum always has a rate of 1 |
| Multiply only the changed strata | 0.25 to 0.34 of the products | Not built |

I expected shortlists to win, since most units are far from every threshold. But one stratum that has
moved far voids the bound for all units. Bounds have a second problem: the histogram counts every unit
at its exact score, and a stale score would differ between replicas.

The last design needs 5 more bytes for each frame, and still reads all 72. At 32 cores memory allowed
52M to 55M frames a second and core (`scan-kernel.md`), and the scan reaches 37M. So it could save about
0.1 s of a 1.26 s round. It is the next step for a machine with few cores.

A scan shares the cached arrays and owns only a mask of one byte a run. Exclusions, the view, and units
that span uploads all clear bits of that mask, so no score is ever copied or changed.

## Kernel

Nanoseconds a frame with AVX2 on one loaded Zen 5 core, best of 60, in clips of 16:

| | 2 strata | 16 | 32 |
|---|---|---|---|
| A scalar loop applies gains and finds a clip's best frame | 2.8 | 9.7 | 15.6 |
| A 32-lane argmax, and no pass for gains of 1 | 1.7 | 7.5 | 14.6 |

With VNNI the scan reached 47%, 62% and 62% to 74% of the measured roofline at 8, 32 and 128 strata.
Strata that read only the float32 column skip their products; that gain was not measured by itself.
Each vector's scale now makes its rounding error orthogonal to it, so that the error vanishes in the
direction of a stratum. Float32 scores confirm 99% of the picks.

## Encoding

Workers apply `Scorer.next_encoder` to both replicas in a low-priority thread. At 180M frames that took
18 s, and the round that switched took 2.1 s. Workers learn of an encoder only through a scan, and most
scheduled rounds have none. So a site server scans an empty view after the announcement. A worker keeps
the scorer on disk across restarts, and a new one fetches it from the peer that repairs it. Only the
first encoder is still applied inside a round.

## Scanning before the tick

The scorer and the tails of a round follow from the previous round's state. So each site server now runs the
planner for the next tick, assumes that the barrier passes, and computes the first learner step into caches that
are keyed by content. It does so after each round and again a minute before the tick. That needs nothing from
the learner, and it replaced the scan of an empty view. I preferred it to rescoring only the changed strata,
which shortens a scan but leaves it inside the round. Its gain was not measured by itself; `--no-prefetch` does
that. After a new scorer, the tails depend on that round's histogram, so their candidates are still fetched
inside the round.

The sampling salt of the tails now changes with each admission instead of each round. Otherwise up to 40,000
new units would enter the ledgers in every round. In 20 rounds on 500,000 units, one site's ledger reached 57,000
rows and grew only with a new scorer, by about 3,000. A month or a year of that was not run.

For the first encoder, announcing it and picking one round later would cost 1,800 s, and picking with a default
encoder needs the same pass over all frames. So the first round waits instead: a worker that is still encoding at
the deadline says so, and is asked again.

The kernel assumed at most 128 columns, and gave wrong products beyond them. It now loops over spans, and was
exact at 255 columns with all three instruction sets.
