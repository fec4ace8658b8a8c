# Verdicts for a line

## Problem

A pack's verdict cost 4 to 7 CPU seconds of start-up for 0.13 ms of work, and nothing applied the approved version.
`ProductionModel` now holds the logic for the endpoint, `Predictor` and `predict`.

## Following the approval

| Option | Outcome |
|---|---|
| Fall back to the latest version if none is approved | Rejected: the line would change with each round, unchecked. |
| Read the approval for each request | Built first. Each verdict then waits for a quorum read, and shares its tail. |
| **A lease of 1 s, for which `model approve` waits** | Equally strict, and steady traffic never waits for the store. |
| A polling thread in `Predictor` | Rejected: it does not survive a fork, and the model would silently age. |
| **A check at the call, awaited only if the last one succeeded** | An outage delays one call. |

An invalid row refuses the whole request. A rejected row has no group, and "normal" from the other frames would pass
a pack whose saturated frame shows the defect.

## Start-up

`import onnx` took 1.4 of 1.7 CPU seconds in an extension of `ml_dtypes`, and holds the GIL. ONNX Runtime imports in
0.1 s, so it is now required, and runs the file. The same import made a site server fail its health checks during its
first export on a busy host. The exporter now loads only onnx's generated protobuf module (0.04 s), and writes the same bytes.

## An untrained version

Version 1 precedes every expert's label, but another site may have imported some, which only the noisy sums show.
Without labels, a class's noisy count reached 5.7 in 16 runs, and 300 imported labels gave 22 to 36 for the larger class.
Whether a component is confirmed would not do: with 64 features none was, at an AP of 0.99. So the learner reports a
count above 4.5 standard deviations, and a site also trusts its own imported defects. A version 1 that an earlier
release stored has no such report, and counts as untrained at sites that imported nothing.

## Frames unlike the pool

The reference is a sample of the pool at the time of the approval. The current pool would absorb a new camera that the
approved version has never seen. The statistic is a Mahalanobis distance with 32 principal axes, whose limits are
extrapolated from the deciles of held-out rows. Shares of flagged frames, with offsets in standard deviations:

| Pool | Unchanged | Offset 0.5 | Offset 1 | Offset 2 | Gain 1.5 | Gain 0.5 | One feature at 6 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Gaussian, 8 features | 0.000 | 0.00 | 0.02 | 0.75 | 0.06 | 0.01 | 0.27 |
| Gaussian, 64 | 0.000 | 0.04 | 0.88 | 1.00 | 0.92 | 1.00 | 0.04 |
| The same from 200 units | 0.004 | 0.10 | 0.90 | 1.00 | 0.96 | 0.97 | 0.21 |
| Gaussian, 384 | 0.001 | 0.52 | 1.00 | 1.00 | 1.00 | 1.00 | 0.01 |
| Student's t with 3 degrees, 64 | 0.001 | 0.00 | 0.31 | 1.00 | 0.14 | 0.41 | 0.00 |
| scikit-learn's digits | 0.028 | 1.00 | 1.00 | 1.00 | 0.05 | 0.05 | 0.06 |

The first version standardized by moments. With 1% glitches in the pool, it flagged only 77% of the frames of a camera
with three times the gain, so it now uses deciles, and drops the farthest 3%. Leaving out the directions of labeled
defects would spare them the flag, but the exported file would then show which defects a site holds. No real
change of cameras was measured.

## The slowest requests

`benchmarks.latency.verdicts`, with a round every 3 s, small uploads and one of 20,000 frames every 6 s. The work of a
pack is about 2 ms, most of it the Parquet reader's. The first server also answers the rounds, and had a p99 of 16 to
24 ms in six runs. The second receives the uploads, which a child process parses, and had 10 to 12 ms in three. So
`Client` asks it first. A process of its own for verdicts was not tried. The lease was not measured by itself.

## The pool summary in exported files

At first, `model export` and `?with_threshold=true` always added the summary, and the command did not say so. It is not
harmless: its centers are medians, which equal stored feature values if the fitted count is odd, and its 32 axes are fitted to at
most about 1,500 frames. The length of a frame's projection on those axes separated fitted frames from new ones with an AUC of
0.99 and 0.98, for samples of 200 and 2,000 Gaussian frames of 384 features, and of 0.70 for 402 frames of 32 (one seed each).
A warning would not reach scripts that already pass exports on, so the summary now needs `--with-pool-summary`. The cost is that a
default file cannot report a new camera, which `predict` says in a warning.

Every expert's token could still download it, and an erasure left it unchanged (LEAK-37). It now needs an operator. An erasure deletes it
before the store's history is purged, and the site measures it again on the uploads up to the approval, so that a later camera does not become familiar.
