# 100 sites on real processes

## Questions for lent machines

Written before the first cluster was started. 100 sites have over 800 nodes and need about 100 GB, and the development machine is shared.

1. How long does a scheduled round that trains and picks take at 100 sites, with default holds and 100 ms round trips? Where does the time go?
2. Do the holds double because one of 200 servers overruns them, and what else breaks that nine sites do not show?

The pool's size hardly matters after the tick, so 50M frames suffice. The smallest cluster has 25 hosts of 4 cores, which is one core and 4 GB for
each site, and one host of 8 cores for the coordinator.

Before the second cluster, which has the same sizes:

3. Does a margin that grows with the members keep the holds from doubling? Do verifiers whose links are warm shorten the verification?
4. With 96 optional sites, what do rounds cost while ten of them are off, and do they rejoin?

Before the third:

5. The index has since become the default. Do its steps still fit before the tick at 100 sites?

## First run: every exchange had an overrun

All sites were required. Five rounds trained and picked, in 3.8, 3.7, 4.5, 5.5 and 5.4 s, with 41 to 42 MB. A second scan gave the same 128 picks.
The limit is 0.35 s: three and a half round trips. This is the second of those rounds:

| Exchange | Ready: half, 90%, all | Replied: half, 90%, all | Coordinator and its store | Computing | Sending | Disk | Store | Workers | Staging and hold | Other sites | Tail |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Labels | 0.24, 0.37, 0.52 | 0.55, 1.01, 1.04 | 0.00 | 0.05 | 0.06 | 0.01 | 0.12 | 0.07 | 0.26 | 0.44 | 0.02 |
| Verify | 0.32, 0.42, 0.42 | 0.59, 0.69, 0.69 | 0.00 | 0.02 | 0.36 | 0.00 | 0.01 | 0.00 | 0.22 | 0.08 | 0.00 |
| Draw | 0.23, 0.31, 0.47 | 0.58, 1.00, 1.06 | 0.02 | 0.04 | 0.13 | 0.01 | 0.08 | 0.03 | 0.30 | 0.41 | 0.06 |
| Commit | 0.28, 0.45, 0.59 | 0.53, 0.91, 0.92 | 0.01 | 0.06 | 0.13 | 0.00 | 0.14 | 0.02 | 0.25 | 0.31 | 0.01 |

I had suspected signatures, masks and the coordinator. They are not the cost: the coordinator needed 0.03 s in all, and a site computed for 0.17 s, waits for a core
included. In a profile of 13 site servers, the HTTP client took a quarter of the time, and checking plans 2%.

The cost is the tail. Over a tenth of the sites overran each hold, so every exchange took twice as long. Within three rounds, servers had doubled a hold 80 times, 51 of
them the barrier's, and an overrun of a doubled hold takes four times as long. The last sites were ordinary ones that waited for their stores. Hosts were 60% busy between
rounds, of which the network's tunnels took a quarter.

## Options

| Option | Verdict |
|---|---|
| A factor of 1.5, or a shorter backoff | Not built. With 300 replies in a round, a chance of 1% for each already gives 95% of the rounds an overrun. More overruns would also show more. |
| **A margin for each doubling of the members** | Chosen: 0.04 s for computing and for storing, so 0.28 s at 100 sites. It is public, only lengthens holds, and leaves nine sites alone. |
| **0.3 s more for the barrier** | Chosen. It precedes the tick. |
| The verifiers of the round's previous sum, whose links are warm | Not measured after all: no round of the second run had an earlier long sum. It could save at most 0.25 s. |

## Second run

| Rounds | Seconds | MB |
|---|---|--:|
| First | 60.2 | 316 |
| A batch of 5,000 slots with fillers: eight label sums of 2.4 s, each with 0.4 s of verification | About 30 | |
| 6 to 10, all present | 5.4, 3.2, 3.3, 3.4, 3.2 | 32 |
| 11 to 15, ten sites off | 3.4, 3.3, 3.8, 3.3, 3.4 | 27 |
| 16, in which they rejoin. Prepare took 3.3 s, before the tick. | 3.3 | 37 |
| 17 and 18, with a host cut off from just before the commit | 6.3, 4.8 | 34 |
| 19 | 3.2 | 32 |

No server doubled a hold. Six of the 42 exchanges with all sites after a tick had an overrun, and one waited 2.8 s for a failover. Round 12:

| Exchange | Ready: half, 90%, all | Replied: half, 90%, all | Coordinator and its store | Computing | Sending | Disk | Store | Workers | Staging and hold | Other sites | Tail |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Labels | 0.12, 0.21, 0.29 | 0.81, 0.83, 0.85 | 0.00 | 0.03 | 0.05 | 0.01 | 0.05 | 0.05 | 0.62 | 0.02 | 0.02 |
| Verify | 0.31, 0.42, 0.42 | 0.57, 0.69, 0.69 | 0.00 | 0.01 | 0.36 | 0.00 | 0.01 | 0.00 | 0.22 | 0.08 | 0.00 |
| Draw | 0.16, 0.23, 0.44 | 0.85, 0.86, 0.88 | 0.06 | 0.02 | 0.13 | 0.00 | 0.05 | 0.02 | 0.62 | 0.01 | 0.02 |
| Commit | 0.21, 0.29, 0.38 | 0.79, 0.81, 0.81 | 0.01 | 0.04 | 0.13 | 0.00 | 0.09 | 0.02 | 0.52 | 0.02 | 0.00 |

Without holds it would take 1.8 s. **The margin's own gain is not isolated.** Sites were also ready 0.1 s sooner, because the stores idled more cheaply (idle-store.md), the
simulated experts polled less, and the machines were other ones. These rounds had no histogram, which explains the 10 MB less.

The fault checker read 189,946 events and 7,650 sent vectors in three minutes. It reported each of the 50 omissions as that of a required site, and nothing else. My history
lacked the installed federation, from which it learns the waits. `report promises` now adds it, and five local sites, of which one left and rejoined, then gave no violation. This run's picks had no second scan.

## Third run: the index does not fit

The index had become the default, and its fit adds a sum to each of the first rounds. The first round took 95 s. Three rounds that trained and picked took 6.1, 15.5 and 18.0 s, and sent 158 to 167 MB.
Two that only fitted took 2.3 and 2.5 s, and sent 137 MB. The run ended before the fit did, so rounds with a finished index are not measured. Servers doubled a hold five times.

| Cause | Seconds |
|---|--:|
| The fit's hold. Nine sites in ten were ready after 0.45 s. | 8.3 |
| Its verification, nearly all of it sending | 2.2 to 3.4 |
| With prepare and the barrier, that leaves none of the 15 s. So the tails and the label step's staging follow the tick. | 1.6 each, and 1.2 |
| Two rounds counted the pool after training, or sent a large entry with the draw or the commit to all sites. | 6.5; 1.5 to 1.8 |
| Overruns at a few sites, which also took up to 2.3 s for their work in the first round | 2 to 7 |

The fit is not urgent, so its step should follow the draw, or have a round of its own. A lead of 30 s would hide it too, but imports and corrections would wait longer. I changed neither (STALL-140).

## What went wrong

- In the first run, every second barrier failed. My experts polled so often that a claim took 0.18 s, and they missed their turns while the clock skipped.
- With optional sites and a budget of 10,000, the planner chose fillers. I raised the budget to 20,000 during the run.
- The batch with fillers ended after the next tick. The next round then delivered its commit, so its own `is_delivered` stayed false, and my timer waited for it.
  Rounds 4 to 8 are timed from the coordinator's log.
- The checker seemed to hang. `asyncio.run` was computing the `repr` of its result, which was all of the evidence.
- `federation install` took 5 CPU seconds, three of them for the forecast that it prints. Earlier I had not reproduced that, since it needs teams on call.

## What stands in the way

- **1 s at nine sites, a first round of 30 s, and the daily round** all need shorter or fewer holds, and so a new audit of reply times. None was attempted.
  At 100 sites the first round has 12 sample sums of 2 s and 12 verifications of 0.7 s.
- A further label sum waits 1.2 s in case a site has imported 50,000 labels. The first sum's noisy count bounds that publicly. Using it could halve the daily round, and needs a review.
- Verification is the only exchange whose time is mostly sending: 0.36 s for a megabyte to each of three sites.

## 1,000 nodes and a billion frames

### Questions for lent machines

Written before the cluster was started. A billion frames with two replicas need over 250 GB of disk and memory, which the development machine does not have.

1. Do 100 sites on 1,017 nodes keep the five promises while experts and cameras are active, hosts are lost, and the network is partitioned?
2. Does a pool that is twenty times as large change the round's time, and where does that time go?
3. What breaks first with slower links, packet loss, and more absent sites?

The smallest cluster has 50 hosts of 4 cores, which is 20 nodes and 20M frames with their replicas for each, and the coordinator's host.

### Run

Commit 1bf40fc4, on call, with 96 optional sites that wait 15 minutes, a budget of 20,000 and 100 ms round trips. The largest site had 123M frames and the smallest 3M.
600 simulated experts and 100 cameras ran throughout, and uploaded 28M more frames. A tick came every 40 s. Hosts were 38% busy at the median. It cost 215 core-hours.

| Rounds | Condition | Seconds from the tick | MB from the coordinator |
|---|---|---|--:|
| 0 | The encoder, and the first draw | 93.6 | 334 |
| 1, 2 | The first labels, after which the pool is counted again | 8.2, 8.3 | 39 |
| 3 to 9 | All present | 3.4, 3.3, 3.3, 4.7, 3.9, 4.0, 4.1 | 33 to 37 |
| 10 to 13 | Ten sites off | 3.2, 3.3, 3.2, 3.3 | 28 to 32 |
| 14, 15 | They have rejoined | 3.6, 3.6 | 27 to 29 |
| 16, 18 | A host with 16 or 21 nodes is destroyed at the tick | 8.4, 8.2 | 28 to 33 |
| 17, 19 | Without those hosts | 3.5, 3.6 | 26 |
| 20 | Ten hosts are cut off at the tick, for 90 s | Aborted once the wait had passed | |
| 21 | Without the 16 sites that had lost their store's quorum | 83 from its start | |
| 22, 23 | They rejoin. The coordinator is then cut off for 50 s. | Round 23 ended after the partition | |
| 26 | All present | 4.2 | 27 |
| 27, 28 | Round trips of 300 ms | 6.3, 5.7 | 28 to 33 |
| 29, 30 | And 2% loss each way | 7.6, 7.0 | 29 |
| 31 | 100 ms, and the coordinator's link at 100 Mbit/s | 6.2 | 61 |
| 32, 33 | At 10 Mbit/s | 26 without a model; 51, by when the cap had ended | 124; 554 |
| 36 | Ninety sites off | 1.6, without a draw | 3 |
| 37 to 39 | 79 of them rejoin | 19.0, 8.2 without a model; 3.6 | 22 to 75 |

Round 4. The limit is 0.35 s, for three and a half round trips. Without holds it would take 1.9 s, and before the tick it had five exchanges in 7.4 s.

| Exchange | Ready: half, 90%, all | Replied: half, 90%, all | Coordinator and its store | Computing | Sending | Disk | Store | Workers | Staging and hold | Other sites | Tail |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Labels | 0.09, 0.13, 0.30 | 0.83, 0.85, 0.86 | 0.00 | 0.02 | 0.04 | 0.01 | 0.04 | 0.03 | 0.68 | 0.03 | 0.01 |
| Verify | 0.35, 0.42, 0.42 | 0.56, 0.64, 0.64 | 0.00 | 0.01 | 0.35 | 0.00 | 0.01 | 0.00 | 0.22 | 0.05 | 0.00 |
| Draw | 0.15, 0.20, 0.53 | 0.88, 0.89, 0.89 | 0.06 | 0.02 | 0.13 | 0.00 | 0.04 | 0.02 | 0.66 | 0.02 | 0.00 |
| Commit | 0.20, 0.26, 0.55 | 0.82, 0.83, 0.84 | 0.01 | 0.03 | 0.13 | 0.00 | 0.07 | 0.01 | 0.58 | 0.01 | 0.01 |

**The pool's size does not show:** each cell is within 0.1 s of the run with 50M frames. The last to be ready were nearly always two small sites, `site_49` and `site_99`, which
waited for their stores. The largest site never was. Servers doubled a hold four times, so no fallback to long holds lasted for all sites.

**The promises.** The checker read 384,140 events and 13,750 sent vectors, among them 4,102 labels and 80,692 uploads. It found no lost label or upload, repeated frame,
exceeded budget or cap, second noise, or version that went back. It reported 88 timeouts, all at the 11 sites of the second item below. While the coordinator was cut off,
claims had a p99 of 0.22 s, but no frame was queued then, so the run does not show P5. The picks had no second scan.

### Where it broke

1. **The coordinator's link, below about 100 Mbit/s.** A round's 30 MB need 24 s at 10 Mbit/s. Heartbeats queue behind them, so hundreds of links time out, the coordinator fails over to the
   other server of a site, and the standby takes over. Each sends the request again, so the host offered up to 18 times the usual bytes. One site refused an outdated request, and logged a
   regression that had not happened. Everything recovered when the cap ended. Limiting the requests in flight would help, but their order would then have to follow from public values, and it needs a new audit.
2. **A lost store disk, and then a restart of the whole site.** Eleven sites had had a store member on a destroyed host. After I switched them off and on, their two other members waited for the third,
   because neither can prove that its disk is current (store-recovery.md). They served again once I had replaced the two hosts with empty ones, ten minutes later, and had lost nothing. I had forgotten that rule
   when I planned the faults. Waiting is what keeps an old disk from voting, so I left it.
3. **A silent partition inside sites.** A site with both replicas of a shard cut off tries until `scoring_deadline_seconds`, which holds the round for 77 s. That is 4% of a real period.
4. **Loading.** About 60 clients sent files of a million frames to the largest site at once. Those in its queue timed out while writing, lost their position, and 22 of 50 loaders made no progress
   for 200 s. A queued upload now keeps its position. Loading took 11 minutes, of which that site alone needed the last three. It ended 94,000 frames short, because my script resumed by testing only each file's last row.
5. **A lost host costs 5 s,** and the target for a killed node is 5 s in all. A destroyed host closes no connection, so the failover waits 1.7 s for missing heartbeats. The other server
   then has the holds of a takeover in two exchanges.

My own tools failed twice: the timer ended at the aborted round, and the checker read the 100 stores one after another across the 100 ms, which cost 40 core-hours.
More sites or wider features were not tried. The limit of 128 sites leaves little to add, and five slow links could not be built, because sites share hosts.
