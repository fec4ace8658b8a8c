# STALL-53 (open): a restore suspends the uploads of an intact, upgraded site

- **Found by** an independent tester of the operator's tools, as a lead.
- **Symptom.** A site imports labels under a release before 0.3.0, upgrades, loses its store, and restores an earlier
  backup with `--workers-intact`. Uploads and imports are suspended until `resume-uploads`. Nothing is lost.
- **Cause.** Old manifest entries have no `expired_count`, so the ledger replica counts imported units as fingerprints.
  The rebuilt pool counts them correctly, and so seems to lack fingerprints. No erasure is needed.
- **Rejected, not tried.** Omitting such entries from the count would hide a real loss, after which frames could spend
  their privacy budget twice. Release 0.3.0 stores their count as 0, so they cannot be told from other entries.
- **Left to try.** A migration that reads the count from every segment, and then replicates the ledger again.
- **Cost.** None, since nothing changed.
- **Test.** `test_imports_after_the_backup_do_not_suspend_uploads`, expected to fail with old entries.
