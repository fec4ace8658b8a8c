# Listing suspected defects

## Problem

The list must agree with `predict`, within 2 s at 40M frames. The classifier takes microseconds for a
frame, so scoring the pool would take minutes of CPU for each version. The scan is fast, but only linear
in the encoded frame.

## Design

1. Fit each component's logit by least squares on the encoding of 2,000 pool frames, and scan with it.
   Copying the classifier's linear weights would fail after an encoder change, when the published
   version uses an older encoder than the workers, and would make them encode the pool again.
2. Workers apply the exact classifier to **all** frames of the shortlisted groups. Re-ranking at the
   site server would see only each group's best frame under the fit, and delay label saves.
3. For classifiers with product or outlier columns, scan once more for the neighbours of 32 results.

Since [WRONG-27](wrong-27-unchecked-swaps.md), a pass over all frames follows, which the times below lack.

Ranks use log odds, because many probabilities round to 1 in float32.

## Measurements

`python -m benchmarks.lifecycle.defect_recall` shrinks the shortlist to about 1,500 units and keeps the
top at 100. The counts are shared groups, for three versions of an early learner.

| Pool | After step 2 | After step 3 |
|---|---|---|
| Six pools of 0.4M to 1.1M frames, 32 to 128 features | 100 in all 18 | not run |
| letter_rare, 16 features | 46, 94, 87 | 85, 100, 100 |
| shuttle_rare, 9 features | 100, 89, 100 | 100, 100, 100 |

The product scores the last two exhaustively. No large pool with under 25 features was measured.

`python -m benchmarks.lifecycle.defect_latency` uses 8-bit frames of 64 features in groups of 8, and ONNX
Runtime on every frame as the reference. These ran on 8 cores at a load average of 22 to 32.

| Frames | First request | Its CPU time | Command | Agreement |
|---|---|---|---|---|
| 1M | 0.29 s | 0.22 s | 1.5 s | 100 of 100 |
| 10M | 0.59 s | 0.38 s | 1.5 s | 100 of 100 |

## Bounds from the encoding

The pass over all frames read the raw features on one thread at 6.5 µs a frame, stopped after 40 s, and still reported
`coverage: 1.0`. At 40M frames of 384 features they are 61 GB, so no faster kernel reaches 5 s. The workers' encoding has
136 bytes a frame, and above 24 features the classifier is linear in it.

The quantization error is orthogonal to the encoded vector, whose norm follows from its last column. So its length is
known, and bounds each logit. Workers return the units whose upper bound reaches the lower bound of the last result, and
only those are scored exactly. The shortlists above now serve only shards that miss the deadline.

| For each frame of 384 features, on one core | Time |
|---|--:|
| The exact classifier | 6,500 ns |
| Encoding anew, for a version with an older encoder | 2,200 ns |
| Bounds with 1, 10 and 30 components | 46, 67, 161 ns |

| One worker, 8-bit features | `defects list` | Its CPU time | `defects similar` |
|---|--:|--:|--:|
| 8M frames, 8 idle cores, three requests | 0.95 to 1.02 s | 1.3 to 1.5 s | 0.35 to 0.44 s |

At 5M frames, the top 100 agreed with ONNX Runtime on every frame. 40M frames were not measured. Five times the time at
8M is 5 s, which is an upper estimate, since about 0.6 s of CPU time does not depend on the pool. The site model, narrow
features and an older encoder still read all features, now on all cores: at least 11 to 33 s at 40M frames on 8.

A squared distance between encoded frames is also linear in these columns, so `defects similar` is the same search with a
made-up classifier. Ordering its results by compressed features lost 1 of 12 look-alikes, because the compression
shortens exactly the deviation that they share. Standardized features found all 12.

## A metric for similar packs

That search ranked by the distance between *whitened* frames. On real embeddings, it lost more of the nearest frames the larger the pool was.
`distances.py` restores the variance of 31 principal directions, and gives the others their mean. A larger shortlist was rejected, because each candidate costs a read of all its raw frames.

In a NumPy model with 300,000 frames, a shortlist of 100 held this share of the exact top 10:

| Covariance of | No direction restored | 7 | 15 | 31 |
|---|--:|--:|--:|--:|
| Rendered thermal images | 0.19 | 0.83 | 1.00 | 1.00 |
| Solar cells | 0.18 | 0.72 | 0.93 | 0.99 |

`benchmarks.lifecycle.similar_recall` compares the product with a plain Euclidean search, for 20 queries. Only 2,980 frames are embeddings of images, and the rest are Gaussian draws.

| Pool | Shared of the top 10, before and after | Of the top 100 | Look-alikes in the top 12: before, after, plain search |
|---|--:|--:|--:|
| 2,980 | 1.000, 1.000 | 0.997, 1.000 | 9, 9, 9 |
| 100,000 | 0.995, 1.000 | 0.879, 0.991 | 7, 7, 7 |
| 500,000 | 0.955, 0.995 | 0.766, 0.960 | 7, 6, 7 |

Each run fits its own noisy encoder. The final order uses standardized features, and the plain search raw ones. Agreement at 40M frames was not measured.

## Where the time goes at 40M frames

One worker with 4 shards, 8-bit features, 11 components, on 8 idle cores, with the encoding in the page cache. The ranges are of nine requests.

| | `defects list` | `similar` to a group | `similar` to a frame |
|---|--:|--:|--:|
| Time | 1.23 to 1.95 s | 2.10 to 2.49 s | 2.33 to 2.75 s |
| CPU time of the site | 3.9 to 5.2 s | 7.6 to 8.6 s | 8.5 to 9.6 s |
| Limit from memory: 5.4 GB, if each of 8 cores reached the 22 GB/s of one alone | 0.03 s | 0.03 s | 0.03 s |
| Limit from float32 products, at 32 a cycle and 2.6 GHz on each core | 0.09 s | 0.25 s | 0.25 s |
| The same with int8 products, at 128 a cycle | 0.02 s | 0.06 s | 0.06 s |

The command adds 0.7 s. The top 100 agreed with ONNX Runtime on every frame. A frame id is found by hashing all ids, which is the last column's difference.
The time is 9 to 17 times the float32 limit. A shard is one task, so only 4 cores work, and CPU time over 4 explains 70 to 90% of it. The kernel also converts the codes to floats,
because int8 weights would widen the bounds. Tasks for each segment could halve the time. Work stopped at the target of 5 s.

| p50 and p99 on the searching server, three runs | Idle | During consecutive searches |
|---|--:|--:|
| A repeated claim | 29 to 49 ms, 38 to 61 ms | 41 to 47 ms, 68 to 83 ms |
| A verdict | 4 to 6 ms, 29 to 95 ms with its first call | 5 to 6 ms, 10 to 11 ms |

A search starts only if no scheduled round is within 30 s of its tick, and its threads have a low priority. The reply times of rounds during searches were not measured.
The site model, narrow features and an older encoder still read all features, which are 61 GB as float32, and can run into a round.
