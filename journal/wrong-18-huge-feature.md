# WRONG-18: a feature above 1.3e18 degraded the model

An independent tester of the core set one of 16 features to the fill value 9.97e36. The worst version had
an AP of 0.03 to 0.45.

**Cause.** The range search ended at 1.3e18, so the feature was never centered.

**Fix.** The outermost bins reach the limits of float32, and a range within them is divided geometrically.
Other ranges are searched as before, at no further cost.

**Test.** `test_constant_feature_of_any_magnitude_is_harmless` in `tests/training/test_unusable_sums.py`.
