# LOSS-41: a new frame with a stored id was counted as a duplicate

- **Symptom.** After the restart of a camera's counter, or an overwritten image, `ingest` dropped the new frames and exited with 0.
- **Fix.** A row with a known id and an unknown vector is rejected, with its row number and the reason. Both hashes were already looked up.
- **Rejected.** Storing the row. The same image from another processor has slightly different features, and with another `group_id` it would
  get a second privacy budget. The pool has only hashes, so it cannot tell that case from a new frame.
- **Cost.** Sending old frames again with differently rounded features now gives rejections instead of duplicates. Nothing is stored either way.
- **Test.** `test_duplicates_are_found_across_shards_and_servers`
