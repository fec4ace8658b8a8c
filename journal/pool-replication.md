# Replicating the pool

## Problem

A site has 2 to 110 workers and two site servers, any of which may be killed, paused or returned with
an old disk. Frames must not be lost, and a duplicate must never be accepted: a unit that enters the
pool twice gets two privacy budgets. The default site has only 2 workers, so every rule must also
work with one of them down.

The alternatives below were rejected by reasoning unless a number is given.

## One manifest, and workers that hold no authority

| Option | Why not |
|---|---|
| A primary for each shard with a replication log | Needs elections and a catch-up protocol, and an old disk must know that it is old. |
| One store key for each shard | An upload touches up to 220 shards, and etcd allows 128 operations in a transaction. |
| **One manifest value that lists content-addressed files** | Chosen. An upload, merge or move is one compare-and-swap. |

Every request names the files to read. An empty disk, an old disk and a corrupt file then are the same
case, a missing file, and a worker cannot answer from incomplete data. The cost is that each commit
rewrites the whole manifest, at about 35 bytes a segment. Polls read a separate one-byte key.

Concurrent uploads are optimistic: probe, write, then swap if no other upload was committed. A large
batch could lose every race against small ones, so a loser writes its name into the manifest and the
other server waits for it, for at most 2 s. Safety does not depend on that field.

## Uploads with one of two workers down

Refusing them stops the cameras' pipeline for as long as a machine is down. Acknowledging one copy
loses frames if that disk fails next. So the site server keeps the second copy on its own disk until
two workers report the file (hinted handoff). The test stops worker 0, uploads, erases worker 1, and
finds every frame.

## Garbage collection without clocks

A worker cannot tell the file of a failed upload from that of an upload about to commit. A grace
period is unsafe: a site server paused for longer would commit deleted files. So each file name has
the manifest's *epoch* at the time of the write. A commit is refused 2 epochs later, and a worker
deletes an unlisted file only then. Time decides how fast epochs advance, never what is safe.

Three further hazards came up in review:

- A paused site server delivers an old manifest, in which the worker does not own a shard that it has
  since received. A stored version number would fail after an old disk or a restore. Instead the
  worker hands out a token that changes with every assignment and restart, and adopts only an
  assignment that was read from the store after that token was issued.
- An erased site store produces an empty manifest, and workers would delete everything just before
  the operator needs it. File names therefore start with a random pool id.
- Empty outputs of a split have the same content, and so the same name, in different shards. One
  shard's move could delete the other's file. They are now left out of the manifest.

## Shard count

Many fixed shards (say 256) balance any number of workers, but a 2-worker site would write and sync
512 files for each upload. Rehashing to the worker count moves most of the data on every change. The
pool starts with 2 or 4 shards a worker and doubles the count when needed. A split rewrites one
segment at a time into halves through the ordinary compaction path, while uploads already write
halves, so there is no long transaction to starve.

The first test of this failed with a wrong histogram: a scan that began before the split sent an old
shard to the replicas of its first half, after the halves had moved to different workers. I had
assumed that cached scores would cover that period. A scan now asks for the parts and combines them.

## Failover

A script for the scan interface of that time, with 22 workers and 200,000 frames, on a shared 8-core machine.
Steps are medians of 21, and each failover is one measurement.

| Case | Time |
|---|---|
| Scan, no fault | 27 ms |
| One worker killed | 35 ms |
| One worker frozen, detected by heartbeats only | 7,490 ms |
| One worker frozen, with hedging | 174 ms |
| Narrow histogram from the workers | 16.5 ms |
| Narrow histogram from the tails that the scan returned | 0.2 ms (the scan is no slower) |

A fixed hedge delay would double the work exactly when all workers are slow, as when they encode the
pool. So a request is hedged only when it is slow relative to the others, and only to an idle replica.

## Random faults

`FEDLABEL_POOL_FAULT_COUNT=150 pytest tests/worker/test_random_faults.py` applied 150 kills, pauses,
erased disks and changes of the worker list during concurrent uploads from both servers. Every upload
result and the final ranking equalled those of the single-process pool.
