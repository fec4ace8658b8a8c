# Holds that fit each step

## Problem

Every reply of a scheduled round was held for 5 s, and the deployment guide's files made that 10 s for steps
that read the pool. A round took one to three minutes, and those holds had never been audited.

## Options

| Option | Round | Verdict |
|---|---|---|
| 5 s for each of five exchanges | 27 s | Misses the target |
| One hold for the whole round | | The coordinator times each reply |
| A hold that grows with a site's declared pool | | Not needed once the scan runs before the tick (`incremental-scans.md`) |
| 0.3 to 1.05 s by kind of step | 4.3 s | Chosen, with the backoff below |

## Backoff

In the first three trials, at a load average of 45 on 8 cores, the busy site overran its learner step every
time (1.7, 3.4 and 1.8 s against 0.9 s). No fixed hold of a second survives that. So a server that overruns in
two of 12 rounds doubles all of its holds, up to 8 times, for a week. The factor depends only on overruns that
the coordinator has seen. I rejected a factor for each kind of step, because each would need its own overruns.

On 28 machines, one site reached a factor of 4 within three rounds of the first encoding, and rounds took 19 s.
The logs showed a fault: the standby coordinator took a held reply for a stall and repeated the request, which
then waited for the lock through the next step's hold and counted as an overrun. The standby now waits 3 s, and
only successful replies count. After a restart with the first change, 88 rounds ran without a backoff. The hosts
had also calmed down by then, so the two causes were not separated. After the loss of three hosts, the factor
reached 4 again while shards were copied. It can reach 8, which gives rounds of about 30 s.

## Audit

I had planned 1,200 trials on eight clusters. They shared a 32-core machine with other jobs, at a load average
of 100 to 310, and three ended with a full disk.

| Holds | Trials | All replies | Prepare | Barrier | Learner | Reservation | Commit |
|---|---|---|---|---|---|---|---|
| Default | 123 | 67.5% (58.8 to 75.1) | 46% | 48% | 60% | 61% | 63% |
| None | 27 | 88.9% (71.9 to 96.1) | 67% | 44% | 89% | 63% | 63% |

This is a miss. The steps that leak are those whose work follows the site's data. Each run had about 25 rounds,
and five of the ten suspects ended at the largest factor, so the sample is mostly the backoff's rise, in which
overruns are frequent by construction. It shows neither the steady state nor a quiet machine. Both runs are the
next step. Not tried: a factor that survives restarts, starting at a high factor and lowering it, and removing
the low priority of merge threads, which can keep a worker's GIL while they wait for a core.

A review found that a coordinator could reset the factor, and empty the prefetch's cache, by skipping round
indexes. Both are fixed. It can still provoke overruns, as `docs/privacy.md` says.
