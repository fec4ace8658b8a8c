# WRONG-65: erasures took the row numbers of a test file for frame ids

- **Found by** an independent tester of the clients.
- **Symptom.** The erasure of an unknown id succeeded, and those of frames 10 to 19 removed unrelated test rows.
- **Cause.** Row numbers replace a missing `frame_id` column, and were hashed as units.
- **Fix.** Such rows get units that no id has. Erasures find them by their features or their `group_id`.
- **Cost.** A stored test file without ids must be set again.
- **Test.** `test_row_numbers_of_a_test_file_are_no_frame_ids`.
