# WRONG-68: a suspended site acknowledges corrections after a restore (open)

**Found by** an independent tester of the operator's tools (R5). The correction is stored, and trains once the site resumes.

**Cause.** The departure key comes from the backup, and the coordinator sends nothing to a site outside the roster.

No fix has been tried. `test_suspended_site_refuses_corrections_after_restoring_an_earlier_backup` is the expected failure.
