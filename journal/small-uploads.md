# Small uploads

## Problem and limit

One pack (96 frames of 64 features) cost 63 syncs, with idle work: 37 on the workers (a file and its
directory for each of 8 shards, twice), 23 in the store (two commits, each with 3 WAL syncs and 6 of
etcd's database) and 2 for watermarks. Merges wrote 45 times a month's data. With 1,000 uploads a second
offered, 21 were accepted, and a reply took 80 s.

The least that keeps every protection is 9 syncs: two copies, three store members and four watermarks.
The least CPU time for a pack is about 1.3 ms: 0.55 to decode its Parquet file, 0.4 for HTTPS, and the
rest for hashes and two copies. That is 3,000 a second on 4 cores, or about 1,200 in one upload process.

Unless marked *quiet*, figures are single runs of `benchmarks/storage/small_uploads.py` on 4 cores of a
machine at a load average of 30 to 150, with the client on the same cores. Trust counts more than times.

## Options for the write path

| Option | Decision |
|---|---|
| A replicated log with a leader, and no store commit (2 syncs) | Rejected on paper. It needs its own fencing and recovery, and every reader, backup and erasure must see the log. |
| One unsharded segment for each commit, split later | Rejected on paper. A scan needs all runs of a unit on one worker, so reads would have to write. |
| **The same segments, appended to one log on each worker** | Chosen. Only a worker's storage knows the difference. It costs one sync for each worker. |

A deleted record stays in the log until a purge. The listing that erasure and restore use purges first, so
it still names everything on the disk. On a full disk, it overwrites deleted records with zeros instead.
A deletion record keeps a restart from reviving a failed upload,
which a restore would take for committed.

## What each change gains

| Change | Before | After |
|---|---|---|
| The log | 37 syncs on workers | 4.2, of which 2 are watermarks |
| Upload totals in the manifest's transaction | 2 commits | 1 |
| etcd commits its database every 30 s instead of 0.1 s | 6 syncs for each commit (counted, not run alone) | With the row above, 23 store syncs fell to 3.6 |
| Manifest deltas | The whole manifest in each commit | At most 4 KiB, and a checkpoint after about 12 commits |
| Merges that grow a segment 16 times, without a floor | 45 bytes for each byte | 4.2, and 4.0 at 384 features (`month policy`) |
| Decoding a small Parquet file without Arrow's threads (*quiet*, three pairs, 500 a second offered) | 254, 266, 271 a second | 264, 432, 436 |
| Validating the files of a group together | 0.5 ms for each file | 0.07 ms |
| Fewer store reads and rollback checks, no read buffers, `gc.freeze` (not timed apart) | 527 a second | 678 |
| Refusing at the server when 128 files wait and the oldest is 0.3 s old (1,000 a second, both servers) | p99 of 12 s | p99 of 0.6 s, and refusals in 29 ms |

Growth factors of 6, 8, 12 and 16 gave 5.8, 5.0, 5.0 and 4.1 bytes for each byte, with at most 61, 69, 74 and
89 segments in a shard. These figures are from sizes alone. They leave out the cache of encoded frames,
purges of the log, and the rewrite after expiry. `month site` measures the first two ([results](production-line.md)).

The lock with which the servers alternate and the limit on TLS handshakes have tests, but were not timed alone.

All changes together, in three alternating runs of 3 s on a machine that ran nothing else:

| Case | Before | After |
|---|---|---|
| 400 a second offered | 145 and 97 accepted a second, with a p99 of 3.4 and 5.8 s. One run timed out. | All accepted, with a p99 of 187, 316 and 263 ms |
| A stopped worker, p50 | 354, 548, 434 ms | 60, 83, 89 ms |
| The same, slowest | 1.4, 1.6, 1.5 s | 0.96, 0.98, 0.99 s |

## What failed

- Servers did not store an upload's watermark while all workers answered, which saved 2.2 of 10 syncs. After a
  rollback of the store and the workers, restarted servers then missed the loss of acknowledged uploads.
  It is reverted, and `tests/faults/test_site_rollback.py` covers the case. The timings above predate that.
- I expected refusals after 512 open uploads to be enough. A client that gets no reply opens another
  connection, which costs each side over 2 ms, so the client collapsed first. Refusals must start before its
  connections are used up. That is not solved. At 4,000 a second (`load:4000 --seconds 2`, load average 170), the
  client opened thousands of connections, and p99 was 39 s for accepted uploads and 24 s for refusals. The client used
  0.74 cores and the servers 0.78, so the run does not show which of them limits it.
- The first handshake limit did nothing, because the context that reloads certificates did not pass the callback on.
- The lock was released by a task that could not run until the next group was decoded, 35 ms later.
- Decoding in a thread during the previous commit (`experiments/uploads/decoding_thread.patch`) gained nothing.
  Of 3,000 uploads in 3 s on both servers, it refused 197, 654 and 870, against 326, 333 and 751 (*quiet*).
- Two upload processes for each server (`two_processes.patch`) were written, and never timed. Four writers
  would each pay the fixed part of a commit in turn.

## New connections under overload

libuv accepts one connection in each iteration of the loop. A busy server therefore left thousands in the kernel's queue, and the limit on handshakes never saw them.
The site server now accepts all at once, starts one handshake in each iteration, and closes those that have waited for 0.3 s.

A handshake costs 3.4 ms at the server and 3.8 ms at the client here, so one Python client cannot offer this load: `load:1500:cold` still had a p99 of 13 s with four
handshakes in each iteration, and both sides were saturated. `flood:100` sends only each connection's first message.

| 4,000 connections a second for 3 s | Connections answered or closed, slowest | Uploads on open connections, p99 |
|---|--:|--:|
| Before, 3 busy cores | The run did not end within 140 s | |
| After, 3 busy cores | 0.72 s | 605 ms |
| After, 4 idle cores, three runs | 0.47, 0.42, 0.55 s | 313, 325, 437 ms |

About 6% get a handshake. The server cannot tell an expert's new connection from a camera's, so pages and `Client` must retry.

That limit first applied whenever more than 16 connections waited. It then reset a mere burst on a slow host: with the server on a core beside six busy
loops, 10 to 26 of 80 concurrent uploads failed in each of eight trials, as one test did in CI. Time cannot tell a slow host from an overload, but the queue's
length can. Connections are now closed only once over 512 wait, and until the queue is empty. None of the 640 uploads then failed, and a flood is still answered
within 0.53 s. The price: a rate just above the capacity is refused only after about 2 s of handshakes.

## Large uploads in the queue

With 60 clients of 70 MB each, 22 made no progress for 200 s. A server leaves a queued body unread, so the client's write timed out, and it queued again.

| Option | Decision |
|---|---|
| Answer 429 at once | Rejected. `urllib3` has no `Expect: 100-continue`, so each retry would send the whole file, and nobody would keep a position. |
| Spool every queued body | Rejected. That needs up to 64 times 16 GiB. |
| **The client waits while `/health` answers, and the server refuses after 10 minutes** | Chosen. A silent server is left as soon as before, but a healthy one whose upload process hangs only after that time. |

## An upload after an erasure

An upload that was prepared before an erasure can reach a worker after its last search. It cannot commit, but its deleted record stayed in the log for an hour (LEAK-40).
Deleting a record that the manifest never listed now purges the log, so it leaves with its epoch, as a file does. A record that was merged between two heartbeats looks the same,
so a busy worker may rewrite its log, at most 32 MiB, once in each epoch of 30 s. Refusing erased units at the worker was rejected: after a rollback of the store, one such frame would block every upload of its group commit.

## Where the time goes

One group, in ms, at 300 and 700 uploads a second:

| Decode | Validate | Lock | Read the store | Hash | Probe | Build | Append | Commit |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 9 | 3 | 2 | 5 | 1 | 8 | 4 | 9 | 11 |
| 45 | 7 | 5 | 6 | 5 | 11 | 5 | 32 | 12 |

So a group costs 30 ms in about ten serial requests, and 1.05 ms for each pack, in one process. That
stands in the way of 1,000 a second. The next steps are decoding in other processes with one committer, and
several log files, because above about 250 packs a second the 32 MiB log overflows into files. CSV is bound by
its reader, at 6 ms for one row and 22 ms for 96.

### Decoding during commits

`experiments/uploads/decoding_during_commits.patch` decodes the next group on the event loop while a commit waits, syncs overflow files in threads (4 instead of
10 ms for eight), and collects garbage less often. The three were not timed apart. With 1,000 a second offered to one server:

| | Without | With |
|---|--:|--:|
| 96 frames, *quiet*: accepted a second | 842, 865, 907 | 913, 863, 745 (a disturbed run) |
| The same with the client on a fifth core, one pair | 845 | 961 |
| 15 frames: p50, ms | 180, 155, 123 | 143, 107, 122 |
| 15 frames: p99, ms | 378, 254, 272 | 378, 332, 356 |
| The same, *quiet*, with the client on a fifth core, one pair | 256 | 229 |

It needs a free core, and otherwise gains nothing at p99, so it was not merged. I had expected the waits to be the limit. But a pack of 96 frames costs 2.7 ms of CPU time (*quiet*): 0.85
in the upload process, 0.8 on the workers, 0.65 in the server, 0.2 in the store and 0.25 in the client. In `perf`, the interpreter has 65% of the server and 41% of the upload process,
and no function but its loop has over 8%. Arrow alone needs 0.2 ms of the 0.4 for decoding. The slowest commits come in clusters about 2 s apart, the period at which all shards are merged, and take two to three times as long.
Staggering the merges was not tried.

## Erasing a large group

Workers now return hashes instead of an object for each frame. `benchmarks/storage/erasure.py` erased a million
frames in 75 s, where it used to fail. The request took 9 s, and the slowest status request 7 s. The 32 MB of
hashes stay in the store and on each node.
