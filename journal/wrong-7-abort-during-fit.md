# WRONG-7: an abort during a fit repeated sums and drained the statistics budget

An independent tester of privacy aborted the first round during its last covariance sum. The retry
repeated two sums with fresh noise, spent 99% of the statistics budget, and installed a fit of noise.

**Cause.** An abort voids the last two sums and reverts the learner's record of its budget, but keeps the
cohorts' charges. The fit then planned sums that its cohort could not pay, so the cohort was left out.

**Fix.** As with training, a requested abort waits while it would void a sum of a fit. A fit also plans
within what its cohort has left, and keeps 15% for histograms. A first attempt applied that limit again
when a sum was opened, which subtracted its charge twice and gave a negative budget.

**Cost and limit.** An operator cannot abort the first round once its fit has begun. An eviction, a restore
or a step that a site rejects still aborts it, and up to two sums are then repeated within the budget: the
pending one cannot be opened without that site, and not every site has verified the one before it.

**Tests.** `test_abort_during_an_encoder_fit_repeats_no_sum` in `tests/protocol/test_rounds.py`, and
`test_retry_of_an_aborted_fit_plans_only_sums_that_its_units_can_pay` in
`tests/training/test_unusable_sums.py`.
The expected failure `test_retry_of_an_aborted_fit_repeats_no_opened_sum`, in the same file, shows the open
part. In that case the retry used 6% more of the statistics budget than an uninterrupted fit, and AP was 1.00.
