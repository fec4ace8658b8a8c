# LEAK-19: a batch closed without a pick whose label was imported during its round

- **Found by** an independent tester of cancellations, who confirmed an earlier lead.
- **Symptom.** The version had the batch's other labels at full weight. Which frame is left open depends on the
  other picks, so one unit could change three labels and pay for one. No ε was measured.
- **Cause.** The barrier counted open picks when its step ran, but imports count only up to the prepare phase.
- **Fix.** An import that answers an open pick writes one more key in its commit. The site is unfinished if that
  key is newer than the prepare phase, as it would have been without the import. Every timed test reads this one
  empty key, so its duration does not depend on the import's size (LEAK-5).
- **Rejected.** Letting such a label count until the label cutoff. The coordinator could then change the test's
  result by delaying one site's request, and a version could hold a part of a file.
- **Cost.** One store read for each test. The batch closes at its next test.
- **Test.** `test_batch_does_not_close_without_a_pick_that_was_imported_during_its_round`.
