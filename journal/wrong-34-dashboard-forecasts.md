# WRONG-34: The dashboards forecast wrongly

Found by an independent tester, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| After an empty first round, the page showed 00:00, and frames came later. | It gave the time at which uploads are admitted. | It gives the first round after that at which the planner may pick. |
| A used-up pool was promised frames daily, and empty rounds were "handed out". | Both followed the calendars and the budget, and never the pool. | The last calibration shows whether it planned every remaining unit, and under 60. The forecast then depends on uploads, and the round shows "few or none". |
| With manual rounds, "few or no new frames" preceded a full round. | A late batch limits only scheduled picks. | The case is removed. |
| "100% of shards" before any scan. | The coverage starts at 1. | The status has `has_coverage`. The field `coverage` and its metric keep their type and value. |
| "Valid rows were stored" for a file with none. | The sentence was unconditional. | The warning speaks only of the rejected rows. |

**Cost and limits.** No new sum is opened. The count is noisy: in one run in process, 33 of 34 rounds on a
used-up pool were recognized. None of 58 rounds with at least 100 frames left was mistaken for one. The forecast
changes only after the first round that finds the pool used up. A custom learner has no such count, so its
forecast does not change.

**Test.** `tests/web/test_outlook.py` compares the forecasts with the rounds that follow.
`tests/web/test_forecast_pages.py` and `test_dashboards.py` read the pages in Chromium.
