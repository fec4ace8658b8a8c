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

## Closing the leak

Before any result, "overloaded" was defined as twice as many busy loops as cores, each in its own session. I
logged each step's time before and after its append. These are p50 and the maximum in seconds, for three sites on
4 cores, with the backoff disabled:

| Step, overloaded | Computation | Storing |
|---|---|---|
| Prepare | | 0.11, 0.27 |
| Barrier | 0.10, 0.22 | 0.11, 0.22 |
| Calibration without a prefetch | 0.10, 0.88 | 0.13, 0.79 |
| Reservation | 0.07, 0.25 | 0.10, 0.22 |
| Commit | 0.09, 0.31 | 0.07, 0.14 |

A refit's sums took up to 6 s even without the busy loops, against a hold of 0.87 s. The audit admits uploads in
every round, which voids their prefetch.

| Option | Evidence | Verdict |
|---|---|---|
| A thread or process for the uplink, against late timers | My first suspect. The busy site's replies were -1.5 to 4 ms later in 96 trials, and under 0.3 ms in 1,590. | Not needed |
| Normal priority for merge threads | Learner overruns at the busy and the idle site: 20 and 3, against 13 and 7 with low priority, in 88 trials each | No gain |
| Pausing uploads during a round | They would wait nearly 5 s | Not built |
| Holds by kind of query, with 4 s for an uncached refit | 6 learner steps stood out in 1,590 quiet trials | Chosen |
| A factor from the load average | It read 9.3 on 4 cores that were 30% idle, probably from threads in fsync | Built and dropped |
| A factor of 4 at 95% CPU utilization | Off on the quiet machines, and on from round 1 or 2 on the overloaded ones | Chosen |
| A factor from each step's own duration | It would depend on the site's data | Rejected |

The classifier also got a feature that marks overruns relative to a server's own prepare time. It scored 50.3%
on quiet machines and 46.4% on overloaded ones; `docs/audits.md` has the intervals. The changes were not
audited one at a time. On these machines the old holds, without a backoff, gave 67% to 70% in three runs of 30
trials, and 46% to 54% in four sets of shorter runs, so the old figure was not reproduced reliably.

The audit's logs led to two more changes, which were not audited again. Most quiet overruns were commits of 150
picks, so holds now grow with the public size of the batch. Under overload, the `cells` sums took 20 to 80 s and
overran on every machine. Both servers of each site were also running prefetches that the admission had voided,
so those are now skipped. The standby coordinator adds to that load, because it repeats any request that is held
for over 3 s. That is not fixed.

The backoff now recovers after 96 rounds instead of 336, since two brief faults doubled round times for a week.
