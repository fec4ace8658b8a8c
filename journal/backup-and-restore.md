# Restoring a site without reusing privacy budget

## Problem

The protocol retires every unit that is in a restored pool, if a step was missed. That leaves units
uploaded *after* the backup: they paid for rounds and may have been assigned, but the backup has no
trace of them. The operator's natural next step, uploading the recent files again, would give each a
new budget and could send a frame to an expert twice.

## Options

| Option | Result |
|---|---|
| Recover the hashes from the files that survive on workers | Exact if all files survive. Always done. |
| Detect automatically whether all files survived | Impossible: a site whose machines were all rolled back to snapshots looks intact. |
| Accept only frames with `captured_at` after the restore | Needs no surviving file, but needs that column. The default. |
| Let the operator state that the workers are intact | `--workers-intact`. Refused if a disk is visibly empty. |

One gap remains under the default: a group whose first frames were lost and whose later frames are
captured after the restore is a new unit. The manual tells operators to rename such groups.

## Details that mattered

- Surviving files overlap the backup and each other, because of merges and failed uploads. Adopting
  them as they are would duplicate rows. Their rows go through ordinary ingestion instead, and then
  the remaining hashes are added. Keeping only hashes is simpler, but would discard usable frames when
  no round was missed.
- Running workers delete unlisted files of old epochs within a second, which includes files that a
  restore has just sent. The restored pool therefore gets a new id, and names the old ones as garbage.
- Keys are read at one etcd revision. The manifest is read later, and again until all its files are
  copied: a newer pool is harmless, and pinning files against compaction would need leases.
- The restore is staged in memory. The pool and the log head are written last in one transaction, so
  an interrupted restore never leaves a partial ledger with units to charge.
- A site that loses both replicas of one shard refuses uploads, and an old backup would cost it its
  recent labels. `backup --skip-lost-shards` followed by a restore keeps them, and always turns on the
  `captured_at` rule.

## A wrong expectation

An end-to-end test expected picks right after a restore, and got none in 20 rounds. The restored site
counts the day's upper bound (1,316, with about 43 assigned) as its own assignments, so every later
reservation of that day exceeded the budget. That is the price of keeping the daily limit without
the lost records. The tests now continue on the next day, and the manual says so.

## A bug that a later test found

Without `--workers-intact`, the `captured_at` rule was already in force while the surviving files were
ingested, so 0 of 1,000 surviving frames were recovered and only their hashes were kept. The rule now
starts after that step. [Fault schedules](fault-schedules.md) found more bugs in restores.

## Exact versions

A restored site assumed that a lost step had used the backup's labels, and gave them that step's
version. If the sum was abandoned, they were in no model and still reported one.

| Option | Result |
|---|---|
| Train on them again | Unsafe. The site may have sent its message, and nothing is refunded. |
| Recompute the lost charges, and train with the rest | Not built. It needs every lost entry, and a bound over labels that were corrected after the backup. |
| Report a version only when it is certain | Chosen. |

The public state now holds the index of the last abandoned sum. If there was none since the backup,
the version follows from the backup's cutoff and from whether its open round committed. Otherwise the
labels are retired: never used again, and with a null version, even if a model does include them.
