# LOSS-37: `restore` accepted another federation's backup

**Found by** an independent tester of the operator's tools. A pilot's backup of a site with the same name replaced the
production site's log, and the right backup did not undo that (BK3).

**Cause.** Only the site's name was compared.

**Fix.** A backup is refused if its pool is unrelated to the store's, and their logs share no masking key.

**Open.** An empty store has nothing to compare. Comparing with the federation file was rejected: after all sites have
rotated their keys, it would refuse the right backup with no way around it.

**Test.** `test_backup_of_another_federation_is_refused` failed without the fix. Its second case is an expected failure.
