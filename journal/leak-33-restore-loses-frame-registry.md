# LEAK-33: a restore loses the frame registry's records that follow the backup

**Status:** fixed. The second budget stayed open until [the workers copied the events](event-copies.md).

**Found by** an independent tester of operations, at ddd8889.

**Symptom:** Labels with features and no `group_id` are imported after a backup and trained on. The store is lost, and `restore --workers-intact` runs. The same frames, uploaded with a `group_id`, then get a second privacy budget: 80 of 97 and 60 of 71 claims in two runs, against 0 of 42 with a backup after the import. `frames erase --group-id` also reports success and leaves an imported frame whose group was linked after the backup.

**Cause (by reading):** The registry's parts and links exist only in the store. A restore rebuilds none from the workers.

**Fix:** A restore adds a link for each recovered row whose unit differs from its group's hash.

**Rejected:** Indexing each lost unit of the ledger replica as its own id. The ledger does not say which units are groups. A group that is imported again would then count as a single frame, and erasing any group with a copy of its shutter frame would erase it too. A copy of the events and the registry on the workers removes the cause.

**Test:** tests/backup/test_restored_links.py.
