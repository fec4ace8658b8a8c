# LOSS-20: A restored site lacks the versions published after its backup

Found by an independent tester of races. Those versions give 404 at that site, except the latest.

**Cause.** The snapshot with which a site rejoins holds only the latest version, and coordinators store
no weights.

**Fix.** Open, and no fix was tried. It needs a message that transfers versions between sites.

**Test.** `tests/backup/test_known_issues.py::test_restored_site_lists_the_versions_published_after_its_backup`
