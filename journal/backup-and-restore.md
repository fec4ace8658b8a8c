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

## The second pass: operators' own procedures

Running the runbook on real processes broke four promises. Each case below has a test that fails on the
first release. [The restored ledger](restored-ledger.md) has the cases that involve the protocol.

### Recovery trusted the backup's sequence

A rolled-back manifest lists files that workers have since merged, so `--skip-lost-shards` dropped every
shard. The restore then took only rows *after* the backup's sequence, rejected those by `captured_at`,
and stored no hash of a unit that still had rows. In the test, groups of all four old uploads reached an
expert after the restore.

| Option | Result |
|---|---|
| Ingest all surviving rows again | Wrong twice: intact shards hold their fingerprints, so they count as duplicates, and an accepted row would get a new sequence, and so a new cohort budget. |
| Keep only their hashes | Safe, but discards frames that are on the disks. |
| **Copy the runs of omitted shards with their sequences, ingest later rows, then add every unknown hash at sequence 1** | Chosen. 12,000 of 12,000 frames are recovered. |

Imports of frames outside the pool left no trace on the workers, so `--workers-intact` said nothing
about them. An import now registers its units there first.

### A camera's clock

| Option | Result |
|---|---|
| Add a margin of 14 hours for time zones | Still rests on the clock, and a later frame of a lost group still passes. |
| Keep an encrypted record of assigned units at the coordinator | Exact, but a new message would leave the site. |
| Accept uploads as hashes only, until the operator says otherwise | A running `ingest --watch` would silently retire new frames. |
| **Refuse uploads until the operator names the lost files** | Chosen. A refusal loses nothing. |

After a total loss, a site that received a file and one that did not are in the same state. No rule at
the site can accept the file in one case and refuse it in the other, so someone else must know.

### Tokens

The same argument holds for a revocation. The account table became a pair of grow-only sets, merged
between the store, the servers' disks and the workers. If nobody vouches for those, all tokens are
revoked. My first version merged a change as generation 0, so after one such revocation no new account
took effect; the test of the bound on revocations found it.

### The latest version

The site compared the coordinator's version v only with its own v + 1, which a restored site lacks. It
now uses the version of its log. Two more cases had the same root: a site that is restored while the
alliance store is rolled back, and one that has answered a training round's last step but not received
the commit. Both now give 503.

### A restore that destroyed good data

Restoring onto a healthy store discarded its newer labels. The command now takes the store as its base
if that continues the backup, uses the backup's files only to fill lost shards, and writes differences
only, so a kill cannot lose the sole copy.

### Large stores

A page of 128 values exceeded the 4 MiB of etcd 3.4's gateway. Smaller pages alone would have left a
second limit: the revision is compacted after a minute. Values are now copied without a fixed revision,
and only the changed ones are read at one.

| Command, 64 features, one run on 8 cores at a load average of 11 to 23 | Time |
|---|---|
| `backup`, 1,000,000 frames | 3.8 s |
| `restore`, store kept, 1,250,000 frames | 6.3 s |
| `restore`, store lost, 250,000 frames recovered from workers | 9.1 s |
| `restore`, all disks lost | 5.3 s |
| `resume-uploads`, 250,000 frames | 5.1 s |

Each includes the start of the interpreter.
