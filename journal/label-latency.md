# Label latency under load

**Goal:** 25 ms at p99 with 120 experts, during a round and an upload. **First result:** 132 ms.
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

## What was left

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

## Second attempt: one cause at a time

The script now runs phases (idle, rounds, upload, both), and times four probes beside the saves: the
load generator's own lag, a static page, a store read and an `fsync`. It refills the queue by 42
frames instead of 1,000.

| Cause | How it showed | Change | Gain alone |
|---|---|---|---|
| Two store round trips, and a third each second for the account table | Idle p50 was 14 to 45 ms. | A save compares the revision cached from its claim. Accounts are refreshed before they expire. | Idle, three alternating runs: p50 7.9 to 8.8 ms; p99 from 45, 68 and 532 to 21, 28 and 31 |
| TLS handshakes with etcd | 21% of a member's profile. It chose P-384, and each stall opened more connections. | Offer only P-256. | 13 to 3 ms of etcd CPU for a handshake |
| Reads for claims | The member that serves a site server used 0.8 core. | Read 32 assignments at once, and skip the read of the expert's claim. | 2 reads fewer for each claim; not timed alone |
| Large syncs | With four writes of 128 MiB, another `fdatasync` took up to 88 and 453 ms. | Sync after each MiB. | At most 3.5 and 7 ms (15 and 25 ms with 4 MiB), at a similar throughput |
| Deleting merged segments | Unlinking 512 MiB stalled a sync for 45 to 54 ms. | Delete at 1 GB/s. | Not timed |
| etcd with 2 threads | | 4 on hosts with 16 cores or more | p50 12.0 to 9.5 and p95 27 to 22, but p99 55 to 142. One run each. |
| GIL and file writes on the event loop | The static page's p99 was once 47 ms. | Uploads in a child process, a 0.5 ms switch interval, the outbound log in a thread | Not timed alone |

Not causes, or rejected:

- **Garbage collection:** no pause above 5 ms in one instrumented run.
- **The load generator:** 2 to 7 ms of lag at p99, which is included in the figures.
- **My own probe:** the static page first showed 20 ms at p99 even when idle. Two probes shared one
  pooled connection and kept opening new ones. The true figure is 3 to 5 ms.
- **1 ms of timer slack for etcd:** 30 to 50% less CPU for each request, but p99 was 17 and 24 ms (idle,
  rounds) against 14 and 21.
- **`GOGC=300`:** equal p50 and p95.
- **gRPC instead of the JSON gateway** (`experiments/etcd_grpc.py`): p99 41 and 29 ms against 58 and 35
  on a busy machine. etcd's CPU fell by a third, and the site server's rose by 15%. It is the best
  remaining option. It was left because failover and certificate renewal would need new fault tests.

The VM's host matters as much as any of these. When the virtual CPUs waited 116 s for it, the
same code had a p99 of 60 ms without any upload.

Single saves of 120 to 300 ms remain during uploads. Their cause is not isolated.

## Rounds during an upload

There were two causes.

1. A scan had to encode every segment that had just been uploaded or merged. Workers now encode a
   segment before they acknowledge it. The slowest round fell from 10 to 18 s to under 3 s, together
   with the compiled encoder.
2. An upload that multiplies a young pool makes the learner run a new survey. Such rounds took 65 to
   98 s at commit `5407f3f`, and the uploading site computes nearly the whole sample. I attribute the
   8 s steps to this from the code, not from a trace. It also happens after the upload has ended.
   `--clip-length 16` triggers it, and it has not been timed since.

## Runs of version 0.1.0

Nine sites on a 32-core VM, in alternating runs. The host was busy in the last pair.

| Load | Version | p50, ms | p99, ms | Slowest round, s |
|---|---|---|---|---|
| Rounds | 0.1.0 | 8, 7, 10 | 19, 21, 27 | 1.6, 1.7, 1.9 |
| | `5407f3f` | 14, 12, 17 | 47, 154, 51 | 1.8, 2.0, 2.0 |
| Rounds and an upload | 0.1.0 | 11, 10, 13 | 32, 48, 46 | 2.2, 2.2, 2.8 |
| | `5407f3f` | 14, 12, 24 | 92, 63, 221 | 9.9, 17.3, 17.9 |
| The same, with the upload at the experts' own server | 0.1.0 | 24 | 206 | 3.4 |

## Uploads at the experts' own server

The server's event loop decrypts an upload's body, several megabytes in one iteration, and a save needs
many iterations. A TLS connection cannot move to the upload process after its handshake, and a second
port would change every site's firewall. So the upload yields instead.

Three sites on a 32-core VM, without rounds, one run each:

| Variant | p50, ms | p99, ms | Upload, thousand frames/s |
|---|---|---|---|
| No upload | 6.8 | 22 | |
| A read buffer of 256 KiB instead of 1 MiB | 12.7 | 35 | 463 |
| **Also pause the body for up to 20 ms while an expert's request runs** | 8.6 | 16 | 251 |
| The same with the overlapped spool, while the virtual CPUs waited 6 s for their host | 8.9 | 30 | 297 |
| The chosen variant, with training rounds back to back | 9.6 | 64 | 199 |

The pause halves the upload at 100 labels a second, which is a whole day's budget in 20 s. Rounds are
the remaining cause of slow saves. I suspect their computation in the same process and their etcd
writes, and have not isolated either. The 206 ms above had nine sites and another protocol, so it is
not strictly comparable.

## Figures of earlier releases

These left the manual, because they were not measured again. In 0.2.0, a private sum of 600 values over nine sites took 104 ms (p99 157 ms) without the reply delay
(`benchmarks.latency.private_sum`). A save had a p50 of 7 to 10 ms and a p99 of 16 to 64 ms, also beside uploads and rounds. A label file of 50,000 rows took 3 to 4 s.

Both add 600 values from 9 parties, timed in the same run, with release 0.1.0. The Flower command is
`uv run --script benchmarks/latency/flower_secagg.py`.

| | fedlabel | Flower 1.47 SecAgg+ |
|---|---|---|
| Median time | 27 ms | 214 ms with its clients counted as parallel; 518 ms in one process |
| Round trips | 1 | 4 |
| Network | Mutual TLS between processes | None: function calls |
| Durable writes | The plan and each site's message, each in a 3-member etcd | None |
| Differential privacy noise | Exact discrete Gaussian | None |
| Keys | Pinned in the federation file | New for each sum, and secret-shared |
| A party drops out | The sum waits for it | The sum of the others is recovered |
