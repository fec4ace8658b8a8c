# LOSS-37: `restore` accepted another federation's backup

**Found by** an independent tester of the operator's tools. A pilot's backup of a site with the same name replaced the
production site's log, and the right backup did not undo that (BK3).

**Cause.** Only the site's name was compared.

**Fix.** A backup is refused if its pool is unrelated to the store's, and their logs share no masking key.

That first fix missed a store or a backup without rounds. So a backup now lists the public masking keys of its federation
file. One of those, or of its log's, must be in the installed file or in the site's `masking.key`, which keeps every
replaced key. The right backup fails this only if that file was lost and all sites have rotated their keys since.
`--skip-key-check` exists for that case. A backup that an earlier release wrote before the site's first round has no
keys, and cannot be checked.

**Cost.** One optional field in `snapshot.bin`, and one option.

**Tests.** `test_backup_of_another_federation_is_refused` and `test_empty_store_accepts_only_a_backup_with_a_known_key`
failed without the fixes.

**Regression.** An independent tester found that `backup` now failed beside an invalid federation file. It then records
no keys (`test_backup_needs_no_valid_federation_file`).

**Open.** A backup without keys equals this site's own backup from that time in all that can be checked, and old backups must
restore. `test_backup_of_another_federation_without_keys_is_refused` is an expected failure.
