# WRONG-67: units do not expire during a pause (open)

An independent tester of the core paused rounds for 45 days. Afterwards 243 frames of the first day went to experts,
although `unit_lifetime_days` was 30, and all 12,000 frames were still stored.

`apply_results` adds at most a day to the pool's age for each entry, so that wrong clocks cannot expire it.
Privacy charges are not affected.

Attempt: without that limit, this bug's test passes, but both cases of
`test_alliance_recovers_from_a_round_with_all_clocks_30_days_ahead` fail. The pools expire, and an expired unit can
never be uploaded again. That is worse than a late expiry. The first round after a pause and the first under wrong
clocks have the same log, so no rule that reads only the log can expire the pool in one and keep it in the other.

Not tried: a reversible exclusion of old cohorts, with the deletion after the new time has lasted some days, or an
operator's confirmation of the pause. Both need a protocol version, because stored logs must replay to the same state.

Test: `tests/protocol/test_pause_expiry.py`, expected to fail.
