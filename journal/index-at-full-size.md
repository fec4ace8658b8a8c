# The default index at 360M frames

## Question for lent machines

The index has become the default, and the round times at nine sites precede that. What do rounds cost at 360M frames while it is fitted, and afterwards,
when they survey and test regions? One machine has too little disk for the pool. The smallest cluster has 27 hosts of 4 cores for the sites, and one for the coordinator.

## Run

The index had meanwhile been turned off on call, so I declared rationed teams: 221 labels a day at each site, with 10 s for a frame so that the simulated experts kept up with the
skipping clock. Features had 8 bits, round trips 100 ms, and uploads ran throughout. The budget allowed two batches, and I raised it after the fit. It cost 65 core-hours.

| Rounds | Work | Seconds from the tick | MB from the coordinator |
|---|---|---|--:|
| 0 | The encoder, and the first draw | 47.9 | 46 |
| 1; 2 | Training and a draw; training alone | 12.5; 5.3 | 8; 4 |
| 3 to 15 | Cells | −5.6 to −3.6 | 1 to 11 |
| 16 to 26 | Leaves | 5.6 to 8.2, and once 24.3 | 9 to 13 |
| 27 | A survey of 240 regions | 7.7 | 16 |
| 29 | A draw that tests 9 regions | 2.1 | 2 |
| 31, 33 | Training on tests, and a draw that tests 5 and 18 | 14.1, 9.3 | 9, 8 |

Round 31, after its tick. The limit is about 1.1 s for ten round trips, and 0.25 s if three exchanges sufficed.

| Exchange | Ready: half, all | Replied: half, all | Computing | Sending | Store, disk, workers | Staging and hold | Other sites |
|---|---|---|--:|--:|--:|--:|--:|
| First labels | 0.08, 0.16 | 0.55, 0.57 | 0.02 | 0.04 | 0.07 | 0.41 | 0.03 |
| Three more | 0.16, 0.21 each | 1.81, 1.84 each | 0.03 | 0.64 | 0.20 | 4.86 | 0.04 |
| Histogram | 0.29, 0.35 | 1.92, 1.96 | 0.02 | 0.12 | 0.19 | 1.59 | 0.04 |
| Three tails | 0.17, 0.26 each | 1.25, 1.27 each | 0.14 | 0.32 | 0.26 | 3.02 | 0.06 |
| Draw | 0.32, 0.55 | 0.87, 0.89 | 0.06 | 0.10 | 0.22 | 0.48 | 0.02 |
| Commit | 0.18, 0.39 | 0.50, 0.89 | 0.01 | 0.10 | 0.13 | 0.29 | 0.35 |

The rows of three give the median exchange's times, and the sums of the other columns. Holds and staging are 76% of the round, which would take 3.9 s without them. The largest site was
usually the last to be ready.

- The prefetch had every leaf sum ready: in round 20, all sites were within 0.13 s of the tick. The rest is the hold for a voided prefetch, and a verification of 0.9 s.
- In round 23 one site replied a whole hold later, although it was ready 0.56 s after the tick. I did not find why. Such a reply is what LEAK-5 describes.
- The sites used 96 GB in all (proportional set sizes, after round 33), or 11 GB for each 40M frames. The target is 16 GB. They had 12 cores for each, where the target is 8.
- Not measured: quality on this pool, a voided prefetch, a second scan of the picks, the promises, and the timing audit with the index.

## Question for the release

The learner, the picks on call and the upload path have changed since. What do both kinds of round cost at 360M frames on the release's code, and are their picks those of a second scan? The cluster is the same.

Commit 637d5e38, for about 40 core-hours. The teams were on call for 14 rounds, and I then installed rationed ones, with a budget that allowed a batch every second round. No server doubled a hold.

| Rounds | Seconds from the tick | MB | Second scan |
|---|---|--:|---|
| 0 | 45.6 | 46 | |
| 1 to 14, on call | 1.57 to 1.60, and 6.2 in round 3, which set new thresholds after training | 2.4 to 2.8 | The same 78 picks |
| Six that trained and picked with fillers | 5.4, 11.1, 14.9, 9.9, 14.9, 9.1. The first trained on a draw with blanks. | 5 to 11 | The same 1,857 picks |
| Four that fitted cells | −2.3 to −2.9 | 11.5 | |

Round 18 had five label sums, a histogram and two tails. Of its 14.9 s, staging took 4.5, other holds 5.8, sending 2.2, stores and workers 0.8, and computing 0.25. One site's timing lines did not match their exchanges, which left 1.2 s unattributed.
**What stands in the way** is unchanged: each further label sum waits 1.2 s in case a site has imported 50,000 labels, and no public value bounds that. The timing audit already misses its goal with erasures, so I shortened no hold.
The fit was not finished, and the promises were not checked in this run.
