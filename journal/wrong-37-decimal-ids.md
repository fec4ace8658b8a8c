# WRONG-37: one `group_id` became two groups in two files

- **Found by** an independent tester of the clients.
- **Symptom.** `17.0` was stored as `17` from a file in which 5% of the ids were such as `17.1`, and as `17.0` from another.
- **Cause.** The fix of WRONG-31 took up to 10% of such ids for corrupt cells.
- **Fix.** Two such ids make the column text. A single one among more than ten, or one after the first block, refuses
  the file. **One case stays open:** a file without any such id looks exactly like pandas' output for integers.
  Always reading `17.0` as `17` would close it, but would give stored groups a second identity and privacy budget.
- **Why no reader can close it.** pandas writes the same bytes for the integers 17 and 18 beside a missing value as for
  the strings `17.0` and `18.0`. Always keeping the text brings back WRONG-31. Refusing `17.0` beside `17.1` would refuse
  documented files, such as those whose frame ids are seconds in a clip.
- **Cost.** Some ambiguous files are refused.
- **Test.** `test_rare_revisions_keep_the_text_of_other_ids` and `test_single_fraction_among_float_ids_refuses_the_file`.
  `test_id_is_the_same_in_files_with_and_without_revisions` is expected to fail.
- **Second fix.** A `group_id` column with both `17.0` and `17.1` is now refused, and the message says to write `'17.0'`. Such a
  site's small files almost surely split its groups already, which gave them two privacy budgets and defeated an erasure.
  Frame ids keep the old rule, because times such as `1700000000.5` are plausible ids. So the expected failure now reads frame ids.
