# WRONG-8: a large import of normal labels ruined the next versions

An independent tester of the core imported 20,000 correct normal labels into a young model of 16
features. The next version missed every defect.

**Cause.** The gradient step divides a sum by a smoothed mass, which lags behind that of an import. The
labels' total weight in that step was 2.7 to 2.8, against at most 0.03 in the steps before it.

**Fix.** A step is scaled down to a total weight of 0.1. Smaller steps are unchanged. A bound of 1 left the
recall at 0.21, and one of 0.25 at 0.89. With 0.1, the lowest recall of two seeds was 0.97.

**Cost.** A large import moves the gradient term less in its first version. The bound also applies to
many ordinary steps on the `shuttle` scenarios. [The quality page](../docs/quality.md#results) has the net effect.

**Test.** `test_large_import_of_normal_labels_keeps_precision_and_recall` in
`tests/training/test_unusable_sums.py`.
