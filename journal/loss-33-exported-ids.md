# LOSS-33: a CSV export did not name frames with padded or decimal ids

- **Found by** an independent tester of the clients.
- **Symptom.** The Parquet ids `"P100    "` and `100.0000000000` came back from a CSV export as `P100` and `100`, so
  10 of 10 corrections counted as duplicates. A blank Parquet `group_id` also merged its rows into one group.
- **Cause.** Only the CSV reader trims ids and removes `.0`.
- **Fix.** `labels export` encloses such ids in apostrophes, and the reader takes them exactly. A blank `group_id`
  is no group.
- **Rejected.** Normalizing Parquet ids would split stored groups, and let erased ones return.
- **Cost.** Other programs see the apostrophes. An earlier CSV export with such ids still names other frames, and
  must be made again. An id that is itself `'17.0'` needs a second pair of apostrophes in CSV.
- **Test.** `test_corrected_csv_export_names_the_stored_ids`, `test_blank_group_id_in_parquet_is_no_group`.
