# LOSS-15: Restoring all sites retired labels and pools

Found by a review of the documented exceptions. Backed-up labels never trained if all sites were restored
together, and keep little budget without a ledger replica.

**Cause.** Nobody attested the head of the log, so lost spend had no bound.

**Fix.** Between rounds, a ledger replica now holds the digest of the public state. Restored sites sign that
digest for each other, and accept a snapshot that matches the replicas of *all* members. This answers both
objections in [the ledger replica](ledger-replica.md). The digest covers the cohort charges. And a sum needs every
member, so one current replica exposes an older head. To hide a sum, a deviating coordinator would need every site to lose its
store, and all of their replicas to have stopped at the same earlier state, although each operator has
passed `--workers-intact`. An ordinary restore relies on the word of a single member.

**Cost.** 32 bytes in a replica, and in a restored site's reply.

**What remains.** Labels and pools are still retired if all sites are restored and one has no current replica,
or if all were stopped inside a round. A single site without a replica still charges the public bound. Without
a replica, two histories leave the same disks: one in which a label has spent its budget, and one in which it
has not. Training on it would exceed the cap in the first. The case inside a round could be fixed, at the
cost of a digest of the whole public state in every step. That was not built.

**Tests.** `tests/backup/test_rejoin.py`, and an expected failure in `tests/backup/test_lost_answers.py`.
