# Ingestion speed

## Problem and limits

The target is 1M frames/s from Parquet through HTTPS. With 64 float32 features, that is 270 MB/s into
the site server, and about 580 MB/s of encrypted, synced writes to two replicas before any merge. The
32-core VM's one disk synced 273 MB/s (`dd conv=fsync`), which caps a site with both replicas on it
below 0.5M frames/s.

All figures here are from `benchmarks/storage/ingestion.py` on machines that ran other jobs (load 20
to 45), so only large differences and CPU times mean anything.

CPU seconds for 1M frames in the first version: parse 0.5, hash 0.57, build segments 0.64, and 1.5 on
the event loop, which does all TLS. The stages ran one after another. Each worker spent another 2 to 4.

## Changes

| Change | Measured effect |
|---|---|
| None | 272k, 319k and 377k frames/s on the VM |
| Parse and hash the next batch in threads | 301k, 365k and 387k |
| The same, and build shards in parallel | 305k, 383k and 401k |
| Only send large segments from threads | 209k, 280k and 310k: no gain alone. Event loop time fell from 1.5 to 0.8 s for 1M frames. Kept because 1M/s is impossible above 1 s. |
| Merge at least 32 segments while uploads arrive | Over 4M frames: worker CPU from 14 to 5.5 s, and peak memory from 1.1 GB to 160 MB. Part of that is deferred, not saved. |
| Prepare a batch while the previous one is written | Not measured alone. Writing took about 45% of the serial time, and probing and building 35%. |
| All of them | 307k against 258k, one run each on 8 oversubscribed cores |
| Higher glibc `mmap` and trim thresholds | No clear gain, and about 50% more worker memory. Rejected. |

I expected the first two changes to double the rate. Timing each stage showed that the write was the
longest one, and that eager merges competed with it for the disk.

## The disk is not the limit

An idle 32-core machine whose disk synced 2.1 GB/s reached 413k frames/s, and the idle VM reached
363k on tmpfs. There, 1M frames cost 4.4 CPU seconds in the site server, which kept only 1.6 cores
busy, and 2.8 in each worker. A repeated upload, which builds and writes nothing, reached 781k. So one
site server process is the bottleneck. Building segments on the workers has not been tried.

## Second attempt

**Result:** about 1.8 times the rate of commit `5407f3f`, and still a miss.
The runs are below. The benchmark now runs a round first,
so workers also encode what they receive. The 413k above excluded that work.

"Small machine" is a shared 8-core VM, with real-time priority for the site's nodes. "Large machine"
is a 32-core VM that ran nothing else, on a host with other tenants. Figures are single runs or the
range of two files, in seconds for 1M frames.

### Roofline

| Stage | CPU seconds | Runs in parallel with itself? |
|---|---|---|
| Receive 266 MB over one TLS connection | 0.41 (0.31 with a blocking `recv_into`) | No |
| Decode a list column | 0.33 to 0.48 | Not within a row group |
| Validate, hash, build segments | 0.1, 0.33 to 0.43, 0.32 to 0.39 | Yes |
| Send 580 MB | 0.65 | Yes: one GIL release for each `send` |
| Receive 290 MB at each of two workers | 0.47 | No: one GIL release for each 16 KB record. Four threads took 0.45 s, four processes 0.12 s. |
| Write, encode and later merge, at each worker | 0.3 to 1.2, 0.3, 0.4 | Yes |
| Disk: 1.7 GB/s with a sync after each MiB | 0.45 of wall time, twice that with merges | |

A perfect pipeline gives about 2.1M frames/s, or 1.1M once merges share the disk. The old design
spooled the whole file first, which adds the two receive stages: at most 1.1M even without merges.

### Changes

Each row includes the ones above it. No encoder, files of 1M frames.

| Change | Small machine | Large machine |
|---|---|---|
| None | 2.8 (normal priority) | 2.4 |
| A child process, and 4 pending batches instead of 2 | 3.0. No gain: probing and building were still serial, at 242 ms a batch. | |
| Only the choice of rows is serial (7 ms); compiled vector hash; merge join | 2.5 to 2.9 | |
| The client sends the Parquet footer first, and the file is decoded while it arrives | 1.6 to 1.7 | 1.46 |
| One `pread` for each read; send a segment while the next is built | 1.1 to 1.4 | |
| jemalloc for Arrow | 1.04 to 1.16. Idle memory fell from 477 to 183 MB. | |
| Hash in 3 threads, 6 pending batches | 1.06 to 1.15 | 1.5 |
| Compiled kernels for text, grouping and runs | 1.2 to 1.4 | 1.16 to 1.35. Hashing a batch fell from 150 to 60 ms. |

Measured alone:

- The vector hash takes 0.06 s compiled, against 0.33 s, with equal values.
- A merge join of 32,768 probes takes 0.33 ms against a segment of equal size, and interpolation
  search 0.75 ms. They break even at about 4 hashes for each probe.
- With an encoder, 16 transfers for each worker instead of 8: 1.44 against 1.65, and 1.95 in a
  repeat under `perf`. The gain is not established.
- One merge thread and `malloc_trim` cut an idle worker from 514 to 115 MB. `malloc_trim` alone did
  nothing: each thread that had merged kept its own arena.

### What failed

| Option | Result |
|---|---|
| A bitmap filter of the probes in NumPy | 0.24 against 0.32 s. It used the high bits, which one shard's hashes share. Replaced by the merge join. |
| Batches of half the size | 1.9 to 2.3 against 1.2: the cost is in the number of calls. |
| Higher malloc thresholds | 668k against 683k frames/s, and more memory. |
| tmpfs, large machine | 1.5, the same as on disk. |
| Four workers, with an encoder | 670k, against 698k with two. |
| Encoding before the acknowledgement with the NumPy encoder | 116k frames/s. It needed the compiled encoder. |
| `sys.modules["pandas"] = None`, to save Arrow's 0.4 s import | Broke every upload. |
| `O_DIRECT` segment writes | 0.05 against 1.1 s of system time in a microbenchmark. Not adopted: encoding, probes and merges read the file at once. |

My main wrong guess was that threads scale if their calls release the GIL. The GIL was held only about
a third of the time, but each of roughly 1,000 calls a batch had to get it back, and waking a thread
on an idle virtual CPU is slow. Hashing a batch took 32 ms alone and 130 to 150 ms in the pipeline.
Confining the site to 8 of the 32 cores made it *faster*: 1.25 against 1.5.

Two bugs. A batch without valid rows is falsy, and a `while batch :=` loop that I introduced ended
the upload there with success. A review found it, and it has a test now. And footer-first did nothing
at first, because Arrow starts by reading the last 64 KiB of a file.

### What limits it now

With an encoder, a segment transfer takes 400 ms at the median, of which the worker's write takes 48.
So batches queue at the workers, whose event loops decrypt in 16 KB steps and share the GIL with
writes, probes and merges. Four workers were no faster, so the upload process or the shared disk is
at its limit too. Not tried: a receiver outside the worker's GIL, one builder process for each group
of shards, and overlapping consecutive files in `fedlabel ingest`. The last would make it depend on
timing which of two duplicates is kept.

### Runs of version 0.1.0

| Files | Case | Thousand frames a second | At `5407f3f` |
|---|---|---|---|
| Parquet, 1M frames each | `list:1000000:2` | 660, 706, 585 | 370, 403, 418 |
| Parquet, 3M frames | `list:3000000:1` | 698, 715, 635 | 354, 379, 334 |
| 1M frames each by `fedlabel ingest`, with its start-up | `list:1000000:2:command` | 510, 460, 410 | 304, 278, 257 |
| Parquet with a column for each feature | `columns:1000000:1` | 462, 432, 329 | 353, 311, 261 |
| CSV | `csv:200000:1` | 88, 83, 70 | 72, 72, 62 |
| Parquet, 1,000 frames each | `list:1000:10` | 12, 11, 8 | 13, 12, 10 |

## Third attempt

Workers now encode after their acknowledgement. Three files of 1M frames on the large machine, one run
each, with each change alone:

| Change | Thousand frames/s |
|---|---|
| None | 767 |
| Batches of twice the size | 790, with 1.8 instead of 1.3 GB |
| A sync after 8 MiB instead of 1 MiB | 716 |
| Confined to 12 cores | 757 |
| Higher malloc thresholds | 775 |
| On another VM: receiving while a thread spools (`experiments/overlapped_spool.py`), with a GIL switch interval of 0.5 ms in every node | 716 |
| The same with a read buffer of 1 MiB | 717 |

Because nothing after the spool changed the rate, I guessed that receiving was the limit. That was
wrong, and I should have measured it first: a body alone arrives at 553 MB/s (2.1M frames/s), and a
file of duplicates, which is also decoded, hashed and probed, at 1.6M frames/s. So more than half of
the time is in building, sending and storing segments. Which of those three limits it is still open.
The next runs should repeat tmpfs and four workers, which were last tried while encoding hid them.

## One frame in each request

50 cameras each post one frame a second. At most four uploads ran at once, and each was a commit with
a probe of every shard. Ten files of 1,000 frames had taken about 85 ms each.

| Change, including those above | Machine | p50, ms | p99, ms |
|---|---|---|---|
| Small bodies stay in memory; concurrent ones share a commit and a write of the upload totals | Small, load 10 | 10,617 | 16,318 |
| Convert all short columns in one Arrow call: 11 to 3 ms of CPU for a file | Small, load 30 | 392 | 751 |
| The same | Large | 158 | 368 |
| Small commits run on the event loop, small probes on one thread, and the switch interval is 0.5 ms | Large, with 25 s of waiting for its host | 93 | 463 |

Group commit alone collapsed, although its CPU time should have fitted one core. A CSV row of 64
columns made about 400 Arrow calls, and each handed the GIL to another parser. The last row's three
changes were not timed apart. Its p95 fell from 292 to 221 ms, and the cause of its tail is not isolated.
On the small machine the first two seconds were twice as slow as the rest, so a cold start may be part
of it in runs this short.

With cameras on both servers, commits conflict and are repeated: p50 was 285 and then 187 ms. A
write-ahead log in etcd would acknowledge in one round trip, but it could not report duplicates exactly,
and it would put features into etcd's memory. It was not built.
