# WRONG-49: a second restore changes the class of reordered labels

- **Found by** an independent tester of the fixes of imports and restores.
- **Symptom.** A site restored an early backup, rejoined, and then restored a later one from before
  `--reorder-classes`. 20 labels read as another class, and the site refused every round.
- **Cause.** The merge copies the backup's class indexes, but the kept log has already fixed another order.
- **Fix.** Open, and none was tried. The merge must convert the other copy's labels by class name.
- **Test.** `test_second_restore_from_before_a_reordering_keeps_the_class_of_its_labels` is expected to fail.
