# WRONG-44: a linked image directory got absolute ids without the usual warning

- **Found by** an independent tester of the clients.
- **Symptom.** A label that named an image by its path through the link was "not in the pool".
- **Cause.** The fix of WRONG-14 follows links, and only the top directory was checked against the image root.
- **Fix.** Each directory that leaves the root through a link is named. **The ids stay absolute, so that part is open.**
  Release 0.3.0 gave absolute ids to a link that was named on the command line. Other ids would give those groups
  a second privacy budget.
- **Cost.** None.
- **Test.** `test_linked_image_directory_outside_the_root_is_named`.
  `test_image_behind_a_link_has_the_id_of_its_path_in_the_root` is expected to fail.
