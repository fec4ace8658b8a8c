# STALL-30: a batch that was late just before a closure left every site without frames

**Found by** a tester of scheduled rounds.

**How it showed.** A site was late at 13:00 on the Friday before two closed weeks. The next test fell inside the
closure, and the open sites got no picks.

**Cause.** The retest took its catch-up time from `plan_deadline`, which returned a deadline on the same Friday.
The search for the retest also ended after 14 days, so the closed site had no time for any pick.

**Fix.** The catch-up time counts from the start of the closure, and `_find_end_time` searches beyond it. The
deadline of a site that received its picks late uses the same search.

**Cost.** As for [STALL-3](stall-3-declared-closure.md), the test comes up to five working days after the closure.

**Test.** `test_batch_that_is_late_hours_before_a_closure_leaves_the_other_sites_supplied` in
`tests/selection/test_calendars.py`.
