# LOSS-3: a cancellation took the next batch's budget

Independent testers of the core and of request histories cancelled while the closing round waited at the
barrier. The next batch's labels then had no budget.

The cancelled range of rounds ended with the open round, which releases the next batch. It now ends with the
last closed round. Ranges that are already stored stay as they are.

Test: `test_cancellation_in_the_closing_round_leaves_the_next_batch_its_budget` in
`tests/site/test_label_budgets.py`.
