# LEAK-25: frames uploaded to an erased group returned through a file without `group_id`

- **Found by** an independent tester of the clients.
- **Symptom.** Five frames that an upload had dropped for their erased group were imported as five units.
- **Cause.** The upload kept no record of them, so they were new to the import.
- **Fix.** The pool stores their fingerprints without the rows, as for expired frames. Another upload counts them as
  duplicates, and an import without their `group_id` gets 409.
- **Rejected.** Entries in the frame index would grow the site store with each such upload, and make every
  concurrent upload retry.
- **Cost.** 16 bytes of hashes for each frame. LEAK-29 later added tombstones, which replace the 409.
- **Test.** `test_frames_uploaded_to_an_erased_group_do_not_return_without_it`.
