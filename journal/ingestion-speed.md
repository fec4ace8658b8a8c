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
