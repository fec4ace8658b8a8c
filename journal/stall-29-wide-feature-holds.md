# STALL-29: doubled holds with wide features made on-call batches late

**Found by** a tester of scheduled rounds.

**How it showed.** With 768 features and one site's holds doubled, a training round took 152 s. Every team
finished at once, but the next round published nothing.

**Cause.** The holds for unplanned work grow up to threefold with the feature count, but every plan assumed that
picks arrive 30 s after the round's start. A site that receives them about 90 s later than planned reports itself
unfinished, since only a defect's holder might otherwise be late.

**Fix.** `get_release_delay` grows with the same public factor, from 30 s at 192 features to 114 s at 576. A batch
of 30 minutes then tolerates picks after 198 s instead of 118 s.

**Rejected.** A shorter hold would reopen [LEAK-5](leak-5-import-reply-time.md) on a slow host.

**Cost.** With 576 features or more, a batch of 30 minutes is planned with 5% less working time. The round itself is
as long as before, and a larger backoff or several label steps can still exceed the tolerance (STALL-17).

**Test.** `test_doubled_holds_of_wide_features_do_not_delay_the_deadline` in `tests/selection/test_calendars.py`.
