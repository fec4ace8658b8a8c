# A replica of the ledger on the workers

## Problem

Three failures had one cause: after a restore, the site did not know what its lost rounds had done.

- A restore with intact workers retired the whole pool, and compaction then deleted its frames.
- `--workers-intact` was taken on trust, so rolled-back workers admitted lost groups a second time.
- Labels that a second restore brought back were retired, because "no bound covers them".

## Options

| Option | Result |
|---|---|
| A public bound on tail charges, as for labels | My first plan. It cannot keep the pool: any unit may have been *picked* in a lost round, and P2 forbids a second expert. The bound also grows with every lost round, although few units pay in each. |
| Each worker records the picks that it serves, and a public bound covers the tails | Keeps P2, but after hundreds of lost rounds no unit could pay for a tail sum. |
| A write-ahead journal of each step's charges on the workers | Exact. But a failed write must either block the reply or drop the contribution, and one missing record voids the journal until the next backup. |
| Copy the site's log records to the workers | The restore would need no special case. But records hold the learner's arrays and the picks' frames, so an erasure would have to redact them there too. |
| **Copy the ledger's changed rows, best effort, and check the copy against the alliance's log** | Chosen. |

Only the last was built. A copy of the state heals by itself: a worker that was down, restarted or
emptied gets a whole ledger with the next reply. It knows nothing of query types, and does not depend
on the age of the backup.

The earlier journal said that rolled-back workers cannot be detected. That holds only inside the site.
An upload that no round has used can be admitted again without harm, and a round that has used it is in
the alliance's log. So the replica's position, compared with the attested head, decides exactly the
cases that matter. The position includes the last *prepared* round, because a snapshot between two
rounds would otherwise look like a crash before the next round's first step.

## Details that mattered

- **A crash within a round** leaves one logged step that the replica lacks, and the site cannot tell
  whether it answered. Treating that as a rollback would cost the pool in ordinary crashes. The round
  is aborted, so nothing was released, and every unit is charged that one step's public maximum.
- **Sequences.** Recovered frames were ingested again, with new sequences. That was harmless while all
  were retired. Now the ledger maps sequences to cohorts, so one copy path keeps them for all rows, and
  the second path is gone. If the workers hold a later pool than the backup, their numbering wins.
- **Some workers rolled back, and another current.** A counter of hashes in the manifest fails, because
  later uploads to healthy shards hide the loss. But a frame and the hash of its id lie in different
  shards, so a surviving row whose hash is missing shows it. This can miss an upload of a few frames.
  The ledger then still excludes its picks, and only its statistics budget could be spent again.
  That check was later replaced by a counter *for each shard*, which I had wrongly dismissed with the total.
  A shard that lacks a file accepts no upload, so nothing can hide its loss. The replica now carries each
  shard's number of fingerprints. The existing `hash_count` did not serve, because it grows when units
  expire, so a pool from an older backup would have looked damaged.
- **Tokens after a false `--workers-intact`.** The rollback shows only when the site rejoins, and then no
  command is running that could hand out a new token. Revoking everything would lock the operator out, and
  sparing the token in `client.json` could spare a stolen one. So the restore prepares a table with one new
  account, and the site switches to it. Always revoking would cost every expert's token in the common case.
- **A second restore** now charges merged labels only if an earlier restore really lost label steps,
  and then by the public bound since their backup.
- **An interrupted upload** left the hashes of frames that had reached no disk. A restore kept them, and
  the client's retry then counted those frames as duplicates. Hashes of uploads that no round has used
  are now computed from the surviving rows.

## Cost

CPU time in one process, from comparing the tables to the written file, for one worker. A step changes
1,000 pool rows and 10,000 labels. One run each, at a load average above 20 on 8 cores.

| Pool rows in the ledger | Changes, first version | Changes, with one search and no masks | Whole ledger |
|---|---|---|---|
| 10,000 | 3.8 ms | 3.8 ms | 6 ms |
| 300,000 | 22 ms | 12 ms | 47 ms |
| 3,000,000 | 268 ms | 111 ms | 497 ms |

A whole ledger is written about every 128 replies, at different times for each worker. The reply waits
for the first acknowledgement only.

## What remains

Without a replica, as after the loss of all disks, labels still pay the public bound, and that is loose.
The learner's `max_share` is at least 5% in every step, and covers the hardest label, while most labels
pay almost nothing. In 20 manual rounds of three in-process sites (rounds 12 to 31, one seed), the median
label kept 93% of its budget, and the bound left it 1.5%. So after a total loss, the backup's labels add
little to later versions. The lost versions already include them.

If all sites are restored before any has rejoined, they still retire their pools. Trusting a replica that
matches the coordinator's head was considered and not built. The replica is best effort and the public state
is then signed by nobody, so a coordinator could present an older head or lower cohort charges. That would
trade P3 for one month's pool, in a case that a drill avoids by restoring one site at a time.
[LOSS-15](loss-15-all-sites-restored.md) later removed both objections.

A site that is restored while suspended lacks many entries, and has answered none of them. The public
state records where each site left the roster, so that this does not count as a rollback.
