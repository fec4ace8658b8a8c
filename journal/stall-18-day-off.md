# STALL-18: a day off delays the model by days (the warning is fixed, the delay is open)

**Found by** a tester of the pages, in a browser.

**How it showed.** One site missed a day, and emptied its queue the next morning. The model came three days later
than promised. The site's warning cleared and returned, and asked the experts to finish an empty queue.

**Cause.** The status ran the attendance check for the current time, and the barrier runs it for the test's time.
The delay is that check at work: at its declared capacity, the team needs days for the missed picks and for
those that keep joining the late batch. That is also why half a team's absence costs a week (STALL-10).

**Fix.** The status predicts the next test, and a separate warning says that the site waits for attendance,
and why. `protocol.is_understaffed` in the site's status has the same meaning.

**Why the delay stays.** In `sittings-day-off`, a team with its declared limit has 57 frames left after its first day
back, or 119 with a defect. With a slightly smaller plan only the holder is left with any, so the site must fail
that test either way. These designs were rejected, by analysis:

| Design | Why not |
|---|---|
| Do not count the missed day | The holder alone is then late whenever the two days' usual picks just fit one day. |
| Pass once the team has labeled more normal frames than it declared | A team with a somewhat higher limit then passes only without the defect. |
| Add no picks to a late batch | The other sites lose their frames, which the manual promises for five days. |

A site whose declared capacity is well above its share catches up at once. A declared closure is planned for.

**Tests.** `test_warning_after_a_day_off_predicts_the_next_test` in `tests/site/test_attendance.py`, and the
expected failure `test_team_that_empties_its_queue_after_a_day_off_passes_the_next_test`.
