# LEAK-8: one pick can show in a test by more than it paid (open)

**Found by** the developers' removal audit, which also tries tests at times when none was due.

**How it shows.** In 53 of 528 replays, the worst such time exceeded the pick's charge. No real test did.

**Cause.** The barrier counts idle time, and assumes that an idle expert would have taken one more pick at once.
An expert who goes on a break and leaves the page open breaks that assumption: without the last pick the page
serves the whole wait, and with it the wait has not begun. In 36 new replays of `bursts`, the one excess was
smaller: a pick moved the count by 1.6 slots instead of 1, at an equal slot length.

**Why it stays.** Without the pick, the site receives the same requests from a page whose expert has left as from
one whose expert is watching. No function of these requests can bound the difference. The site would have to count
only requests that an expert confirms, some 25 clicks on an empty page after each release, and a batch would
never close without them. More noise does not help, since a break has no maximum length.

Two other changes fail as well, and neither was built:

- **Ignoring unattended pages.** A page is unattended after 5 idle minutes, and a lone expert's wait takes about
  28 slots of 2 minutes. This is the rule above, with a click every 5 minutes.
- **Closing the batch with a last pick still queued.** The pick that is left depends on the others, so the labels would
  keep a quarter of their norm. That would have to hold in every batch, since a weight that depends on the queue shows
  it. The same jump would then lie between one queued pick and two.

A restore in the middle of a batch has a similar cause: which labels the backup holds depends on the queue's order.

**Test.** `test_expert_takes_a_break_before_the_last_pick` in `tests/site/test_barrier_sensitivity.py` is an
expected failure. That file no longer replaces the attendance check: its site is fully staffed.
