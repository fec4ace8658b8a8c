# LOSS-34: a failed import that overlapped a commit dropped picks

- **Found by** an independent tester of the core, by reading. It was shown in one process, but not on a cluster.
- **Symptom.** No expert got the round's picks of the failed file's units. No acknowledged write was lost.
- **Cause.** A commit created no assignment for a pick whose unit had a record, even that of an uncommitted import.
  The import's rollback then deleted the record.
- **Fix.** The pick replaces the record, in a transaction that requires the import to be uncommitted and rewrites a
  key that the import's commit compares. The import then stages its rows again and treats the pick like one that was
  queued before it started. An importer of an earlier release does not compare that key, so it is fenced and gets 503.
- **Rejected.** The rollback cannot queue the pick, because the barrier may already have closed the batch. Aborting
  every overlapping import could starve a long one.
- **Cost.** One more store read for each import. An overlap adds three reads and one transaction for every 16 picks
  to the round's commit, and the import reads its records once more.
- **Test.** `tests/site/test_import_during_release.py`
