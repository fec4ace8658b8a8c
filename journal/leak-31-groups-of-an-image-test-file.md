# LEAK-31: a test file of images lost its `group_id` column

- **Found by** an independent tester of the clients.
- **Symptom.** After `quality set-test-file --extractor`, an erasure ended as `done` and left the group's test rows.
- **Cause.** The command sent the groups of the images' directories. Outside the site's image directory, those are
  absolute paths.
- **Fix.** A row's `group_id` takes precedence over its directory. An earlier test file must be set again.
- **Cost.** None.
- **Test.** `test_test_file_of_images_keeps_its_group_ids`

## The fix lost the group of the directory

- **Found by** an independent tester of the fix.
- **Symptom.** A test file called the images of `hall/unit-9` by `unit-9`. Erasing `hall/unit-9` left their rows.
- **Cause.** A row had one group, so the file's replaced the directory's.
- **Fix.** A row of an image also stores the hash of its directory, and an erasure of either group removes it.
  Preferring the directory would bring back the first bug for copies in a directory such as `test/`.
- **Cost.** 8 bytes for each test row. Stored test files still open.
- **Limit.** For an image behind a symbolic link that was never ingested, the directory is that of its id.
- **Test.** `test_test_file_with_group_ids_keeps_the_groups_of_its_directories`
- **Still open.** Erasing a name that only the test file uses removes its rows and reports 0 frames. The pool keeps
  the frames under the site's group. The erasure does not follow the directory, because a directory such as `test/`
  holds other packs. `test_erasure_by_a_test_files_group_id_includes_its_pool_frames` is an expected failure.

## Second fix

A test file now stores its frame ids. The erasure gives 409 and names the site's group, or 503 with an unreachable shard.
The cost is the stored ids. Copies under other ids, and test files that were set earlier, stay undetected.
`test_erasure_by_a_test_files_group_id_names_the_group_of_its_pool_frames` replaces the expected failure.
