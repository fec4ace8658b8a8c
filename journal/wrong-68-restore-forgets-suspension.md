# WRONG-68: a suspended site acknowledged corrections after a restore

**Found by** an independent tester of the operator's tools (R5). The correction was stored, and trained only after the
site had resumed.

**Cause.** The departure key came from the backup, and the coordinator sends nothing to a site outside the roster.

**Fix.** A restore sets the key if the installed federation file suspends or omits the site. If the site's last round
has yet to run, the site is still in the roster, and its rejoin deletes the key. A site that has already installed the
file that resumes it accepts corrections after a restore, and they train once the others have installed it too.

**Cost.** A leaving site refuses labels from the restore until its rejoin.

**Tests.** In `tests/backup/test_early_restores.py`,
`test_suspended_site_refuses_corrections_after_restoring_an_earlier_backup` failed without the fix. The next test
covers the leaving site.

A review found that both passed without the call in `restore_site`, because in-process sites use `restore_store`.
`test_restore_marks_only_a_suspended_site_as_departed` fails without it.

**Open.** With the resuming file installed, neither the backup nor that file records the suspension. Refusing labels at
every restored site until its rejoin would stop labeling in a partition, and was not tried. That case of the first test is
an expected failure.
