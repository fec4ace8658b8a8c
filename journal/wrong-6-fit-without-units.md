# WRONG-6: an outage of workers installed a fit of noise

An independent tester of the core killed both workers of the only site with uploads during the first
fit. The AP was below 0.1 at version 44.

**Cause.** A site omits unreachable shards from its sums. The fit relied on its initial count of units.

**Fix.** Each sum of a fit also counts its units. A sum with less than a quarter of the expected units
is discarded, and the fit is suspended. One count in each round resumes it once half of the units are
back. After a day, any detectable number suffices. The repeated sum is paid from the fit's remaining budget.

**Cost.** The count takes at most 5% of a sum's budget, and far less for large pools. Near 250 units, it
is too noisy to detect an outage in the cheapest sums. A fit that is already installed is not repaired.

**Test.** `test_fit_resumes_after_an_outage_of_all_shards` in `tests/training/test_unusable_sums.py`.
