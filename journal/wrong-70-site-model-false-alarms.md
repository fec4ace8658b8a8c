# WRONG-70: the site model raised false alarms for a class that the features do not separate

An independent tester of the learner saw 11% false alarms with 30 labels of such a class. In process, over three seeds
and at a threshold of 0.2, they were 9% with 30 normal labels and 44% with none. Release 0.3.0 had none.

**Cause.** The fix of [WRONG-50](wrong-50-site-model-misses-clear-defect.md) reduced the pool's weight in the first pass.
That pass then fitted the labels' noise, and the second pass no longer took its alarms for normal.

**Fix.** Both passes have the pool's full weight again. A preliminary pass with the reduced weight counts only for classes
whose labels cluster: under 10% of the pool is as near to one of them as they typically are to each other. The false alarms
are gone, and recall of a common missed class is unchanged, at 0.77 with 3 features and 0.44 with 8.

**Failed attempt.** A threshold of at least 0.5 between the passes left up to 4% false alarms, and lowered that 0.77 to 0.58.

**Cost.** A site model takes three passes instead of two.

**Test.** `test_class_that_the_features_do_not_separate_causes_no_false_alarms`.

**Regression.** Another independent tester found that a distant class with skewed features, or with four labels, does not
cluster: recall fell from 0.71 to 0.06. The preliminary pass now also counts if each label lies beyond the pool in the
direction of the other labels, at a significance of 0.001. None of 1,800 inseparable classes passed that test.
`test_site_model_learns_a_distant_class_whose_labels_do_not_cluster` had a lowest recall of 0.02 before, and has 0.46.

**Open.** With five labels, the tester's script still gave a recall of 0.002 at one of two sites. The test's last case shows that with three.

## Few labels

Two causes remained. The pool holds the class's own frames, so three labels could rarely reach a significance of 0.001; it is now 0.02. And an isotropic
prior lets five labels move a logit too little, most of all with many features. A shifted class now gets one more column, along its labels' mean, whose prior
is wide for up to five labels. The table has the median and the lowest recall of 15 seeds, in percent, for a shift of 6 deviations.

| Labels, features, defects among 3,000 frames | Before | Significance 0.02 | And the column, with a deviation of 2 | **With 4** |
|---|--:|--:|--:|--:|
| 3, 8, 30 | 0, 0 | 24, 0 | 29, 11 | 43, 19 |
| 5, 8, 30 | 50, 22 | 50, 22 | 65, 31 | 78, 39 |
| 5, 8, 150 | 24, 0 | 27, 4 | 28, 11 | 31, 13 |
| 5, 32, 30 | 0, 0 | 0, 0 | 10, 5 | 25, 12 |

False alarms stayed at or below 0.07%, and at 0 for 3 or 8 labels of an inseparable class. The wide prior for a class with 30 labels cost a
class without labels 0.024 of its AP, so it narrows with the number of labels. Two labels give a median recall of 18%, and can still give none.
