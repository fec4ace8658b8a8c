# STALL-25: `alliance rebuild` refused valid checkpoints after every site had rotated its keys

An independent tester of the operator's tools lost the alliance store and then rotated all keys, as after an
incident. The rebuild reported checkpoints of another federation.

**Cause.** The check needed one masking key that the installed file shares with the log. Rotated keys enter
the log only with a round, which cannot run without the store.

**Fix.** A checkpoint also lists the public masking keys of its site's installed file, and the check accepts
those of the checkpoint that supplies the state.

**Cost.** An optional field in the checkpoint file. One exported before the rotation must be exported again.

**Test.** `tests/backup/test_alliance_rebuild.py::test_checkpoints_are_accepted_after_all_sites_rotate_their_keys`
