# LEAK-15: A restore after a key rotation revived removed accounts

Found by an independent tester of the operator's procedures. After any `keys rotate`,
`restore --workers-intact` revived removed tokens and dropped new ones.

**Cause.** The restore read the workers' account tables by sending an empty table without a `key_id`.
Each worker then discarded its own copy, which had another one.

**Fix.** The empty table carries the site's `key_id`.

**Test.** `tests/backup/test_repeated_backups.py::test_restore_after_a_key_rotation_keeps_the_revocations_on_the_workers`
