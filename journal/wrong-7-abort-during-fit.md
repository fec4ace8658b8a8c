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

**Attempts at the open part.** The pending sum is charged, and its masks cannot be removed without the missing site.
The sum before it cannot be kept either: a site that learns of a step together with its abort does not verify it, because
a rebuilt log lacks the replies. Keeping it would let a coordinator install any model by aborting.

That leaves skipping both steps. In process, with 6,000 units of 32 correlated features, the worst class had an AP of 0.989
without an abort, 0.983 after repeating the last covariance and the norm, and 0.977 after skipping them. Skipping recovers
no budget, since a fit divides what it has left among its remaining sums. So the retry stays.
