# The first round, and encoding in threads

## Problem

The first round learns the encoder and encodes the pool. At 36M frames it took 48 s, against 15 s at
the `baseline` tag. It took as long at 360M frames, and only 12 s with 22 workers a site instead of 2.
So the time followed the frames of one worker process, not the total work.

## Cause

A worker encodes each shard in its own thread, with some dozens of NumPy calls for each 512 rows.
Every call releases the GIL and has to win it back. Million frames a second of one process, on Zen 3:

| Threads | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| NumPy | 0.90 | 0.75 | 0.25 | 0.20 | 0.22 |
| Compiled | 2.5 | 5.8 | 9.5 | 17.1 | 27.4 |

A worker of the largest site scans 6.3M frames, which is 31 s at 0.20M a second. The earlier
conclusion that "the profile is flat, so encoding stays in NumPy" came from a profile of one thread.

## Options

| Option | Assessment |
|---|---|
| NumPy behind a lock | 0.9M frames a second for each worker, whatever its cores. Ingestion at 1M frames a second needs 2M for two replicas. Kept only for embeddings with outlier or product columns (at most 24 features), so that those formulas exist once. |
| Larger chunks | Fewer GIL transfers, but one thread is already 20% slower at 2,048 rows, and every small segment pays for a whole chunk. Not built. |
| One Numba kernel, fused with quantization (chosen) | 0.29 µs a frame against 1.05 µs (best of 7), and it scales. It uses no BLAS, so a frame's codes do not depend on its chunk or on the BLAS build. |

The kernel costs a second form of the encoder, which a test compares with the reference. It cannot be
the only form: the survey needs the intermediate values, in processes that do not import Numba. With
the new scan kernel, a first start compiles for about 15 s of CPU time instead of about 6 s.

| First round, no reply delays | Before | After |
|---|---|---|
| 36M frames | 48 to 49 s | 6.0 to 8.0 s |
| 360M frames | 44 s | 15 s |

## Left

The survey's sums run in one thread of the site server, at about 0.24 s each. A site that holds the
whole sample takes longer than the reply interval, and reads 51 MB through its event loop. Moving the
sums to the workers would put the learner into them, so it was not done for one round in a thousand.
