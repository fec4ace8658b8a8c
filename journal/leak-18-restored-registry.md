# LEAK-18: after a restore, uploads ignored the frames of earlier imports

- **Found by** an independent tester of the fix of WRONG-4.
- **Symptom.** After a rollback to before a site's first import, 23 to 31 imported frames were picked, with
  second privacy budgets.
- **Cause.** The restore merged the registry's parts, but not the key whose revision makes uploads read them.
- **Fix.** It writes that key too.
- **Cost.** None.
- **Test.** `test_restore_keeps_the_registry_of_the_copy_with_the_older_log`.
