# STALL-2: corrections of wide frames stopped all rounds

Independent testers of the core and the clients corrected 40 groups of 4,096 features twice. The site then
failed every commit with "a store transaction has 1545467 bytes".

`update_assignments` put 31 records into a transaction, whatever their size. It now halves a batch until its
values fit, which costs further reads and transactions for wide records. A stalled site retries the same
commit, and so needs no repair.

One record and its index copy must still fit in a transaction. By arithmetic, that allows about 41
corrections that each name another frame of 4,096 features. A further one is refused.

Test: `test_corrections_with_4096_features_are_imported_and_published` in `tests/site/test_label_budgets.py`.
