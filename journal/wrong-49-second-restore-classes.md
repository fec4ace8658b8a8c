# WRONG-49: a second restore changed the class of reordered labels

- **Found by** an independent tester of the fixes of imports and restores.
- **Symptom.** A site restored an early backup, rejoined, and then restored a later one from before
  `--reorder-classes`. 20 labels read as another class, and the site refused every round.
- **Cause.** The merge copied the backup's class indexes, but the kept log had already fixed another order.
- **Fix.** Before the merge, the labels and the test file of the copy with the older log are converted by class
  name to the order of the other copy. If that copy is the real store, it is also converted in place, with the
  stored plan that a reordering uses. Otherwise an interrupted restore would leave both orders in one store.
  Every conversion now includes the test file, which used to block a reordering and a rejoin.
- **Cost.** One more scan of the assignments, and two if the real store is converted, only if the orders differ.
- **Limit.** A backup of an earlier release does not name the classes that no round had used, so those keep
  their indexes.
- **Tests.** In `tests/site/test_pending_classes.py`:
  `test_second_restore_from_before_a_reordering_keeps_the_class_of_its_labels`,
  `test_interrupted_merge_of_two_class_orders_keeps_every_class` and
  `test_restored_site_converts_its_test_file_when_it_rejoins`.
- **Open.** The limit is the expected failure of the first test.
