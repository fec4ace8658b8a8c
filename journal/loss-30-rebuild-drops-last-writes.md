# LOSS-30: a rebuild from the last disk dropped writes that were on that disk

**Found by** continuous integration. `test_override_waits_for_members_that_start_later` read a key from all three
members, killed them, erased two disks and rebuilt from the third. The store came back at revision 1.

**Cause.** `--force-new-cluster` discards the log entries after the stored commit index (`restartAsStandaloneNode` in
etcd 3.5). etcd syncs an entry before it acknowledges it, but the commit index only with the next entry, and the database
every 0.1 s. So the last write before a crash was lost unless the database had it. [store-recovery.md](store-recovery.md)
knew this, but the runbook promised to lose only what the missing disks held.

**Fix.** After it has saved its copy, the member appends a record to the log that commits all of it, as a Raft cluster of
one member would. An entry that had no quorum was a write of unknown outcome to its client, so it may take effect.

The opposite order, a database that is ahead of the log, crashed the rebuild (`state.commit 13 is out of range [0, 12]`,
part of STALL-17). The member therefore first appends 16,384 empty entries, more than etcd applies while it writes its log.

| Rejected | Why |
|---|---|
| A second write or a pause in the test | It hides the loss. |
| `etcdutl snapshot restore` | It reads only the database, which lacks the same write. |
| Reading the database's index, to append fewer entries | It needs a parser of etcd's database format. |

**Cost.** 0.5 MB of log for each rebuild, and fedlabel now writes two record types of etcd's log. It was tested with etcd
3.5.30 only. As before, the missing disks must not be put back once a rebuild has begun.

**Test.** `test_a_rebuild_keeps_the_last_write_before_a_crash` in `tests/store/test_recovery.py` builds both states of the
disk. Both cases failed without the fix.
