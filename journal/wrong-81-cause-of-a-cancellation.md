# WRONG-81: `queue cancel` was reported to the expert as a restore

- **Found by** an independent tester of the core.
- **Symptom.** Saving the label of a cancelled claim gave 409 with "was cancelled by a site restore".
- **Cause.** Both leave the same record, and the message named only one of them.
- **Fix.** The message names both causes.
- **Cost.** None.
- **Test.** `test_cancelling_an_open_frame_closes_the_batch_within_one_units_budget`
