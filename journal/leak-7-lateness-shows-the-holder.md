# LEAK-7: a late batch can still show who holds a defect (partly open)

**Found by** the developers' location audit and `benchmarks.barrier_model`. All experts here are simulated.

| Case | Cause | Change | Weeks that differ |
|---|---|---|---|
| `sick` | The attendance check charged the barrier's wait at the measured slot. That slot follows the gaps between an expert's claims, and only the holder had enough picks for a second turn: 2,376 s against 148 s. | Each slot counts as one label. | 3 of 30 before, 0 of 30 after |
| Default calendar, in sittings, opening at noon | The batch holds parts of two shifts, in which some experts have no sitting. A full team's capacity is then random. | The site must also pass if only the experts who arrived during the batch count. A late batch then moves the deadlines to local midnight, or to noon if that fails too. | 2 of 12 before, 0 of 30 after |
| `margin` | A component with a few labels took its class's whole limit. Until it was confirmed, the random picks took the class at its rate in the pool as well: up to 138 picks for a limit of 59. | The random picks avoid the direction of every component that gets picks. | 3 of 10 replays as recorded before, 0 of 12 new ones after |

For `margin`, sampling the outliers' cluster at a lower rate was tried first, and left up to 130 picks.

**Cost.** A reduced team needs capacity for about 65 more labels before it passes. Under the default calendar, a
team at its capacity whose batches open during its shift had one late batch, of 2.5 days, in each of 30 first weeks.

## Still open

- **A team on call that reaches its daily total.** With a backlog, the experts whose turn comes later never open
  the page, so the site counted 6 experts in one world and 8 in the other. If every expert on duty opens the page,
  as the manual asks, `on-call-sick-6` and `on-call-sick-8` differ in 0 of 40 weeks each. Crediting a day for its
  answers instead was tried earlier, and lets one pick decide a test ([attendance](attendance.md)).
- **A team that stops early.** With an empty queue, the site sees the same requests as from a team that would have
  gone on. Only padding each queue with real frames could tell them apart.
- **A shared account, or a few experts who do far more than declared.** Their capacity is unknown for the same
  reason. Applying the check to them made every batch take over a week.

**Tests.** `test_week_is_the_same_with_and_without_a_defect` and
`test_team_that_stops_early_has_the_same_outcome_with_and_without_a_defect` in `tests/site/test_attendance.py`,
which include the expected failures, and `test_margin_strategy_leaves_the_holder_of_a_common_new_defect_punctual`.
