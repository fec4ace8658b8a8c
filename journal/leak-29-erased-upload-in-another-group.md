# LEAK-29: a frame that was uploaded to an erased group returned under another group

- **Found by** an independent tester of the readers, as a lead in the fix of LEAK-25.
- **Symptom.** `import --replace` stored the frame under another existing `group_id`, and a test file without
  `group_id` kept it. A label file without features that named it was refused whole.
- **Cause.** Its fingerprints looked like those of an expired frame, which a file may bring back.
- **Fix.** The upload also stores a tombstone, a salted hash, for the id and for the vector. Imports and test files
  look them up and drop those rows. An import counts them as duplicates, where it gave 409 before.
- **Cost.** 16 more bytes for each such frame. At a site with an erasure, an import sends one more probe to the workers.
  Setting a test file sends up to two, and gets 503 while a shard is unreachable.
- **Limit.** Uploads before this fix have no tombstones, and nothing records which ones they were.
- **Test.** `test_files_drop_a_frame_that_was_uploaded_to_an_erased_group`
- **Open.** The limit is the expected failure of `test_earlier_upload_to_an_erased_group_stays_out_of_a_test_file`.
