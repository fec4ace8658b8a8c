# WRONG-103: repointed watch link (open)

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** Repointing a watched directory link puts the new target's images into one group. Restart the watcher.
- **Cause.** The top directory is resolved only at the start.
- **Fix.** None was tried. It has no test.
