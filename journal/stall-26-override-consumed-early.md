# STALL-26: `accept-data-loss` was consumed without effect

An independent tester of the operator's tools created the file and started `serve` with two empty store disks.
The file disappeared, and the store stayed without a quorum.

**Cause.** The member deleted the file at its first poll. Its peers did not answer yet, so it chose a plain
restart.

**Fix.** It keeps the file and waits until a peer with data answers, or both peers do. Before that, a restart
could form no quorum anyway. So no timeout is needed.

**Test.** `tests/store/test_recovery.py::test_override_waits_for_members_that_start_later`
