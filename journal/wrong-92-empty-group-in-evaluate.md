# WRONG-92: `evaluate` did not group images with an empty `group_id`

- **Found by** a review of the code, and reproduced in a test.
- **Cause.** Any `group_id` column replaced all directory groups.
- **Fix.** An empty cell takes the directory's group.
- **Cost.** Results for such files change.
- **Test.** `test_image_with_an_empty_group_id_has_the_group_of_its_directory`
