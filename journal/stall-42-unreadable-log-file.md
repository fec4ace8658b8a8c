# STALL-42: a rebuild from one disk crashed on an unreadable log file

**Found by** a tester's reading of the recovery code, and reproduced on real members. If the newest file of etcd's log had
no valid record, `accept-data-loss` ended the member with a `ValueError`, and the store stayed down.

**Cause.** `read_log_position` skipped such a file, but `commit_log` tried to append to it.

**Fix.** `commit_log` deletes the file, as it already truncates a damaged tail. The disk has been copied by then, and the
database keeps the writes that it had applied.

**Cost.** None.

**Test.** `test_a_rebuild_keeps_the_last_write_before_a_crash[database]` now has such a file, and failed without the fix.
