# LEAK-22: a test file without `group_id` kept expired frames of an erased group

- **Found by** a developer who read the code.
- **Symptom.** After the frames of a labeled group had expired, its erasure removed only the labeled frame from the
  test file.
- **Cause.** A row without `group_id` was matched by the ids and vectors of the group's stored frames, and expiry
  deletes those.
- **Fix.** When the test file is set, such a row gets the unit of its frame in the pool.
- **Still open.** A row whose id is not in the pool at that time: it has expired, is uploaded later, or the file has
  no ids. After expiry the site has no link from a frame to its group. Keeping one would change the segment format
  and add at least 8 bytes for each frame ever uploaded. Refusing such rows would refuse documented test files. A
  `group_id` column avoids the problem.
- **Rejected without trying.** A fingerprint of each pair of frame and group fits the segment format. Rows match by id or
  by vector, so it would double the permanent 16 bytes of each frame. A restore also detects lost frames by counting
  fingerprints, and could not tell which surviving rows were uploaded with such pairs.
- **Cost.** Setting a test file with such rows reads the ids of the pool, and gives 503 while a shard is
  unreachable. A test file that was set earlier must be set again.
- **Test.** `test_erasure_removes_expired_frames_from_a_test_file_without_groups`, whose second case is an expected
  failure.
- **Second report.** An independent tester of the clients set the file again after the erasure, and 9 of 10 rows
  returned. An erasure now indexes the vectors of the rows that it removes, for 16 bytes each. The test is
  `test_erased_test_rows_do_not_return_without_their_group`.
