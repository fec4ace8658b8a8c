# Copies of the label events

## Problem

Labels existed only in the site store and in manual backups. Losing the three store disks lost every label since the backup, although
the workers still had the frames and the ledger. A continuous backup needs the same thing as the workers do: all that is new, soon, in a
form that a restore can merge.

## Design

A copy is a set of records: the rows of each transaction, the pages, the class table, the frame registry and the security log. Only an
erasure changes a record, and it only shortens it. So **the shorter value prevails**, and writes need no order, fence or epoch.
`EventCopier` asks a target which keys it lacks, and sends those. One target is a SQLite file on a worker, and the other the packs of a
[continuous backup](encrypted-backups.md). A restore turns the union of all copies into one more store for `merge_events`.

A commit that holds its batch and pages is sent as it is, without reading the store. An import, a repeated request, and a claim after a
new draw cause a whole pass. The response waits for the first worker, for at most 1 s. A background pass repairs the rest.

| Question | Rejected | Why |
|---|---|---|
| What to copy | The whole store, through etcd's watch | A restore would need no backup at all. But an erasure would have to redact the site log on the workers, and the archive's moves look like deletions. |
| The unit of a copy | One table row for each event | An import is 50,000 inserts under the lock that saves need, and a loss in between leaves half of it. Pages first and one batch last keep it atomic. |
| The file | The log of small segments | It holds its records in memory. |
| An emptied or old worker | An incarnation number | It misses a directory that is replaced under a running worker. A pass instead asks for the last key that it wrote under each prefix. |
| Erasure in SQLite | `secure_delete` alone | Rebalancing may leave copies of moved cells. The worker runs `VACUUM`. See below for a full disk. |

Only the chosen design was built.

## What holds

| When a label was acknowledged | After the loss of the store |
|---|---|
| One of the first three workers answered within 1 s, or 20 s for an import | It is restored. |
| None did | It is restored if a worker returned a few seconds before the loss, or a backup has it. The status warns meanwhile. |

### LOSS-145 stays

While no worker answers, a save can reach only the store and the server that handles it. Refusing it would stop labeling whenever the workers are down.
A copy on the server's disk adds no failure domain: `Topology` puts both servers on the hosts of the first two store members, in the same directory tree. A restore
could not read the other host's copy either, because it needs the servers stopped. A continuous backup reads the store, and so covers these labels within
seconds. `test_label_saved_without_workers_survives_the_loss_of_the_store` is the expected failure.

### LOSS-180: an erasure on a full disk

`VACUUM` needs free space, so a full worker deleted its file. Workers fill up together, and then no copy was left.

| Option | Result |
|---|---|
| Rewrite the file in place from memory | A crash, or another writer that takes the space, still loses the copy. |
| Always wait for space | One full worker blocks every erasure. |
| Delete only after a pass has completed another worker's copy, and otherwise wait | Chosen. Only the server that drives erasures deletes, so two workers cannot each rely on the other. |

A background pass never deletes. So a worker that is both rolled back and full keeps erased events until it has space. An erasure's marker used to be written
before `VACUUM`, so a crash between them was never repaired. It now comes last.

## Privacy of recovered labels

The ledger replica has the accounts of labels that lost rounds trained on, so those continue exactly. Three cases needed more.

- An event that an *earlier* restore missed, because its worker's disk was away, may have been trained on in steps that no bound since the
  present backup covers. Each batch carries its store's generation, and such a unit is retired if the ledger has ever lost label steps.
- After a backup older than the retained versions, a label without an account might have one that has expired. Every new label was then
  charged the bound since the backup. A pass now records the model version before which it has copied all publications. It counts only for the
  restored store's own generation, because a store that was itself restored may lack publications.
- A recovered correction was compared with the backup's ledger, and would have been repeated as an answer of `restore`. It is now compared with the replica.

## Wrong guesses

- A claim was sent without its pick, which I assumed to be there. The first test on real processes wrote picks past the server, and
  the restore dropped the claim. A worker that has just returned is in the same state.
- The wait for the workers was inside the commit, and so inside the lock that orders claims. With 120 experts, saves in 8 s fell from 683 to
  788, to 297 to 513. The 15 experts of the import benchmark had not shown it. The wait now follows the handler.
- A pass first sent an empty page for one that the store lacked. If the store had been emptied between two reads, that shorter value would have
  replaced the good copies. Found by reading the code.

## Measurement

Three alternating runs on an otherwise idle VM with 32 cores, before and after. The experts are simulated.

| Benchmark | Before | After |
|---|---|---|
| `label_import`, 15 experts, idle: p50 and p99 of a save, ms | 9 to 11; 12 to 16 | 11 to 13; 18 to 22 |
| Import of 50,000 rows, s | 2.4 to 3.6 | 2.9 to 3.9 |
| Saves during it, the slowest of about 35, ms | 33 to 169 | 99 to 158 |

The "after" column still has the wait inside the lock.

`label_save --sites 3 --seconds 8 --phases idle` has 120 experts at one server. Each row is a series of its own, and "after" includes all other
changes since "before". The goal was a p99 of 50 ms, which neither meets on that VM.

| Step | Before: p50; p99, ms | After: p50; p99, ms | Saves, before and after |
|---|---|---|---|
| The wait inside the lock | 18 to 29; 123 to 175 | 26 to 36; 94 to 181 | 683 to 788; 297 to 513 |
| The wait after the handler | 20 to 23; 116 to 127 | 42 to 71; 208 to 381 | 746 to 780; 280 to 600 |
| Concurrent commits share a request | 25 to 31; 149 to 210 | 39 to 77; 207 to 274 | 622 to 740; 534 to 629 |

The remaining cost was timed with that benchmark on seven shared cores, at a load average of 12 to 31 on the machine. Each new set of picks rewrites the head, so
claims then wait for a pass. The benchmark adds picks four times a second, and a real site once for each draw.

| Variant | Passes in 10 s | Save: p50; p99, ms |
|---|---|---|
| As it is, one run. A pass took 135 ms at the median, and a direct write 5 ms. | 122 | 100; 229 |
| Claims cause no pass, which is unsafe, one run | 14 | 35; 148 |
| Commits are not copied, one run | 14 | 32; 175 |
| `--refill-frames 3000`, three runs | Not counted | 31 to 35; 180 to 343 |
| The same, and commits are not copied, alternating with those | Not counted | 13 to 19; 216 to 294 |

With rare picks, the copy adds about 15 ms to the median, and the p99 ranges overlap. Sending a claim's pick with it would remove these passes. That is not built.

## Losses on real processes

Two simulated experts labeled for 15 s before each SIGKILL. One run each, at a load average of 160 to 220 on 32 cores. No frame was shown twice afterwards.

| Lost | Labels acknowledged in those 15 s | Missing | Oldest missing |
|---|---|---|---|
| All disks, with a continuous backup to a directory | 185 | 16 | 1.9 s |
| All disks, with one to SeaweedFS | 147 | 2 | 0.03 s |
| The three store disks, with an earlier backup | 152 | 0 | |

The backup's age in the status peaked at 2.9 s. An erasure left the backup 3 s after it finished, and a rolled-back worker 19 s after its start.
