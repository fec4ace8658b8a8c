# WRONG-10: the site model ignores labels

- **Found:** By an independent tester.
- **Symptom:** After an import of 8,000 labels, 8 of 12 corrections left the site model unchanged. Thresholds and the quality report read the same labels.
- **Cause:** The site read at most 2,000 unpublished labels, and listed 2,000 for each version. Both were chosen by hash. A corrected label also counted twice against the limit.
- **Fix:** Unpublished labels are ordered by their store revision. Each version lists up to 10,000 in that order, and the list is written before the labels are marked, so a crash cannot lose the order. If a list of an earlier release was truncated, the other assignments fill the result up to its limit, in no order of time.
- **Cost:** Up to 90 KB for each version. Each site model, quality report and publication reads all unpublished labels.
- **Test:** `tests/lifecycle/test_recent_labels.py`
