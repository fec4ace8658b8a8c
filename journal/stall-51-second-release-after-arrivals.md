# STALL-51: a second release after the experts' arrival made a full team late (partly open)

**Found by** a tester of the operator's tools. All experts here are simulated.

**How it showed.** Under the default calendar, a batch opened at 08:00, and a higher budget added about 30 picks at
09:00. Every frame was answered, but all sites warned of absent experts, and the next test was 40 hours later.
Plain use did the same, when the first release left part of the budget, or a new budget day began in mid-shift.

**Cause.** Without declared shifts, the attendance check counts for each release only the experts who arrive after it.
The planner still added picks in a batch's first eight hours, when everybody may have arrived already.

**Fix.** A scheduled round skips such an addition, unless a whole working day follows it, or it is larger than
all of the batch's earlier picks. The rule reads only public values, and the attendance check is unchanged.

**Failed attempts.** Each relaxation of the check opened a leak in `benchmarks.barrier_model`. The unchanged check
differed in none of these weeks.

| An earlier arrival also counts | Setting | Weeks that differ | Why |
|---|---|---|---|
| Always | `default-calendar-night-20` | 3 of 60 | Only the holder's last experts had reached their daily limits. |
| If the expert claims after the release | The same | 6 of 60 | An expert at the limit does not claim again. |
| The same, with claims in eight half hours | `default-calendar-night-paced-20`, with idle pages reported as unattended, as the real page does | 9 of 30 | The length of an expert's presence follows the queue. |

**Cost.** A higher budget may apply only from the next batch, and what a first release leaves of the budget can stay
unused. These are 30 weeks of each setting, with idle pages reported as unattended. No week differed, before or after.

| `default-calendar-` | Late tests before | After | Mean picks a week before | After |
|---|---|---|---|---|
| `night-20` | 39 of 216 | 0 of 210 | 10,068 | 9,272 |
| `night-paced-20` | 30 of 210 | 0 of 210 | 9,642 | 9,272 |
| `20` | 0 of 210 | 0 of 210 | 9,494 | 9,272 |
| `night-20-sick` | 57 of 211 | 54 of 217 | 10,079 | 9,963 |
| `20-sick` | 60 of 150 | 60 of 150 | 10,647 | 10,563 |
| `9` | 30 of 210 | 30 of 210 | 9,534 | 9,534 |

**Still open.** A round on request, or an addition that more than doubles the batch, can still make a full team late.
Skipping those would refuse the operator's request, or leave the experts nearly without picks for a day. Additions
to a late batch are unchanged too.

**Tests.** `test_new_daily_budget_in_mid_shift_makes_no_full_team_late`,
`test_small_addition_needs_a_whole_day_of_undeclared_shifts` and the expected failure
`test_full_team_passes_after_a_second_release_in_mid_shift` in `tests/site/test_attendance.py`.
