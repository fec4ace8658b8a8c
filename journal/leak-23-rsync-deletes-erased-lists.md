# LEAK-23: the manual's rsync command deleted the lists of erased groups

**Found by** an independent tester of the operator's tools. At a three-host site, the documented `rsync --delete` after an
erasure deleted each node's `erased-units.bin`. After a loss of the store, an older backup returned the group (E4).

**Cause.** The list lies outside the data directory, so that it survives that directory's loss, and the command did not
exclude it. The servers sent it only at their start and after an erasure, so a new worker also got it late.

**Fix.** The command excludes the file. Once a site has an erasure, its servers also send the list every 15 s, which repairs
the nodes of an operator who still uses the former command.

**Cost.** One listing of the erasures and one request to each worker, per server and 15 s.

**Test.** `test_deleted_lists_of_erased_groups_are_written_again` in `tests/lifecycle/test_erasure.py` failed without the fix.
