# WRONG-41: a CSV export permuted features that were declared as f0, f1, f10, f2

- **Found by** an independent tester of the clients.
- **Symptom.** `evaluate` gave other figures for the CSV export than for the Parquet one.
- **Cause.** The export numbered its columns by position, and a reader orders declared names as declared.
- **Fix.** In that case the export uses the declared names, which `/v1/session` now lists.
- **Cost.** None.
- **Test.** `test_csv_export_keeps_the_order_of_declared_numbered_names`.
