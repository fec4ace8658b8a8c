# WRONG-44: a linked image directory got absolute ids without the usual warning

- **Found by** an independent tester of the clients.
- **Symptom.** A label that named an image by its path through the link was "not in the pool".
- **Cause.** The fix of WRONG-14 follows links, and only the top directory was checked against the image root.
- **Fix.** Each directory that leaves the root through a link is named. Its ids stay absolute, as for every image
  outside the root, so that a file has one id by whichever path it is reached.
- **Cost.** None.
- **Test.** `test_linked_image_directory_outside_the_root_is_named`.
