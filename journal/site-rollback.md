# Detecting a rollback of a site's whole store

## Problem

Three equally old store disks look consistent. Only the coordinator could reveal the rollback, and only
if a log record was lost. `tests/faults/test_site_rollback.py` runs one site without a coordinator.
Before the change, five of its tests failed:

| Lost write | Result |
|---|---|
| A claim (three tests) | A second expert got the frame. |
| A label | The frame was served again, and nothing reported the lost label. |
| An upload | Running workers followed the old manifest and **deleted** its segments: a restore recovered 0 of 1,000 frames. Their hashes were gone too, so `--workers-intact` would have given them a new privacy budget. |

The first two need no lost log record, so the coordinator would never have noticed them.

## Options

| Option | Result |
|---|---|
| After a store restart, serve no claim until the coordinator answers | Breaks P5 after any power loss, and misses claims after the last log record. |
| Send a claim counter to the coordinator | Reveals the site's labeling activity. |
| Remember etcd's highest revision | The old store passes that number again after a few writes. |
| A counter that each server increments every second | Exact, but an idle store would sync its disk every second, and a rollback that lost nothing would force a restore. |
| Copy each claim and label to the workers, and merge them back | Would save the labels, but is a second replicated store, with its own repair and expiry. |
| **A watermark: a key and the revision that it must have reached** | Chosen. Servers and workers hold the highest one. |

The first five were rejected on paper. A restore starts a new generation, because revisions restart.
Pool maintenance verifies the watermarks between reading the manifest and sending it to the workers.

## Cost

One expert, 400 claims, three alternating runs on 8 cores at a load average of 13 to 18. The absolute
times reflect that load.

| Design | Claim, median | Save, median |
|---|---|---|
| No watermarks | 22 to 30 ms | 18 to 23 ms |
| The assignment's key as the watermark, checked before and after a claim, with fsync | 63 to 81 ms | 12 to 16 ms |
| **A rotating marker key, checked after a claim, without fsync** | 34 to 50 ms | 12 to 17 ms |

Saves do no additional I/O; an unrelated change made them faster between the rows. The first design
needed the earlier check because a second claim rewrites the very key that shows the loss of the first.
I removed that check and the fsync together, and did not time them apart.

## What remains

Witnesses are best effort, since labeling must continue without workers. If no reachable node has seen
the lost write, the site's state is identical to that after a power loss, so no rule can satisfy both
P2 and P5. [The manual](../docs/faults.md#limits) lists the cases. A generation is the system time of
its restore, so a restore under a clock that is behind the previous restore's must be repeated.

## Under faults

Every kind of fault once (35 faults, 24 simulated experts, the first design) gave no violation and no
false alarm. With the final design and 12 single kills, a claim or save took at most 0.42 s, against
0.49 s without watermarks. With 120 experts at a load average of 30 on 8 cores, the maxima were 3.0 to
5.7 s. The worst came during a coordinator's kill, which labeling does not depend on, so I attribute
them to the overload; I did not run that size without watermarks.
