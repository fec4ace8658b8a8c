# LEAK-6 and STALL-10: attendance was counted by UTC day

**Found by** a tester of privacy (LEAK-6), and in a review of the attendance check (STALL-10).

**How it showed.** With the default calendar, a batch opened on Monday at 15:30. On Tuesday, 4 of 13 experts came.
The model was on time if another site held the defect, and late if this one did. Separately, a full team whose
shift crosses 00:00 UTC failed 37 of 53 tests in `benchmarks.barrier_model` (`sittings-night`, 12 weeks).

**Cause.** The check counted experts by UTC day, which splits a night shift into two half-staffed days. Without
declared shifts, it borrowed the planner's assumption that the work lies at the end of each 24 hours. That is
cautious for a plan, but it gave Monday's attendance all of the weight. And every day after a release repeated
the release's day, although the work was planned for the next one.

**Fix.** The site keeps one claim time for each expert and half hour. Its days start in the middle of the longest
gap between its shifts, or between its claims if it has declared none. An undeclared shift starts when the
experts usually arrive. Real attendance counts for all of the working time that the plan needs. Records with a
single time, from earlier releases, are still read.

**Rejected, by analysis.** Counting everyone who came in the batch's 24 hours passes the reported case, since all 13
came on Monday. Taking the worst of all shifts that fit the claims makes a full team late.

**Cost.** One more store read for each answer. A reduced team under the default calendar is now late.
`sittings-night` fails 0 of 72 tests.

**Tests.** `test_default_calendar_counts_the_shift_in_which_the_work_is_done` and
`test_shift_across_midnight_counts_each_expert_once` in `tests/site/test_attendance.py`.
