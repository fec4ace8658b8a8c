# WRONG-20: the audit failed at honest sites

An independent tester of privacy saw `fedlabel audit` exit 1 after picks were dropped at midnight.

The ledger charges an unreleased pick's count to its tail budget, and the audit left it in the count budget.
The unit's total was the same, but the sums of the budgets' maxima differed. The audit now moves the charge
too.

Test: `test_audit_charges_an_unreleased_pick_to_the_same_budget_as_the_ledger` in
`tests/site/test_label_budgets.py`.
