# WRONG-90: `defects list` was empty, with full coverage, while all workers hung

- **Found by** an independent tester of the clients, with 700,000 frames.
- **Cause.** The search of a large pool ended at its empty sample, before any read had recorded a coverage.
- **Fix.** Without such a read, the coverage is 0 instead of 1.
- **Cost.** None.
- **Test.** `test_search_without_any_answer_reports_no_coverage`.
