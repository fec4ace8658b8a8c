# LEAK-19: a batch can close without a pick whose label is imported during its round

- **Found by** an independent tester of cancellations, who confirmed an earlier lead.
- **Symptom.** The version had the batch's other labels at full weight. Which frame is left open depends on the
  other picks, so one unit can change three labels and pay for one. No ε was measured.
- **Cause.** The barrier counts open picks when its step runs, but imports count only up to the prepare phase.
- **Fix.** Open, and none was built. Counting such picks as open needs a read whose duration shows the import
  (LEAK-5). Letting an imported first answer count until the label cutoff needs the same change in restores.
- **Test.** `test_batch_does_not_close_without_a_pick_that_was_imported_during_its_round` is expected to fail.
