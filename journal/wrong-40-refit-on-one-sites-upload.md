# WRONG-40: a refit on one site's upload ruined the model at the others (partly fixed)

An independent tester of the core trained a model on 6,000 frames of two sites. A third site, whose features
had an offset of 3 deviations, then uploaded 14,000. When the refit was installed, AP at the first site fell
from 1.00 to 0.06, and nearly all of its normal frames became alarms.

**Cause.** Each unit pays for one fit, so a refit reads only the units that were admitted since the last one.
Its embedding describes only them, and the components are transferred on synthetic frames of that embedding.

**Fix.** If the new fit places the center of the previous one at more than half a typical frame's norm from
its own, the two are merged: the embedding whitens an equal mixture of synthetic frames of both. The components
are then transferred on frames of the previous fit, half of them moved by the offset. This is post-processing,
and spends no budget. Other refits are unchanged. In process, with 128 features and an offset of 1 deviation,
recall on the earlier frames stayed at 0.98 instead of falling to 0.62. After a periodic refit it stayed at 1.00
instead of falling to 0.36.

**Failed attempt.** Merging every previous fit mistook the noise of a fit on 400 units for another population,
and lowered the AP of a class from 0.95 to 0.85. Merging only precise fits (about 1,100 units for 24 features,
2,500 for 128) let AP fall to 0.03 after a fit on 1,000 units. So an imprecise fit is also merged if it places
the new center beyond 1.5 norms, which its noise cannot explain.

**Cost.** A merged embedding has a codebook of one cell until the next fit, so novelty is the distance from the
common center. The effect on picks was not measured, nor was the quality suite run again.

**Second fix.** Four more cases took recall on the earlier frames from 1.00 to 0: an offset of 2,500 scales, a gain
of 0.01, a fifth of the spread at the same center, and any refit after a merge of populations 125 scales apart,
whose wide scales passed for an unresolved range. A precise fit is now merged whatever its scales, and also if the
median scale differs 2.5-fold. A feature that moved by over 10,000 scales keeps its earlier compression, as float32
cannot resolve both populations. Recall stays at 0.98 or more in all four. An equal mixture still gave 0 with a
gain of 100, so the new population counts as at most 2.5 times as wide.

**Imprecise fits.** Their scales are too noisy to reveal another gain. After a fit on 1,000 units, a fifth of the
spread took AP from 1.00 to 0.12 for seven versions. Their norm is precise, however. They are now also merged if the new
frames have a median norm below 0.5 or above 2 in them. The test is
`test_refit_with_another_gain_keeps_the_model_of_a_small_first_pool`.

A tester also saw 100% false alarms at the new site for about 15 versions. In process, an offset along the defects
gave that for 19 versions, from the one before the upload on, and at most 1% once the merged fit was installed. An
offset in another direction gave at most 4%. That merge had erased the class; see the next section.

**Tests.** In `tests/training/test_refits.py`:
`test_refit_on_an_upload_with_an_offset_serves_the_earlier_and_the_new_frames`,
`test_refit_on_an_upload_with_an_offset_keeps_the_model_of_a_small_first_pool`,
`test_refit_on_an_upload_with_an_extreme_offset_keeps_the_model_for_earlier_frames`,
`test_refit_on_an_upload_with_another_gain_keeps_the_model_for_earlier_frames`,
`test_refit_after_a_merge_of_distant_populations_keeps_the_model_for_the_first`,
`test_periodic_refit_on_one_of_two_populations_keeps_the_model_for_the_other` and
`test_noise_of_a_fit_on_few_units_does_not_enter_the_next_fit`.

## A stuck feature

An independent tester of the learner found that one constant feature in a site's upload, as from a stuck sensor, changes
neither the center nor the median scale. The refit amplified that direction, and recall at the other sites fell from 1.00
to 0.13, as in release 0.3.0. A precise fit is now also merged if its synthetic frames have a mean squared norm above 4 in
the new coordinates. The tester measured 1.0 for one population, and 123 here.
`test_refit_on_an_upload_with_a_stuck_feature_keeps_the_model_for_earlier_frames` shows it.

If the stuck feature was the one that shows a defect, and read 0, recall at the other sites still fell to 0.50. So it
did with an offset of six deviations along a defect. Whitening a mixture contracts the line between its populations.
A merge that contracts a confirmed component's direction 2.5-fold is now dropped, and recall stays at 0.99. The same test
shows it. **Cost:** the site with such an offset keeps its false alarms until labels move the boundary. They fell from
99% to 17% within 2,400 picks, while recall at the other sites fell to 0.60: no linear model serves both.

## A smaller gain at every site

The same tester found a cost of merging other gains. After all sites changed to a gain of 0.01, recall on the new frames
stayed at 0 despite 1,000 labels, where 0.3.0 reached 0.99. The new frames were nearly one point of the merged embedding.

1. If a feature's means are six deviations apart, the merged compression is centered on the narrow population. The wide one
   lies where the slope of `asinh` is smaller by the gain. Recall is then 0.99 or more on both, without new labels, for gains
   of 0.0001, 0.01 and 100. Later merges keep that compression.
2. A refit after a sufficient fit skipped the range search, and could not resolve such frames. It now starts that search
   if its variances are at their lower limit.

**Cost.** The repeated search takes up to 11 more sums from the same budget.

**Tests.** `test_labels_teach_the_model_after_all_frames_have_changed_to_a_smaller_gain` and
`test_periodic_refits_after_a_change_of_units_and_its_reversal_serve_both_units`.

**Still open.** No compression of single features gives two populations with one center the same spread, and the sums
cannot tell all sites from one. Such frames are therefore not learned. The first of these tests has an expected failure
for it, and `test_periodic_refit_follows_a_smaller_gain_of_centered_features` is another. A fit that read both units
does not serve the narrower frames either.

Final AP in sittings, as mean and standard error, in 0.3.0 and after the second fix: `manifold` 0.458 ± 0.003 and
0.464 ± 0.006 (8 seeds), `heating` 0.818 ± 0.011 and 0.798 ± 0.014 (16 seeds).

## Regression: a periodic fit followed the largest site (reverted)

To serve those frames, a periodic fit discarded the merge if its units would collapse in it, or if it found a conflict
with a confirmed direction after a merged fit. An independent tester of the learner let one site upload 8,000 frames with
a tenth of the spread, and two others 500 unchanged frames each. Recall on unchanged frames fell from 1.00 to 0.00.

**Cause.** The rule assumed that a fit that reads all pools describes all sites. Its clipped moments describe the majority.

**Fix.** Both exemptions are removed, so a periodic fit is merged like any other. In the tester's case, recall ends at 1.00.

**Cost.** If all sites change to a much smaller gain around the same center, their frames stay unlearned. If all get an
offset along a known defect, the previous embedding stays for as long as that offset does.

**Tests.** Without the fix, recall was 0 in both
`test_periodic_refit_with_a_smaller_gain_at_the_largest_site_keeps_the_model_for_the_others` and
`test_periodic_refits_on_uploads_with_a_dead_informative_feature_keep_its_class`.

## A feature that is stuck at one of several uploading sites

The same tester let three sites upload for a refit, one of them with an informative feature 25 deviations low and constant.
That class's AP on healthy frames fell from 1.00 to 0.04, and correct labels did not restore it.

**Cause.** The refit reads both populations, so its own whitening contracts the bimodal feature. `is_merge_needed` tests
the center, the median scale and amplification, but not one contracted direction.

**Attempt.** Apply `is_direction_lost` to unmerged refits too, and keep the previous embedding. In process, AP was 1.00
instead of 0.05. The direction contracted 4.1-fold, against at most 1.1-fold in seven refits of an unchanged population.
But the rule also rejects drift that a refit should follow. When that feature's spread grew fourfold at all sites, the
contraction was 2.8-fold and 3.3-fold (two seeds), and false alarms rose from 8-10% to 17-18%. Later fits would be
compared with the same embedding and rejected too. The change was dropped. A limit between 3.3 and 4.1 would only suit
these cases.

**Fix.** A second mode moves the mean along the axis that it widens, and a larger spread alone does not.
`exclude_second_mode` finds the axes with a root mean square above 2.5 and a mean beyond 0.5 earlier deviations. If a
confirmed component depends on them, they keep the previous center and gain, and all other axes follow the new fit.
This is post-processing. It also applies to a merge whose offset is that of one feature, where `is_direction_lost` missed
the loss with 128 features and after a fit on 1,000 units: AP is 0.99 there instead of 0.02.

In process, 45 runs with different seeds had 8, 32 or 128 features, five stuck values, and shares of 10% to 60%.
The class's AP on healthy frames fell below 0.5 in 24 without the fix, and in one with it; the others had 0.96 or more.
Six runs with a fourfold spread had the same results as before. In the training, pick and learner migration tests, the rule
changed only the refit with the stuck feature, and returned the 31 other drafts as they were. The quality suite was not run.

**Failed attempt.** Applying it to every merge took AP from 0.96 or more to 0.46-0.66 in three of six changes of units with 3 or 4 features.

**Cost.** Frames that are stuck far away stay outliers, so their other classes are often missed too: their recall was
often 0 instead of 0.5. A fourfold spread together with a shift of two deviations gives 30-34% false alarms instead of
24-26%. Such a fit keeps the previous compression and subspace, and has one cell. After a first fit on 1,000 units, false alarms
on healthy frames reached 8%.

**Tests.** All of these fail without the fix:
`test_refit_with_an_informative_feature_stuck_at_one_of_three_sites_keeps_its_class`,
`test_merged_refit_with_a_stuck_informative_feature_keeps_its_class` and
`test_periodic_refits_with_a_stuck_feature_keep_its_class_and_follow_the_drift_of_another`.

**Still open.** The run that failed had 8 features, with one stuck beyond the defects. With 4 features, such frames took
AP to 0.06 without any refit, presumably through their normal labels.
`test_labels_of_frames_with_a_feature_stuck_beyond_a_defect_keep_its_class` is the expected failure; no fix was tried.
With 8 features, a merge after a change of units also took a class to 0.03 on the earlier frames in one of three seeds,
with or without this fix. That case has no test.

## The labels were the larger cause

A grid of 36 runs (4 and 32 features; stuck values, offsets and gains) had nine with an AP below 0.8 on the healthy frames. All nine
fell while the affected frames were being labeled, and none at the refit. A trace of each component showed four causes:

| Cause | Fix |
|---|---|
| Stuck frames behind a class have a logit of 15. Their labels have a gradient but no curvature, so the bias fell by 2 in every batch. | A label with a predicted probability below 3% counts little, whatever its class. The offset is at least −3; ordinary runs reach −1.9. |
| The negatives' mean was one tight cluster. Without its part along the component, it was the component's own noise, which was then amplified. | Negatives above a logit of 4 fade out. The mean's norm is at most 0.4; ordinary runs reach 0.41. |
| Gradient steps lowered the logit of the whole region. | A step is shortened once the steps add −8 at the positives' mean, and the logit there is below 1.5. |
| The expected wrong labels of such a cluster were subtracted from a candidate, which became confident with a negative mass. | A signal is at most what the mass allows. |

The table gives the lowest AP of any class and version on the healthy frames, in percent. Each run has 3,600 labels, 4, 8 or 32
features, and one feature stuck at 6, 12, 25 or −25 deviations, or a fivefold gain. The defect lies at 6.

| Variant | Runs | Mean | Lowest | Mean of the lowest recall |
|---|--:|--:|--:|--:|
| Before | 15 | 47 | 4 | 56 |
| Limits on the bias, the negatives and the signal; implausible normal labels count nowhere | 15 | 77 | 8 | 95 |
| That, and the [moving average](wrong-9-later-models-get-worse.md) over one epoch | 15 | 96 | 72 | 95 |
| The gradient is projected back onto its limit | 30 others | 91 | 24 | 95 |
| The step is shortened, at a limit of −4 | the same 30 | 95 | 55 | 99 |
| The step is shortened, at −8 | the same 30 | 98 | 85 | 99 |
| At −17 | the 20 of them with 4 or 8 features | 84 | 27 | 79 |
| At −8, but only below a logit of 0 | those 20 | 95 | 77 | 95 |
| **The same below 1.5** | those 20 | 94 | 52 | 92 |

**A wrong guess.** I took −8 to be far from ordinary runs. It cost the two `shuttle` tables 6.4 ± 1.3 and 6.8 ± 1.5 points in a replay of ten seeds: their
classes overlap, and the gradient must take up to 17 from an overconfident component. With the second condition, the cost is about 1.8 and 0. The last two
rows differ only by chance. The first missed the test's recall of 0.85 by 0.006.

**Failed attempts.** Ignoring implausible normal labels in the gradient too left an overconfident component uncorrected. Projection lets the
part of the steps across the limit grow without bound. A component for the normal class would also end the false alarms and the wasted picks. It
was not built, since all of selection takes a component for a defect.

**A check of the transfer.** With these changes, two refit tests lost a class again: the rules above read only a component's direction columns. A precise fit
is now also tested on synthetic earlier frames. At least half of each confirmed component's top 2% must stay in its top 4%. Those two refits
kept 13% and 18%, and the other 26 in the tests at least 85%. A refit that fails gets `exclude_second_mode`, and is dropped if it still fails.

**Still open.** With 4 or 8 features, about one run in twenty still has a version with an AP below 0.8. Frames that resemble a defect stay alarms at their site, and take that class's picks. The limits start anew with each fit.
Centered features with a much smaller gain are still not learned: an embedding that serves them has no norm column for the other sites.

**Test.** `test_thousands_of_labels_of_frames_with_a_stuck_feature_erase_no_class`.
