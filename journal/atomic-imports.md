# Atomic label imports

## Problem

An import wrote 40 labels in each store transaction. With a quota of 2 MiB, a failed import of 24,000
labels kept 3,680 of them (`tests/lifecycle/test_full_store.py` on the code of 0.1.0). A killed
server did the same, and a round could train on half of a running import.

## Options

| Option | Verdict |
|---|---|
| One transaction | 50,000 rows are 30 MB at 64 features. etcd would stall every label save meanwhile. |
| Delete the rows after a failure | A full etcd refuses any transaction with a put, and each of ours has one for deduplication. A killed server deletes nothing. |
| Check the free space first | It races with other writers, and does nothing for crashes. |
| Store the file as a blob, commit it, and expand it later | The expansion needs more space than the blob, so a successful import could stay half visible. |
| Make a round wait for a running import | The wait would show which site imports. |
| **Write the records in their final form, tagged with an import id, and commit with one key** | Chosen. Neither outcome needs a further write. |

Only the last was built; the others fail by construction.

Readers ignore a record whose import has no commit key. A replaced label keeps its former answer in
its history, so ignoring it means taking the last history entry, and a rollback writes just that. The
commit keys are permanent. A single "open import" key was the first plan, but a reader could then
read a record, miss the whole rollback, and take the record for committed.

One import runs at a time, under a lock whose revision every transaction compares. After 3 s without
a heartbeat, any server rewrites the lock, which fences a paused importer, and rolls back.

## Two traps

- A correction between a round's cutoff and its publication was marked as published with the old
  class. Publication now names the class that was trained on.
- A staged replacement, or its rollback, moves an unpublished label past the cutoff revision, which
  would have dropped it from that round. The cutoff therefore admits such records at any revision.

## Later

[Events](label-events.md) replaced the tagged records. An import now stages pages that no reader can reach, and one transaction appends
its rows. The lock and its heartbeat remain, to delete the pages of a failed import. Both traps are gone.
