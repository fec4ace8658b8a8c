# LEAK-32: a group that an earlier release erased can return (open)

- **Found by** an independent tester of the operator's tools.
- **Symptom.** A group was imported and erased under 0.3.0. After the upgrade, its rows without `group_id` were imported
  again. If the group had been uploaded, such a file gets 409 instead.
- **Cause.** Releases up to 0.3.0 kept only the hash of an imported group, and none of its frames' ids or vectors.
- **No fix is possible.** The site holds nothing that distinguishes these rows from new frames. A file with the
  `group_id` still drops them, and its import indexes them, so that later files drop them too.
- **Cost.** None.
- **Test.** `test_group_erased_by_an_earlier_release_does_not_return` writes the records of such an erasure, and is an
  expected failure.
