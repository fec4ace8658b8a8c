# Erasing a group

## Problem

After one pick and one label, a byte search found the group's id or features in 8 files of a local
site: 2 segment replicas, 3 etcd databases and 3 write-ahead logs (WAL). The site log also holds the
frames of each round's picks. Deleting a key removes none of these copies.

## Options for the store

| Option | Verdict |
|---|---|
| Encrypt each unit with its own key, and destroy the key | The keys need the same replicated store, with the same history. |
| Replace each member in turn with an empty one | Leaves two voters for a while. A young leader also sends a new member its log from entry 1, erased values included. |
| Compact and defragment | Cleans the database, but not the WAL, which rotates only every 64 MB. |
| **Compact, defragment, and push the WAL forward** | Chosen. It changes no membership, so it cannot endanger a write. |

Only the last was built. Deleting an absent key of 512 KiB adds a WAL entry and nothing else, so at
most 128 MB rotate out both retained files. 6,100 empty entries then force a snapshot, which lets
etcd delete those files, and displace the entries in its memory that a new member would receive.
etcd deletes files every 30 s, which is most of the time: 41 s for the erasure above, after which the
search found 0 files. Each member reports its own WAL sequence numbers, so success is observed and
not assumed.

## Other copies

- **Segments.** An erasure is a merge that treats the unit as expired, so its hashes stay by the
  existing rule. Workers are asked about every file on their disks, because the manifest does not list
  replaced and uncommitted files. Each site server confirms its own hinted copies.
- **The open round** may have read the frame before the merge and log it afterwards. So the log is
  redacted only when that round has closed at every server.
- **The site log** is rewritten in place. Truncating it would have destroyed the audit trail of all
  other units. Chunks of appends that lost a race hold frames too, and nothing refers to them.
- **The test file** loses rows with the unit or with the features of one of its frames.
- **The archive** rewrites each bucket that has a superseded record.

The assignment becomes a tombstone instead of being deleted. That keeps P2, and refuses a later
import of the same label, which would get a new budget.

An unknown id is an error. Reporting success for a typing mistake would leave the data in place.

## Overlaps

| Failure | Options | Chosen |
|---|---|---|
| The erasure waited for the open round, and so for any other organization that was down. | Abort the round, which shows the erasure to the alliance. Log only the hashes of picks, which loses picks when workers fail before the commit. | Each server waits for its running step and drops its caches. No snapshot is written while picks are reserved, so the copy in memory cannot reach a disk again. |
| A later upload stored the group again. | A marker in the segments needs the workers, which may be down. A list in the manifest grows with every erasure and is rewritten by every upload. | The manifest holds only the number of erasures. It fences uploads in progress, and invalidates each server's cached list. |
| A restore brought the group back. | Rewrite all backups, whose locations the site does not know. | Servers and workers keep the hashes beside their keys, and the restore erases them again before it writes the store. |
| With a worker down, nothing was recorded. | | The other replicas can tell whether the id exists. With two workers down they cannot, and the erasure starts without that check. |

## A million frames

A profile showed 19 of the first server's seconds in `np.isin`, on its event loop. NumPy deduplicates the second argument by hashing, and that was the sorted index of
two million fingerprints, three times in each pass. A binary search replaces it. I had expected the rewrite of the segment to dominate, which takes about 2 s.

| One run each, on a busy host | Request | Frames gone from the workers | Done | Slowest status request |
|---|--:|--:|--:|--:|
| Before, 3 cores | 7.8 s | 35.7 s | 50.3 s | 7.0 s |
| After, 3 cores, under a profiler | 6.7 s | 10.9 s | 49.3 s | 0.57 s |
| After, 8 cores | 4.7 s | 8.3 s | 21.6 s | 0.62 s |
| After, 8 cores, a group of 100 frames | 0.1 s | 3.2 s | 24.1 s | 0.28 s |

The rest is the store's purge, which does not depend on the group, and ends with etcd's fixed 30 s timer.
