# WRONG-94: a duplicate behind a repointed link got an arbitrary group

- **Found by** a review of the code, and reproduced in a test.
- **Cause.** A link's directory was mapped to the last of its targets.
- **Fix.** A link with several targets identifies no group. Only the targets of the label file's frames are compared.
- **Cost.** Such a row is refused.
- **Test.** `test_dropped_duplicate_behind_a_repointed_link_gets_no_arbitrary_group`
