# Where a round's time goes

## Question for a lent machine

At 360M frames and nine sites, how much of a scheduled round is work, and of which kind? The development machine
has a load average above 100 on 32 cores, which would make every site overrun its holds. One idle machine of 32 cores
answers the question.

## Method

Site servers and coordinators write the activities of each request to their own logs, and `benchmark round` joins
them. An operator's endpoint would have lost the records of a killed server, and a field in the reply would leak them.

- **Ready** is a site's reply time minus its holds and the reply's transfer. Times count from the exchange's start.
- With nine sites, 90% means all nine, so the tail is 0. A slow site shows as the others' wait for **other sites**.
- **Store** includes etcd's own disk writes. **Workers** includes the watermarks and the ledger replica. **Disk** is the
  outbound log and the mask guard. **Computing** is the rest, which includes waiting for a core.
- The **limit** is one round trip and two durable writes of 0.13 ms for each exchange. Scans precede the tick, and
  are not counted. Neither is bandwidth.

The code was commit 9713b0f, with scheduled rounds, default holds and 100 ms round trips. The virtual machine had 32
AMD EPYC cores and 64 GiB, and ran nothing else. Each table is one round of a single run.

360M frames need 86 GB, and the machine had 32 GB of disk. My first attempt filled it. For the second, a site's two
replicas shared one file of codes in memory, through a patch of the cache's file handling, and the segments of four
sites were in memory too. Stores, ledgers and logs were on disk. Only 19 GB remained for the page cache, so the waits for
stores and workers are probably too high. All 85 nodes also share the cores at the same instant.

## 360M frames of 64 features, nine sites

| Timed round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Exchanges | 7 | 6 | 5 | 5 | 6 | 5 | 5 | 6 | 5 |
| Seconds | 30.7 | 28.7 | 27.3 | 51.7 | 56.2 | 50.8 | 51.7 | 55.3 | 51.1 |
| The same exchanges without their holds | 1.7 | 3.1 | 2.5 | 2.7 | 2.2 | 1.7 | 1.3 | 2.3 | 2.1 |

The median is 51.1 s, where I expected the 26.5 s of earlier runs. The barrier overran its hold of 0.6 s in
rounds 3 and 4. Three sites then doubled all their holds, which lasts for 96 rounds.

Round 3 is the ordinary round before that: **27.3 s, beside a limit of 0.50 s.**

| Exchange | Ready: half | 90% and all | Replied: half | 90% and all | Last to be ready, and its excess over the median site |
|---|--:|--:|--:|--:|---|
| Prepare | 0.158 | 0.265 | 0.475 | 0.481 | site_5: store, 0.114 |
| Barrier | 0.587 | 0.670 | 1.323 | 1.348 | site_8: store, 0.108 |
| Tails and labels | 0.338 | 0.379 | 20.588 | 21.379 | site_4: store, 0.024 |
| Reservation | 0.267 | 0.303 | 1.883 | 1.911 | site_3: workers, 0.072 |
| Commit | 0.278 | 0.300 | 1.801 | 1.857 | site_2: workers, 0.011 |

| Seconds | Coordinator | Alliance store | Computing | Sending | Disk | Store | Workers | Hold | Other sites |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Prepare | 0.094 | 0.024 | 0.002 | 0.115 | 0.006 | 0.070 | 0.027 | 0.255 | 0.005 |
| Barrier | 0.052 | 0.020 | 0.040 | 0.116 | 0.034 | 0.334 | 0.099 | 0.511 | 0.214 |
| Tails and labels | 0.015 | 0.025 | 0.054 | 0.121 | 0.013 | 0.161 | 0.049 | 20.316 | 0.664 |
| Reservation | 0.018 | 0.025 | 0.056 | 0.115 | 0.014 | 0.061 | 0.070 | 1.569 | 0.027 |
| Commit | 0.002 | 0.013 | 0.014 | 0.107 | 0.008 | 0.175 | 0.022 | 1.487 | 0.043 |
| **Round 3** | 0.180 | 0.108 | 0.167 | 0.575 | 0.075 | 0.800 | 0.267 | 24.138 | 0.953 |
| Share | 0.7% | 0.4% | 0.6% | 2.1% | 0.3% | 2.9% | 1.0% | 88.5% | 3.5% |
| **Round 9**, the median | 0.062 | 0.084 | 0.108 | 0.532 | 0.104 | 0.521 | 0.242 | 32.433 | 16.986 |
| **First round**, 86.4 s in 23 exchanges | 0.188 | 0.360 | 1.599 | 2.458 | 0.117 | 0.692 | 13.394 | 64.182 | 3.426 |

In round 9, half of the sites answered the learner step after 20.8 s and the last after 41.5 s, although all were ready
after 0.26 s. Of the 50 timed exchanges, the last site to be ready had lost its time in the store in 26, at the workers in 17,
computing in 5 and on disk in 2. It was the largest site in only 11. Stores used 72 of the 109 CPU seconds of round 3.

## 18M frames of 384 features, nine sites

This run was unpatched, and all of its data fitted in memory. Its four timed rounds took 74.8, 49.0, 48.7 and 55.9 s, with 10, 5, 5
and 7 exchanges, and no site lengthened its holds. The second took **49.0 s, beside a limit of 0.50 s**, and would have
taken 1.0 s without holds. The first round took 134.6 s, of which 33.4 s were not holds.

| Exchange | Ready: half, all | Replied: half, all | Coordinator and its store | Computing | Sending | Disk | Store | Workers | Hold | Other sites |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Prepare | 0.083, 0.085 | 0.457, 0.471 | 0.020 | 0.001 | 0.102 | 0.002 | 0.020 | 0.008 | 0.327 | 0.011 |
| Barrier | 0.130, 0.138 | 0.715, 0.727 | 0.010 | 0.010 | 0.103 | 0.004 | 0.052 | 0.013 | 0.533 | 0.013 |
| Tails and labels | 0.142, 0.149 | 40.519, 41.759 | 0.011 | 0.020 | 0.104 | 0.009 | 0.046 | 0.015 | 40.602 | 0.964 |
| Reservation | 0.125, 0.137 | 3.016, 3.062 | 0.019 | 0.020 | 0.107 | 0.008 | 0.025 | 0.016 | 2.835 | 0.050 |
| Commit | 0.163, 0.169 | 2.871, 2.903 | 0.007 | 0.010 | 0.104 | 0.002 | 0.088 | 0.009 | 2.643 | 0.048 |
| **All** | | | 0.067 | 0.062 | 0.520 | 0.025 | 0.230 | 0.060 | 46.939 | 1.085 |

## Conclusions for staged rounds

1. **Change the coordination.** Holds, and waiting for other sites' holds, are 92 to 98% of an ordinary round. The first
   label step alone is over three quarters. Its work is tens of milliseconds with the 30 to 50 picks of these rounds.
2. **Remove the backoff, or limit it to the exchange that overran.** Two overruns of a hold of 0.6 s cost 24 s in every
   later round. They were the barrier's waits for the store and the workers, which staging of scans and sums does not touch.
3. **The store comes next, not computing.** A site waits for it four to five times as long as it computes, mostly in the
   barrier, the commit and the label step. These make their calls one after another, so batch them, or make them before the tick.
4. **A public offset must cover stalls of the host.** With spare memory, a site was ready 35 to 120 ms after the request's
   arrival. In the 360M run, single exchanges took up to 0.8 s. An offset of 0.15 s suits only the first case.
5. **Fewer exchanges decide the target of 1 s.** Each costs about 0.2 s with its work, so three fit and five do not. A new scorer or an
   admission adds up to five more, whose tails depend on this round's sums. There the largest site is last, by about 0.1 s of computing.
6. **Jitter of 5% of a hold is a tail of its own**: the slowest of nine sites added 0.5 to 1.2 s to the label step. It shrinks with the hold.
7. **A first round of 30 s needs more than shorter holds.** Without any, it has 22 s at 64 features, of which 13 s wait for the
   encoding, and 33 s at 384, mostly in 18 sample sums at the largest site.

## Release 0.4.0 against d5d9c2a

Commits d5d9c2a and 606f20fc ran `fedlabel benchmark round --round-trip-ms 100` alternately, three times each, with nine sites and default
holds. The virtual machine had 32 AMD EPYC cores. Each command had 8 of them, and the new commit's three commands ran concurrently on one disk.
Other tenants of the host disturbed the later runs: the virtual CPUs waited 2, 718 and 2,959 s for it in the new commit's runs, and 0, 0 and 486 s in the old one's.

| Seconds of each timed round | Warm-up rounds | Run 1 | Run 2 | Run 3 | First rounds |
|---|--:|---|---|---|---|
| Old, 9M frames, a coordinator killed | 1 | 45.0 | 45.2 | 35.8 | 64, 64, 69 |
| Old, the next round, whose kill came after its end | | 28.3 | 28.4 | | |
| New, 9M frames, a node killed | 3 | 1.6, 4.6, 2.6, 1.7, 1.6 | 3.1, 4.8, 4.6, 1.7 | 3.3 | 45, 42, 65 |
| New, 2M frames of 768 features | 2 | 8.0, 1.7, 1.6 | 10.9, 3.0, 1.6 | | 114, 108, 169 |
| New, 9M frames, `--daily-batches` | 2 | 14.0, 16.6, 13.4 | 18.1, 25.0 | | 46, 43, 71 |

The kills took a coordinator, a site server, a site store, a worker and an alliance store, in this order. The worker's kill in run 2 came after
the round's end. The warm-up rounds after the first took 1.5 to 4.9 s at 64 features, 8.0 to 8.1 s at 768, and 15.8 to 17.0 s with daily batches. Every timed daily batch
also fitted an encoder. The old commit has no `--daily-batches`, and was not run with 768 features.

I expected 25 s of real time for each round, and set timeouts of 220 and 345 s. A round with a kill, its restart and its check need about 35 s, so the timeouts ended one old
command and six of the nine new ones. The second scan's result is printed only at the end. Its picks were identical in the five complete commands, but
**none of them was the new commit with kills**.

Beside these, `benchmarks.idle_site` gave 0.12, 0.15 and 0.27 cores, 0.68 to 0.71 GB, and 0.30 GB of mapped programs. In
`benchmarks.traffic --sites 9 --real-coordinators`, the active coordinator wrote 51 MB in the first round, 4.2 to 4.3 MB in the second and 10.4 to 10.6 MB in each of the next four.
Without `--real-coordinators`, rounds 2 and 3 had 9.0 MB of requests and included a sample sum. Round 1 had none, and 3.6 MB.

### The demo

`./run demo` ran alternately on all 32 cores of such a machine, after its installation. The virtual CPUs waited less than 5 s in each run.

| Commit | Rounds | Wall seconds | CPU seconds | Macro AP | AP of random sampling, of the largest site alone |
|---|--:|---|---|---|---|
| d5d9c2a | 48 | 158, 154, 155 | 1,319, 1,142, 1,138 | 0.49, 0.28, 0.36 | 0.37, 0.37 |
| d2d475a8 | 240 | 132, 129, 136 | 863, 838, 914 | 0.56, 0.69, 0.77 | 0.57, 0.68 |

The median is 15% shorter, with five times the labels. The new commit's first run missed two classes, and its AP was below both baselines.
