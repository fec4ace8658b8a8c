# WRONG-11: a correction during a round reports full training (open)

An independent tester of the core corrected labels while a scheduled round waited at the barrier. The replies
said `full`, and the version trained on the former labels. `classify_training` ignores the cutoff of the
prepare phase.

No fix has been tried.

Test: `test_correction_during_a_round_reports_full_only_if_the_round_trains_on_it` in
`tests/site/test_label_budgets.py`.
