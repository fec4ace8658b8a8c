# WRONG-74: a first fit on a small pool gave a useless model

A developer who measured WRONG-40 found it in process. With centered features and 1,000 imported labels, the worst
class had a mean AP of 0.08 after a fit on 700 units of 32 features, or on 1,500 units of 128.

**Cause.** A centered feature spreads over several bins of the first, logarithmic histogram. If noise lifted just one above
the significance limit, the range had one sign. Later histograms count all other values in their outer bin, so they
narrowed it to a point.

**Fix.** If the significant bins hold under 70% of the mass, the range includes both signs. Over eight seeds, that AP
is now 1.00 and 0.99.

**Cost.** Such a feature can need one more histogram.

**Still open.** Near the noise level, chance decides which features get a narrow range, and the others then have too little
weight until the next fit. With 1,000 units around 298, two of eight seeds had a class below 0.5.

**Test.** `test_first_fit_on_a_small_pool_gives_a_usable_model`, with an expected failure for the open part.

**Features of 70 ± 2.** A tester saw the fix make three of seven seeds worse. In 60 pairs of runs with 350 to 1,000 units
and 8 to 32 features, it lowered the worst class's AP by over 0.1 in three, and raised it as much in five. That is no
systematic loss. With 400 units of 32 features, seven of ten seeds have a class below 0.5, with or without the fix.

**A pool that grows 75-fold.** A tester saw recall fall from 0.98 to 0.33. In six of eight runs, sampled every fourth
version, it stayed at 0.85 or more. The other two had that first fit on 400 units, with an AP below 0.05 and about 30% false
alarms. Their recall fell to 0.01, and AP had not recovered after 32 rounds. Biases fall with the logarithm of the
pool's size, which is the likely cause of the fall.

**Attempt at the open part.** Narrow a feature that was not located to its two fullest adjacent bins, if they hold 70% of
the mass. Of 120 runs on uncentered features, 9 instead of 16 had a class below 0.5. But three runs fell from over 0.95 to
below 0.5, and two of ten on 128 centered features from 0.99 to 0.57 and 0.74. It was not adopted.

## The open part

A feature whose mass spreads over insignificant bins kept a range that could be 100 times too wide, and the one variance step had 3% of the budget.
Most of the rest went to covariances, which in such a pool are only noise. These features now get four sums of their sign and their log magnitude. Those are two values
instead of 14 bins, and their noise is relative to the spread. The table gives the worst class's AP in percent, as the mean and the lowest of ten seeds.

| Units × features, mean | Before | The sums refine all projected outputs | **They refine the compression of unlocated features** |
|---|--:|--:|--:|
| 400 × 32, 70 | 44, 5 | 97, 77 | 100, 100 |
| 1,000 × 32, 298 | 88, 41 | 100, 100 | 100, 100 |
| 1,500 × 128, 298 | 61, 37 | 65, 23 | 100, 99 |
| 500 × 16, mixed units | 90, 68 | 99, 97 | 99, 97 |
| 350 × 8, 0 | 94, 73 | 96, 91 | 96, 87 |
| 350 × 8, 298 | 88, 12 | 87, 12 | 87, 12 |

With 128 features, the random projection had mixed the unequal scales already. Located features are left alone, since a log magnitude would shrink
a sparse feature's scale without limit. In the last row's failure, noise hid the pool from its count, so no fit ran and the labels trained in the placeholder.
