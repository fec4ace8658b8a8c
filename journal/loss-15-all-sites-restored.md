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

Inside a round, a replica holds the digest of the state that the abort will produce, without the learner's arrays. They
bound no charge, and restored sites already took them from the coordinator. Sites stop at different steps, so each also
signs its replica's entry count. The replicas with the most entries must match the snapshot, and the others may lack two
entries. A hidden sum still needs every replica to lack its step.

**Cost.** 32 bytes in a replica, and a digest and a count in a restored site's reply. The digest takes 0.2 ms of CPU time in
each step with 512 features. A first attempt hashed the whole state, which took 3.1 ms, against a reply hold of 25 ms.

**What remains.** Labels and pools are still retired if all sites are restored and one has no current replica, or if no
site had stored the coordinator's last entry. A single site without a replica still charges the public bound. Without
a replica, two histories leave the same disks: one in which a label has spent its budget, and one in which it
has not. Training on it would exceed the cap in the first. For an entry that no site has stored, the coordinator would
have to send the state before it, and each site would have to validate and replay the entry. That was not built.

**Tests.** `tests/backup/test_rejoin.py`, where `test_labels_train_after_all_sites_were_restored_inside_a_round` failed
without the second fix. Its last case is an expected failure, as is one test in `tests/backup/test_lost_answers.py`.
