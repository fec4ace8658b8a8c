# STALL-2: corrections of wide frames stopped all rounds

Independent testers of the core and the clients corrected 40 groups of 4,096 features twice. The site then
failed every commit with "a store transaction has 1545467 bytes".

`update_assignments` put 31 records into a transaction, whatever their size. It now halves a batch until its
values fit, which costs further reads and transactions for wide records. A stalled site retries the same
commit, and so needs no repair.

One record and its index copy must fit in a transaction. The copy now omits the features of former frames, so
all 50 corrections fit at 4,096 features. By reading, the other writers store bounded values, use chunks or
already batch by bytes.

Tests: `test_corrections_with_4096_features_are_imported_and_published` and
`test_group_with_4096_features_takes_50_corrections_that_name_other_frames` in `tests/site/test_label_budgets.py`.
