# WRONG-67: units did not expire during a pause

An independent tester of the core paused rounds for 45 days. Afterwards 243 frames of the first day went to experts,
although `unit_lifetime_days` was 30. With the fix, none does.

**Cause.** `apply_results` adds at most a day to the pool's age for each entry, so that wrong clocks cannot expire it.

**Failed attempt.** Without that limit, one round under clocks that are 30 days ahead deletes the pools, and an expired
unit can never be uploaded again. The first round after a pause has the same log, so no rule can tell the two apart.

**Fix.** Exclusion and deletion are now separate. Each site's ledger records the clock's offset from the age at each
admission, and no query reads a cohort that had outlived its lifetime, by the clock, at the last admission. The cohort
returns if the clocks are corrected. The public state is unchanged, so stored logs replay to the same digests.

The round under wrong clocks then found empty pools, and its reservation counted only noise against the true day's
budget: 503 of 900 in `test_alliance_recovers_from_a_round_with_all_clocks_30_days_ahead`, which left no room for picks.
A round that finds the pools empty after such a jump now reserves nothing.

**A regression of that fix.** That rule covered only the first round after the jump. An independent tester ran 12 rounds
45 days ahead, and the true day then got 22 frames instead of 417. The rule now covers every round of the day after the
gap, which the planner reads from `Budget.day_bounds`. The cost is that pools with fewer than about 60 units in all get
no picks on that day. Later days are not covered, because after a real pause that would keep withholding such units.
The test is `test_rounds_with_clocks_ahead_spend_no_budget_on_an_excluded_pool`.
That was incomplete: the tester's case, rerun once on real processes, still gave only 50 frames.

**The second cause.** The rounds under wrong clocks opened a batch without picks. The correction shifted it with the
hours that it had used, so the true day got picks only for the rest of that batch. The first scheduled round after a
correction of over a day now ends such a batch, and the next round opens a whole one. The tester's script was lost. A new
one (real processes, a budget of 500, 12 rounds 45 days ahead, six rounds after the correction, one run each) gave 128
frames before the fix, 419 with it, and 377 with correct clocks. The cost is one round without picks. The test is
`test_corrected_day_gets_a_full_batch_after_scheduled_rounds_with_clocks_ahead`. Calibration noise on the empty pool was
suspected, but caused no reservation in 72 in-process rounds.

**Clocks that stay ahead past midnight.** The rule for empty pools now holds until a calibration finds units at five
standard deviations, for at most one lifetime after the gap. Pools of a few dozen units get no picks for that long. The
round's `note`, which `status` prints, names the gap.

**Cost and limits.**

- Deletion still follows the age. Excluded frames stay on disk, and in `defects list`, until rounds have run for the
  rest of their lifetime.
- Open: the lifetime starts at the admission, so uploads that no round admitted before a pause do not age during it.
  The same tester saw 196 of 400 claimed frames that were 45 days old. The ledger has no upload times, and no fix was
  built. `test_units_that_were_uploaded_during_a_pause_expire` is expected to fail.
- Rounds that are days apart now use up the lifetime by the calendar.
- If the first rounds run under clocks that are a lifetime behind, the correction excludes their units.
- A ledger of an earlier release has no offsets, so a pause that began before the upgrade may still count as one day.

**Tests.** `tests/protocol/test_pause_expiry.py`
