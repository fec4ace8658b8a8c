# LOSS-34: a failed import that overlaps a commit drops picks (open)

An independent tester of the core found this by reading. It was then shown in one process, but not on a cluster.

A commit creates no assignment for a pick whose unit has a record, even that of an uncommitted import. If the import
fails, its rollback deletes the record, and no expert gets the pick. Only units of the failed file are affected, and
no acknowledged write is lost.

No fix was implemented. Two were considered. The rollback cannot queue the pick, because the barrier may already
have closed the batch. The commit could abort the open import and replace its record, but then every such overlap
would fail an import that otherwise succeeds and labels the pick.

Test: `tests/site/test_import_during_release.py`, whose overlapping case is expected to fail.
