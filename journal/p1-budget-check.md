# The P1 check accepted a label without a budget

A review of the fault checker found that any non-zero vector counted as training, so LOSS-2 passed. The replay
now reports a label that enters its first sum with less than the training budget. A site that was restored, or
that cancelled picks in a run with `queue cancel`, is exempt, because LOSS-14 and LOSS-15 reduce budgets there.
Both exemptions were [narrowed later](eased-checks.md).

`test_a_label_whose_budget_was_taken_away_is_reported` treats every batch as cancelled. The former checker
reported nothing about the budget.
