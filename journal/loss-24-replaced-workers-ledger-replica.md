# LOSS-24: replacing all workers deleted every ledger replica

An independent tester of the operator's tools replaced both workers between two rounds and then lost the
store. After `restore --workers-intact`, the site retired its pool and revoked its tokens.

**Cause.** Servers write the replica only before a reply in a round, and `worker remove` waited only for shards.

**Fix.** Before it deletes a worker, `worker remove` copies the newest reachable replica to the remaining
workers. If none stores it, the command fails and can be repeated.

**Rejected without trying.** Periodic writes by the servers: a worker accepts one ledger for each log position,
so a write between two steps could displace the one before a reply.

**Cost.** The command reads each worker's ledger and writes up to four copies.

**Limit.** A worker whose disk is emptied in place still gets its replica only in the next round.

**Test.** `tests/deployment/test_killed_commands.py::test_worker_remove_keeps_the_only_ledger_replica`
