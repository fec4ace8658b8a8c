# LEAK-31: a test file of images lost its `group_id` column

- **Found by** an independent tester of the clients.
- **Symptom.** After `quality set-test-file --extractor`, an erasure ended as `done` and left the group's test rows.
- **Cause.** The command sent the groups of the images' directories. Outside the site's image directory, those are
  absolute paths.
- **Fix.** A row's `group_id` takes precedence over its directory. An earlier test file must be set again.
- **Cost.** None.
- **Test.** `test_test_file_of_images_keeps_its_group_ids`
