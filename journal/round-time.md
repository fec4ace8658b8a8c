# Round time at 360M frames

Current figures are in `docs/performance.md`. This is how they moved, on 32 cores.

| State | Round without reply delays |
|---|---|
| SIMD kernel, first learner (at most 8 outputs) | 0.47 to 0.54 s |
| Final learner | about 0.69 s, with 6 to 14 histograms |
| Threshold search adapted to plateaus | 0.60 s |
| Three histograms, and the changes below | 0.48 s |

## Below 1 s with the default delays

The median was 1.15 s. Four reply intervals are fixed: labels, scan, reservation and commit take
0.84 s together. Timing each function on the critical path gave the rest: 35 ms for each later
histogram, 4.5 ms to append and 4.2 ms to plan each entry, and 3 to 4 ms for each other store request.
A read costs etcd nearly as much as a write, so fsync is not what matters. No interval was changed.

| Change | Gain alone | p50 afterwards |
|---|---|---|
| 3 histograms instead of 6 (`threshold-search.md`) | About 130 ms, from the step times | |
| A cheaper search: 1.3 ms to plan an entry | 17 ms | 1.02 s (43 rounds) |
| The coordinator that starts a round skips three reads, and answers its client before it records the delivery | About 15 ms, from the request times | 1.05 s (30 rounds at 36M frames, new strategy) |
| The search stops at three histograms more often | It moves the median from a round of 6 sums (1.03 s) to one of 5 (0.98 s) | 0.99 s (214 rounds) |
| A site applies and hashes an entry once | Not measured: the delays hide it | |

Short runs overstate the median, because epochs and unit counts are frequent in the first two days.
The margin is only 14 ms, and one more sum in the median round would lose it.

Tried or considered, and not adopted:

- Sending store requests to etcd's leader. I expected 25%. A commit took 5.2 to 5.3 ms there, and 5.3
  to 6.4 ms through a follower.
- Shorter intervals, or starting a site's timer before the coordinator's append. Both make steps cross
  their interval more often, and each crossing reveals something about a site's load.
- Sending an entry before it is durable, and confirming it afterwards. It would save about 30 ms, at
  the cost of a second kind of message and of tentative state at the sites.
- Reading the picked frames at the commit, so that the reservation could use the short interval
  (75 ms). A worker failure would then lose picks that the budget has already counted.

## Round trips of 100 ms

A round of 5 sums has 7 exchanges and takes 1.81 s. An epoch adds 9 sequential sums of about 0.18 s, so
such rounds exceed the 3 s target. Only fewer gradient steps, or an epoch spread over two rounds,
would change that. Both change the learner, and were not tried.

## 1,004 nodes

The coordinator's times and the steps that reach no worker are the same as at 68 nodes. A site's scan
takes 33, 50 and 148 ms with 2, 22 and 106 workers, and its first histogram 5, 15 and 78 ms, although
the frames are the same. That is 0.7 ms for each histogram request of one site server. The shards also
get small: the central check scans 93M frames a core-second with 16 shards a site, and 9M with 256,
where Python's share dominates. One machine cannot tell the site server's event loop from 954 workers
competing for 32 cores. Both fit in the 500 ms reply interval, so more machines were not used.

## Mistakes in measuring

- Pacing skips selection in about one round in eight. Those rounds take 0.13 s and lowered the
  median, so the percentiles now omit them. That left 177 and 180 of 205 rounds.
- The 5,000-round run stopped picking after round 1,440, because its frames expired after 30 days.
  It was stopped at round 1,610. The benchmark now extends the lifetime. See `long-runs.md`.
- With `--round-trip-ms 100`, the 360M run failed while loading (a store had no quorum for 5 s), and
  a 36M run hit its 80 s timeout before the first round ended. The only figure is 2.8 to 3.9 s, for
  three sites on an overloaded 8-core machine.
- Timeouts were too short for the 512-feature run (first round 48 s at 16M frames, no timed round),
  the `baseline` runs, the fault checker at 1,004 nodes and ingestion over two connections. For the
  `baseline` comparison and at 1,004 nodes, the wait for idle workers was cut to 6 and 3 s.

## Open questions

- At 360M frames, the largest difference between a top unit's quantized and float32 score was between
  0.09 and 2.25 in different runs. Exploration multiplies a logit's error by 20, which may explain it.
  Recall against float32 scores was measured only on small pools.

## Quantization and model quality

Macro AP at 6,000 labels, mean of 6 seeds, from `experiments/scan/float_scoring.py`:

| Scenario | 8-bit | float32 | Difference and standard error |
|---|---|---|---|
| nonlinear | 0.668 | 0.680 | -0.011 ± 0.030 |
| glitches | 0.641 | 0.655 | -0.014 ± 0.046 |
| shuttle | 0.713 | 0.645 | +0.068 ± 0.030 |
| letter_rare | 0.443 | 0.437 | +0.006 ± 0.013 |

## Batches and strata

Release 0.1.0 scanned in seven rounds of eight: p50 0.48 s and p99 0.77 s at 360M frames, or 0.99 s and
1.66 s with reply delays. Its median stayed between 0.26 and 0.39 s over 5,000 rounds at 1M frames. Now
four rounds in five are idle, and a round that trains is slower than before: 1.26 s.

| Finding | Change | Effect |
|---|---|---|
| In the first run at 360M frames, rounds took 0.95 to 5.3 s and 45 s of CPU, on a busy host. The loader's segments were small enough to be merged again. | Merges run at low priority, and the loader writes full segments. | 1.0 to 2.6 s and 26 s, for both together |
| glibc returned NumPy's temporaries to the kernel after each chunk. | Site servers raise the trim and mmap thresholds. | Clipping 8,192 vectors: 14.9 to 5.2 ms |
| The four sums before the picks each scored the same tail. | One cache, keyed by content. | At 180M frames the first takes 73 ms, and the others 34 to 40 ms |
| A cluster search in a training round made 19 sums and two scans. | The learner searches in a scheduled round of its own. | Slowest round: 2.6 to 1.9 s |

A trace of one site server shows one write and one read of its store in each sum, so no request is left
to remove. The smallest sum takes about 35 ms, and a training round has 12 exchanges: 0.54 s at 18M
frames, with 2.4 s of CPU in the sites' stores and 2.8 s in their servers. In a profile, the exact noise
sampler was the largest function there, before the sums themselves.

Verification adds 47 ms to that round. The comparison removes signatures, forwarded replies and repeated
plans. It was not repeated over slow links, where the forwarded replies must cost more.

## Checking picks

A float32 scan of 360M frames takes 241 s of CPU, too long for every round. The benchmark repeats the
8-bit scan without workers or cached scores, and then scores all frames of the picked units in float32.
That finds picks which float32 would drop, but not those that it would add. The first measure of the
score error was wrong: it reported 0.39, because a frame near a boundary changes its stratum, and strata
have different offsets. It now compares within the stratum.

# A deployed round

The figures above time rounds that no deployment runs. A scheduled round held each of its 12 to 21
exchanges for at least 5 s, so the first one took 132 s on 24,000 frames. From here on the figure is a
scheduled round that trains and picks, from the tick until the last site has confirmed its picks.

## Roofline

Written before the changes were measured, for nine sites, 360M frames of 64 features and 32 cores.

| Part | Least cost | Reason |
|---|---|---|
| Round trips | 5 × 0.1 s | Prepare, barrier, learner step, reservation and commit each need the previous result. |
| Bytes | 0.3 s | The opened learner sum and its proof are about 350 KB a site. TCP needs three to five more round trips for that after an idle period (`sum-traffic.md`). |
| Store requests | About 35 × 4 ms = 0.14 s | Each exchange appends at the coordinator and at the site, exchanges watermarks and syncs the mask guard. A read costs etcd nearly as much as a write. |
| One scan | 10 s of CPU, or 0.3 s on 32 cores | 26 GB of codes at 37M frames a core-second. It is zero inside the round if the scorer is known before the tick. |
| Exact noise | 18 µs a value, or 0.18 s for 10,000 | It depends on no data, so it can be drawn before the tick. |
| The label sum | About 0.03 s | 10,000 labels at the largest site. The newest are known only at the cutoff. |
| Holds | One for each exchange | Each must outlast the slowest honest site's work on a busy machine (`reply-holds.md`). |

So the floor is about 0.2 s without holds or network, and 1.0 s with the network. The target of 5 s leaves
4 s for five holds. One hold for the whole round would not do: the coordinator times each reply.

## What each change gave

At 18M frames on 32 cores, without holds or network delay, in alternating runs:

| State | Training round | Release 0.2.0 in the same series |
|---|---|---|
| Prefetch and partial verification, with the old learner's 12 exchanges | 0.71 to 0.78 s | 0.66 to 0.73 s |
| Several queries in a step, with the new learner: five exchanges | 0.35 and 0.37 s | 0.57 and 0.59 s |
| The same with six exchanges | 0.42 to 0.57 s | |

So at this size the gain is the number of exchanges, at about 70 ms each, against a floor of 40 ms. With holds
and the network, five exchanges take 4.2 to 4.6 s, of which 3.4 s are holds.

Two series at 360M frames and against `cab022d` were lost: the machine's cores waited for their host up to 12 s in
each second, and my timeouts ended the runs. The run on two cores timed out before its first round ended.

## The second attempt

`docs/performance.md` has the figures. An ordinary round takes 4.35 s at 18M, 180M and 360M frames alike, so the
prefetch removes the pool's size from it. The slowest rounds are those that admit uploads. They repeat the
calibration up to four times, and with 11 exchanges they took 11.1 s at 18M frames. At one round in 48, they decide
p99, which is therefore near its limit of 10 s. Fewer repeats would fix that; shorter holds would not be safe.

The 200 consecutive rounds at 360M frames did not run. They need 35 minutes and 86 GB for frames and codes, and the
only machine of that size allowed runs of 15 minutes.
