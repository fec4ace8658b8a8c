# STALL-28: a shortened closure delayed the model until its original end

**Found by** a tester of scheduled rounds.

**How it showed.** A site declared six closed weeks, reopened after two days, and kept those two dates in the
federation file. All teams finished daily, but the next test stayed six weeks away.

**Cause.** `plan_earlier_test` kept the test if the batch was late, or if any site had missed a day between the
batch's opening and its test. Past days and a single holiday counted.

**Fix.** The test is planned again from the current calendars. It moves to the first round by which every site can
finish the public forecasts of the released picks, so that a defect's holder is no more likely to be late than in
another batch. A late batch also gets a whole retest interval from the current round.

**Cost.** The test of a withdrawn closure can come some days later than before. A test that is at most a week away
does not move. A site that deletes closed dates of the past is planned as if it had worked on them.

**Tests.** `test_shortened_closure_advances_the_test_and_leaves_time_for_all_picks` and
`test_unchanged_closure_keeps_the_test_time` in `tests/selection/test_calendars.py`.
