# LOSS-27: a replacement and a correction during a round

An independent tester of the label budgets let an expert replace 10 answers while a round waited, and then
corrected them. The round's version had no answer of those frames, and each correction reported `full`.

An expert's answer counts until the label cutoff, and a correction until the earlier prepare phase.
`select_cutoff_labels` compared every answer in `history` with the prepare phase, so it dropped the replacement
too. This came with the fix of WRONG-11. Current and former answers now follow one rule. The fix has no cost.

Test: `test_correction_keeps_an_answer_that_an_expert_replaced_before_the_cutoff` in
`tests/site/test_label_budgets.py`.
