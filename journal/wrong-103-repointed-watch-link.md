# WRONG-103: repointed watch link

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** Repointing a watched directory link puts the new target's images into one group. Restart the watcher.
- **Cause.** The top directory is resolved only at the start.
- **Fix.** The named path stands for the top directory wherever it leads. The former target stays watched until
  the watcher ends, because its last files would otherwise be missed.
- **Test.** `test_repointed_link_keeps_groups_and_the_last_images_of_its_former_target`.
