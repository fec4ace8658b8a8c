# Label latency under load

**Goal:** 25 ms at p99 with 120 experts, during a round and an upload. **Result:** 132 ms, a miss.
The script is `benchmarks/latency/label_save.py`. It puts all experts at the uploading site, at
about 100 labels a second in total.

## A claim cost time in proportion to the queue

The first runs had a median of 80 to 1,400 ms even before the upload began, and one etcd member used
1.7 cores. The benchmark had queued 20,000 frames, and each claim listed the oldest 32. etcd 3.4
collects the revisions of the whole range before it applies the limit. Claims now share one listing
until its 32 entries are used. The same finding removed a listing from every heartbeat, and a count
of the whole label history from the empty page's poll.

## Runs

One run each, in ms, all with 20,000 queued frames. The first group shared its 32 cores with other
jobs (load 40 to 53), so it shows directions at best. The groups cannot be compared, so the gain of
the shared listing alone is unknown.

| Machine | Variant | p50 | p95 | p99 |
|---|---|---|---|---|
| busy | a listing for each claim | 233 | 513 | 711 |
| busy | the same, with a GIL switch interval of 0.2 ms instead of 5 ms | 188 | 407 | 608 |
| busy | a listing for each claim, and uploads to the other site server | 193 | 346 | 462 |
| busy | the same, on tmpfs | 137 | 415 | 806 |
| idle | **shared listing, and uploads to the other site server** | 14 | 50 | 132 |
| idle | the same, with the 0.2 ms switch interval, on tmpfs | 13 | 40 | 60 |

The two runs on the idle machine that would have isolated the upload's server and the switch
interval hit a time limit of 90 s that was set too low. The client now sends uploads to the last
replica, because that needs no tuning. The switch interval stays at its default, because its gain
was not isolated.

## What is left

- p99 halved on tmpfs with the shorter switch interval. The likely cause is that etcd's fsync waits
  behind 4 GB of segment writes on the shared disk. A site can put its store on its own disk.
- The tail was as long in the 5 s before the upload (p95 73 to 149 ms), so it is not caused by the
  load alone. That window includes 120 TLS handshakes. The other suspect is the listing of 20,000
  keys, which still ran three times a second. No real queue is that long, so the script now refills
  the queue and keeps it below 2,000. That version has not been timed on an idle machine.
- The median of 13 ms is a linearizable read and then a transaction, both through etcd's JSON
  gateway. Caching the revision from the claim would remove the read. This was not tried.
- Two later runs with the short queue, on an idle VM, did not finish in 90 and 110 s. The second logged
  no error, but some steps of its rounds took 8 s while the upload ran. That cause is unknown too.
