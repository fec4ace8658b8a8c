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
