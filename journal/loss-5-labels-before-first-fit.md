# LOSS-5: labels imported before the first encoder fit were wasted

An independent tester of the core imported 1,000 labels before any upload was admitted. Later
versions had an AP of 0.14 to 0.51 instead of 1.

**Cause.** The learner planned label sums in the placeholder embedding. The labels spent most of their
budget there, and the resulting components became a precise prior in the fitted embedding.

**Fix.** Until version 1, a round without picks may commit without a label sum. It publishes nothing, its
`note` says why, and the batch stays closed. A pool of about 60 to 250 units, or a leaving site, still
gets a version before the fit. Labels then keep half of their budget and do not retire by age. The first
fit restarts their schedule, and drops the placeholder's components unless the features are standardized.

**Failed attempt.** Publishing nothing before the fit left small pools without a model, and kept a leaving
site in the roster for ever.

**Also fixed.** In 2 of 50 seeds, a pool of 600 units got no picks in the round of its fit, because the
calibration counts only the units near its thresholds. A completed fit now proves that the pool has units.

**Cost.** With fewer than about 60 uploaded units at ε = 8 there is no version, even with imported labels.
Before a fit, labels train with half of their budget. Budget that they have already spent is not restored.
The learner's version is 4, so rounds wait until all organizations have upgraded. A pending step that the
new learner rejects is aborted by the coordinator.

**Tests.** `test_labels_imported_before_the_first_fit_train_the_first_version` and the three tests after it
in `tests/training/test_unusable_sums.py`. `test_site_can_leave_before_the_first_version` and
`test_step_that_a_former_learner_planned_is_aborted_after_an_upgrade` in `tests/protocol/test_rounds.py`.
