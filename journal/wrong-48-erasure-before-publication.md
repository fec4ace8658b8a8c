# WRONG-48: an erasure just after a large version reported that the label was never trained on

- **Found by** an independent tester of the fix of LEAK-5.
- **Symptom.** `first_model_version` stayed null for labels that were erased within about 20 s of their version.
- **Cause.** Many labels record their version after the round, and that skipped erased records.
- **Fix.** An erased record takes the version too.
- **Cost.** The erasure's first reply can still lack the version. Later reads have it.
- **Test.** `test_erased_label_records_a_version_that_is_published_afterwards`.
