# Labels outside etcd's memory

## Problem

Ten years of labels took a cluster from 3.3 GB to 13.5 GB of memory, because etcd indexes every key in
memory. Labels now also keep their features, which at 768 features would fill the 8 GiB quota.

## Options

| Option | Verdict |
|---|---|
| Move only the features out | Memory follows the number of keys. |
| Keep finished labels in the workers' segments | Two copies instead of three, and one at a site with one worker. Frames may be lost, and labels may not. |
| A mutable database on each store member | It would need its own replication protocol. |
| An archive that the labeling code knows about | Claims, imports, corrections, erasure, restore and the checker would each need a second path. |
| **Immutable files on all store members, behind the `Store` interface** | Chosen, and the only one built. |

## Why it is safe

- One transaction switches a bucket's pointer and deletes its keys. It compares the revisions of the
  whole range, and a key that every deletion writes, so no concurrent change is lost.
- All three members have synced the file before that. A restarting member fetches what it lacks before
  it starts etcd, if there is a quorum.
- Creating a key compares its bucket's pointer, so an archived unit cannot be assigned again.
- Writing an archived key also writes a tombstone, so each key has one valid copy, and counts are exact.
  The estimate above 200,000 assignments is gone.

A random comparison with the in-memory store found one bug, in its seventh step: a transaction that only
*compared* an archived key wrote its tombstone, and so deleted the label.

With the threshold at 0, seven faults on real processes gave no violation: the four kinds of restore, an
empty and an old store disk, and a kill of all nodes. The first-year test also runs with it.

## Measurement

`python -m benchmarks.storage.archive DIRECTORY 500000`, at 64 features. Times are from 8 cores at a load
average of 20 to 50, and varied up to threefold between runs.

| | In etcd | Archived |
|---|---|---|
| Anonymous memory of three members | 732 MB | 234 MB |
| Database, and archive, of one member | 347 MB | 57 MB and 284 MB |
| Read one label | 3 ms | 5 to 9 ms |
| Create one | 11 ms | 12 to 32 ms |
| Count | 1.6 s, estimated | 0.09 s, exact |
| List all | 47 s | 25 to 52 s |

Moving 440,000 labels took 47 s. Ten years were not measured again. A backup and a restore still hold all
labels in the memory of their command.

An import looks each row up in the archive several times. At a site with 100,000 labels and a load
average of 30, one of 50,000 rows exceeded the client's timeout of 37 s, which is now 4 minutes longer.
Its duration was not measured.
