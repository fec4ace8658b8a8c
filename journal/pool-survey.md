# Learning the feature transform from the pool

This describes release 0.1.0, whose source has the scripts that it names.
[Learning from batches](batch-learner.md) has what replaced parts of it.

## Problem

Users bring features of any magnitude and offset. One Shuttle column has its 1st and 99th
percentiles at −5 and 5, and its extremes near ±5,000. A private mean needs a clipping bound, which
is the very thing that is unknown. The first pool may also be empty or tiny.

[Private training](private-training.md) describes the data sets and the notation.

## Design

A histogram needs no bound. The first has signed logarithmic bins, and each later one divides the
range of the central 90% into 14 bins. A binary search for quantiles would need about 20 sums where
this needs about 4. Then `asinh` compresses the outliers, and three covariance sums whiten the
result, each starting from the previous one. Eigenvalues within the noise's spectral radius of the
median are set to the median, so a small pool gets no whitening instead of a random one.

Whitened frames are mapped into a ball, so every label has about the same norm and none is clipped.
A stereographic sphere was worse (prototype: 38.8 / 60.8 against 41.8 / 62.2). It maps all distant
frames to one pole, whatever their direction.

Full whitening amplifies sensor noise. Restoring each direction's variance to the power 0.1 moved
the prototype from 42.4 / 62.0 to 46.8 / 63.9; the final exponent is 0.13.

The survey's share of the cap was raised from 4% to 12%, from an estimate of the covariance noise on
pools under 100,000 units. The split was not tuned. Its cost is small: taking ρ = 0.12 from training
moved the prototype from 46.8 / 63.9 to 45.2 / 62.6.

## A bug that the large data sets hid

The range search kept every bin above 5 noise standard deviations. On a small pool, a feature that
was already resolved had its mass spread over bins just below that level. One bin that passed by
chance then became the whole range. The tuning means barely showed it. A check at the size that a
new user would try did:

| Pool, unscaled features | AP after 7 rounds, before | After |
|---|--:|--:|
| 3,000 frames, 64 features | 0.54 | 1.00 |
| 600 frames, 8 features | 0.82 | 1.00 |
| 600 frames, 64 features | 0.43 | 0.89 |
| 20,000 frames, 512 features | 0.11 | 0.84 |

A range now narrows only if its significant bins hold 70% of the mass. The same change shrinks
centroids that are mostly noise toward the pool's mean; the two were not measured separately. At 600
frames and 64 features the scales are still wrong by up to a factor of 12. Under about 260 units
there is no survey, and the model uses `asinh(x / 4)`.

## Columns for extreme values

The ball loses the difference between a large value and a huge one, and Shuttle's two smallest
classes differ from others in just that. A second, wider ball gained little (49 / 53 to 51 / 56,
prototype). Saturating columns for each feature beyond fixed thresholds gave 65 / 65. They are zero
for ordinary frames. My first attempt still cut `letter-rare` from 32 / 49 to 20 / 29; a larger
prior information, which lets less noise into the weights, restored 29 / 47.

These columns were tuned on Shuttle alone, and Shuttle's result is sensitive to them. Over 12 seeds,
thresholds of 1 and 3 in place of 2 and 4 gave 57 / 59 against 66 / 72. A more precise range search,
which widens two columns' scales about threefold to sevenfold, gave 60 / 62.
