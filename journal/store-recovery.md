# Store members that return with an old or empty disk

## Problem

Raft assumes that a disk never forgets. `experiments/unsupervised_etcd.py` breaks that assumption
on etcd 3.4.16: member C is down, A and B acknowledge a write, A and B stop, B's disk is replaced,
and B and C start. They elect a leader, and a linearizable read no longer finds the key.

| B's disk | Plain etcd | With the supervisor |
|---|---|---|
| Old copy | write lost, 3 of 3 | refuses; the write is there once A starts, 3 of 3 |
| Empty | write lost, 3 of 3 | the same, 3 of 3 |

Here a lost write is a lost label, a frame sent twice, or fresh noise under an old mask.

## Options

Only the last one was built. The others failed on paper.

| Option | Why not |
|---|---|
| Record the highest revision outside etcd's directory | A VM snapshot rolls the record back too. |
| Peers remember each member's start count | A copy taken during the current run has the current count. |
| Always rejoin as a learner | Needs a quorum, so a whole site could never restart. It also destroys a good copy at every restart. |
| After a whole-site restart, `--force-new-cluster` on the best member | etcd cuts the log at the member's *stored* commit index, which can lag behind an acknowledged write. Kept only as the operator's override. |
| Start all three at once | The two bad logs may still win the election. |
| **Treat every start as stale, and order the starts by Raft log** | Chosen. |

The rule has two halves:

1. If the others commit an entry while this member is stopped, both hold everything that it ever
   acknowledged. It is then just a slow follower. If the leader remembers more of its log than it
   has, etcd panics; after two exits the supervisor replaces the member through a learner.
2. Without a quorum, the supervisors read the last term and index from their write-ahead logs and
   compare them. The best two start, and the third waits for rule 1. A leader then needs the vote
   of the best log of all three.

My first reading of the goal was "a stale member never votes". No member can know that it is stale,
so that cannot be implemented for a whole-site restart. What can be guaranteed is that its vote
never elects a member that lacks a write.

**Cost:** after a loss of quorum, two members are not enough. The third must at least answer, if
only with an empty disk. Two lost or old disks remain outside the model; the hash chain between
organizations is the second guard.

The log parser checks CRCs, because a torn last record would overstate a position. Guessing torn
records from zeroed sectors would not do: our values contain runs of zeros.

## The client

- **Failover.** etcd takes over 5 s to fail a request that it forwarded to a dead leader. The first
  client hedged every slow request. I suspected it when, on 8 cores at a load average of 60 to 80,
  all stores of a fault run timed out for 40 s: up to ten TLS handshakes for each slow call add to
  an overload. `experiments/store_failover.py` pauses the leader under 100 concurrent writers
  (5 alternating trials, on a 32-core VM that other jobs kept busy):

  | Client | All writers answered, median (max) | Requests sent |
  |---|---|---|
  | Next member after an error or 5 s | 5.73 s (10.79 s) | 200 |
  | Hedge every request each 0.2 s | 2.03 s (3.60 s) | 698 |
  | **One shared hedged probe; re-send when it succeeds** | 1.22 s (1.96 s) | 204 |

- **At most once.** A re-sent write can wait in a paused member's socket and be applied after a
  later write. Every commit therefore compares and rewrites a private sequencer key. A failed
  comparison advances it too, or the delayed copy could succeed later. As a side effect, "comparison
  failed" never means "my own earlier copy won".
- **Collecting those keys.** At first, each process start and failed commit left one behind. Deleting a
  key is unsafe: a delayed first commit expects it to be absent, and would apply again. Fixed names for
  each node would be shared with commands that borrow its configuration. The keys now have a 6-hour
  lease, which a client uses for 3 hours. etcd refuses a whole transaction that names an expired lease,
  as `tests/store/test_sequencers.py` confirms by replaying one.
- **Wrong guess:** that the JSON gateway has no response limit. The contract test found that 3.4.16
  refuses responses above 4 MiB, which a page of log records can exceed. Such reads are now split
  at a pinned revision.

## Keeping a disk until its replacement is proven

**`--force-new-cluster`.** etcd can commit its database before the matching log entry is on disk. The flag
then sets the commit index past the log and appends after the gap (etcd PR 22688). We reproduced it on
3.5.30 by zeroing the last log entry of a killed member: `state.commit 12 is out of range [0, 11]`, and
on the next start `failed to read WAL, cannot be repaired`. Wrong guess: that 3.5.36 repairs this. It only
fails cleanly. `etcdutl snapshot restore` on the saved copy brought the key back at its revision.

| Option | Outcome |
|---|---|
| Rebuild in a second directory, and swap when it works | Clients and peers reach it at once, so it would need its own ports. |
| Put the copy back after a failure | The rebuilt member may already have acknowledged writes. |
| **Copy, rebuild in place, and delete the copy when three members vote** | Chosen. A member with such a copy never counts as unused, or three unreadable disks would form a new, empty store. |

**Two quick exits.** A port in use, or two kills, deleted a healthy disk. Exit statuses do not separate
the causes: a port in use and a corrupt log both give 1. So exits by signal do not count, and after two
others etcd is started with the same flags on an empty directory, as the only running member of another
cluster. Only if that writes a log is the data blamed. Even then it is renamed, not deleted.

**Stopping.** etcd gets SIGTERM, and SIGKILL after 1 s. In two stops of a whole store on a busy machine,
three members ended within 0.1 to 0.35 s, and three used the full second. No safety argument rests on a
clean stop.
