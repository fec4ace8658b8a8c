# WRONG-11: a correction during a round reported full training

Independent testers of the core and of request histories corrected labels while a scheduled round waited at the
barrier. The replies said `full`, and the version trained on the former labels. The reply ignored the cutoff of
the prepare phase.

The reply now comes from the function that selects a round's labels. It says `partial` if a round under way can
train on the former label. The cutoff itself stays: a coordinator that delays one site could otherwise attribute
that site's corrections. The reply can understate, since the round may publish no version.

The cutoff also reverted only one correction, so two late ones trained the first. Each former answer now records
when it was saved, and the cutoff reverts all late answers.

Tests: `test_correction_reports_full_only_if_no_round_trains_on_the_former_label` and
`test_round_trains_on_no_answer_that_was_saved_after_its_prepare_phase` in `tests/site/test_label_budgets.py`.
