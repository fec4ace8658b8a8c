# Labels as immutable events

## Problem

One mutable record for each unit was queue item, claim, label, history, pending import, publication and tombstone. Five index
prefixes repeated parts of it. About 70 bugs in this directory come from that record, or from restores that merged two copies of it
by revisions and version vectors. It also made a round's work depend on imports: the commit wrote the version into every new label,
and an import wrote each row twice. 50,000 rows took 33 s, with saves at a p99 of 485 ms.

## Design

| Part | Content | Changes |
|---|---|---|
| Row, 54 bytes | Unit, event id, page, state, rank, time, weight, hash of the frame id | Never |
| Page, up to about 32 KiB | The bodies of events: frame, class id, note, names | Only by an erasure |
| Batch | The rows or the publications of one transaction | Never. Up to 120 move into a closed epoch. |
| Class table | Permanent class ids and their current indexes | One write for a reordering |

Each process keeps all rows in memory, and one listing returns what is new. An `Assignment` is a view of a unit's events.

## Options

| Question | Rejected | Chosen, and why |
|---|---|---|
| Where events live | Keys under each unit: an import is again 50,000 keys. | One log for the site. A server needs about 220 bytes of memory for each answered pick. |
| The index in memory | Python objects: about 500 MB for ten years of one site. | NumPy runs that double in size. |
| Order within a unit | A pointer to the superseded event. Two diverged stores both supersede the same one, so a tie-break by time is needed anyway. | Rank, then a time that always exceeds its predecessor's, then the id. The pointer would never be read. |
| What a version records | Its last epoch. A restored older backup reuses epoch numbers, and one epoch can be partly in a version: a late import, a class that is not in force, a row for which the learner fails. | Ranges of event ids. The ids of an import are consecutive, so it is one range, and the union of two stores stays exact. |
| What a cutoff does | Close an epoch. Experts and operators have different cutoffs, and the operators' is chosen after the fact, among several prepare phases. | One blind write, and each row has the revision of its commit. Epochs close in the background. |
| Concurrency | One compare-and-swap for all appends: 120 experts would conflict with each other. Striped keys: a claim's cached guard is stale by the time of its answer. | Experts compare the head and their own claim. All other appends rewrite the head. |
| Bodies of single events | Inline in the batch, and packed when the epoch closes. A page of 1,000 labels then reads up to 150 MB, and closing an epoch races with erasures. | Their own page. `NEVER_WRITTEN` spares that write the archive lookup. |
| The frame of an answer | A reference to the pick. | A copy, so that an answer can be trained on, and later replicated, by itself. A pick's features are stored twice. |

## Restore

A restore adds the rows that the staged copy lacks as one closed epoch, copies their pages, and removes the bodies of erased units.
The rebuilding of indexes, the rewriting of classes and the version vector are gone. An old record converts to events whose ids are
hashes of their content, so old backups also merge in any order.

`tests/labels/test_reference_model.py` runs 20 seeds of 60 operations on two servers, with killed imports and restores, and compares
every step with a model. It detected each of six seeded bugs. One of them, revisions that survive a restore, first passed,
because the test's emptied store kept its revision counter.

## Wrong guesses and bugs

- A first import had the time 0, so two imports of one unit in diverged stores were ordered by their random ids. A reviewer found
  it. The model had missed it because it gave each unit one imported class.
- A backup taken during an import holds its lock. Merged with a copy in which that import had committed, the later rollback deleted the
  pages of its labels. A restore now rolls back first. Found by reading the code.
- An `int` subclass as a sentinel passed every in-memory test, and failed in etcd's JSON encoder.
- The source was expected to shrink. The files for labels, identity, backup and restore went from 6,151 to about 6,500 lines, and the
  migration gained 350. The log, index and pages cost what the merge and the write-back had. The recovery of the ledger and of the
  pool, half of the rest, does not depend on how labels are stored.
- Several known issues about restores did not have the record as their cause. LOSS-10, WRONG-49, LEAK-32 and STALL-53 lack information
  that old releases never stored. LOSS-12 and the rest of LEAK-33 need the events on the workers. WRONG-68 and STALL-54 belong to rejoining.

## Measurement

`python -m benchmarks.latency.label_import`: 50,000 rows of 64 features, with 15 simulated experts who each save about once a second at
the same server. One site and the clients shared 5 cores, on a host with a load of about 30. An idle save took 11 ms, with a p99 of 14 to 18.
A run has only 30 to 50 saves, so its p99 is close to its maximum.

| Step | `new`, s | `pool`, s | Saves, p50 and p99 in ms |
|---|---|---|---|
| Mutable records, one run each | 33.2 | 16.3 | 70 and 485; 22 and 60 |
| Events, with 40 experts | 6.1, 6.8 | 8.9, 8.8 | 51 to 56, and 229 to 503 |
| Rows resolved in threads, and frames hidden from the garbage collector, with 40 experts | 5.1, 4.7 | 5.2, 6.1 | 26 to 37, and 115 to 336 |
| Pages written while the next are encoded, five runs each | 3.1 to 4.1 | 3.3 to 4.4 | 21 to 31, and 56 to 414 |

The goal was 3 s and a p99 of 50 ms. Without experts, a `new` file takes 2.3 s in the endpoint: 0.8 s to resolve rows in Python, 0.2 s for
the frame registry, and 1.3 s for 17 MB of pages through etcd's JSON gateway. Single calls that hold the GIL for 20 to 60 ms while rows are
resolved make up most of the tail. The next step is to resolve and encode in a child process, as uploads do.

`python -m benchmarks.storage.archive DIRECTORY 100000`, one run, shows the costs. An answered pick takes about 1,250 bytes of archive
instead of 650. A server loads the index in 0.8 to 1.0 s, although the benchmark writes larger batches than experts do. Counting takes 3 ms
instead of 90. Listing all labels takes 12 to 19 s, about twice as long for each label, because it reads single pages and not ranges.

## Left

The rows are not archived: they take about 70 bytes of etcd's quota for each event, and a server reads them all when it starts.
[Copies on workers](event-copies.md) and [one identity](frame-identity.md) came later.

## Earlier releases outside the migration

The unchecksummed account file and the ledger without a record of lost steps are now converted in `operations/migration`. The other mentions of earlier releases stay:

| Where | Why |
|---|---|
| Store values without a checksum | The migration itself reads through that code, and so does every old archive file. |
| The version handshake with a party of 0.1.0 | Organizations upgrade one at a time. Nothing stored is involved. |
| A departure without a tail, and the test file, segment entries and labels that lack a field | The old release did not record the information, so a migration has nothing to write. |
| An embedding of 0.1.0 that is too wide | The learner narrows it when it installs a fit. The migration calls that code. |
| An approval without a key for its version, and unnormalized feature names | The same lines handle new data. A server can also approve while its migration runs. |
| The warnings about a worker's old certificate and about the directory `etcd-failed` | They concern files that only an operator can replace. |

No expected failure about restores has lost its cause. LOSS-10, LOSS-37, WRONG-49 and STALL-53 lack information that old releases never stored. LOSS-15, WRONG-68 and
STALL-54 belong to rejoining. For LOSS-12, corrections now reach a worker, but not while none answers, and a restore cannot tell that this never happened.

## Targets

The first two rows and the idle VM's import times are from the runs in [event-copies.md](event-copies.md), and were not repeated.

| Target | Result | What stands in the way |
|---|---|---|
| No label lost with all store disks | Met while a worker answers: 0 of 152 | Labels saved while none does (LOSS-145) |
| At most 10 s of labels lost with the whole site | Met: the oldest missing label was 1.9 s old | |
| Nothing acknowledged lost in a power loss | Met: five losses, 8,870 labels, 8,875 claims, 2,189 uploads and 96 imports. The last two cycles had no imports. | |
| Labeling again after three commands and five minutes, while the pool loads | Missed. 28 to 35 s with 16M frames and a manual round, but `resume-uploads` is a fourth command, the pool loads first, and a scheduled draw can take a day. | [A restore drops the slots](encrypted-backups.md#not-built) (STALL-145) |
| Backup, restore and repair at 700 MB/s | Missed by factors of 1.7, 2.7 and 1.7 at the medians of 418, 258 and 413 MB/s. The disk wrote 1,560. | [TLS and its copies on one event loop](encrypted-backups.md#a-second-profile) |
| 50,000 labels in 3 s | Missed: 2.9 to 3.9 s on an idle 32-core VM, and 3.8 to 5.5 s for four files on three shared cores | 17 MB through etcd's JSON gateway, and rows resolved in Python. The disk could write them in 0.02 s. |
| Saves at a p99 of 50 ms meanwhile | Missed: 180 to 350 ms in those four files, and 35 ms when idle | In the same runs, the p99 of a static page was 28 to 122 ms, of a store read 39 to 175 ms, and of an fsync under 7 ms. The import shares the server's GIL, so it needs a child process. |
| 5,000 source lines | Missed by 1,350: labels 2,457, identity 794, backup and restore 2,279, and the ledger's copy and recovery 820 | See the wrong guesses above. Erasure has 706 more, and the queue 406. |
| Every branch for an earlier release in the migration | Missed for the rows above | |
