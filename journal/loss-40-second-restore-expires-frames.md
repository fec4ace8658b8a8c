# LOSS-40: a second restore expired frames

- **Found by** an independent tester of the operator's tools, in 2 of 2 runs with a passing control.
- **Symptom.** At a site older than `unit_lifetime_days` that had lost its workers, restoring a newer backup over an older one expired the newer frames.
- **Cause.** Rows of a replaced pool got sequence 1, because its successor may have reused their sequences. That is below `min_sequence`.
- **Fix.** The manifest and the ledger replica record the last sequence that the pools share. While `min_sequence` has not passed it, the rows
  get `min_sequence`: they were uploaded after that cohort, so they have spent no more than it. Afterwards they may be older than any live
  cohort, and still expire.
- **Cost.** The frames expire with the oldest live cohort, which can be much earlier than their own lifetime.
- **Test.** `test_newer_backup_restores_its_frames_after_an_expiry`
