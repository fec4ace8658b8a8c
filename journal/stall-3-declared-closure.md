# STALL-3: one site's declared closure left every site without frames

**Found by** a tester of privacy and scheduled operation.

**How it showed.** One of three sites declared three weeks of `closed_dates`. The others got no frames, and a
version without new labels appeared every day. An undeclared absence left them supplied.

**Cause.** A batch must fit every site's working time before its deadline. The planner looked 14 days ahead for
one working day of every site. If it found one, the whole closure got one day's picks, and otherwise none.

**Fix.** The search extends beyond the closure, for up to 224 days. If a site misses more than two working days, the
deadline gives it up to five working days to catch up, and the others get picks in the meantime. From the second
day on, only `max_exclusive_share` of them is reserved for one class, since no new model could use more.
The first fix missed a batch that is already late when the closure begins. Its next test now leaves the same time.
If the site is suspended or the closure is withdrawn, the test moves forward again.

**Rejected.** Picking nothing at the closed site would show its defects, which vanish from those versions. Planning
as if the site were open supplies only five days, and makes a batch late on purpose.

**Cost.** The model after a closure comes up to four working days later. The closed site's capacity still bounds
the picks. For nine sites on call and one closed week, the forecast for two weeks is 54% of the budget if the
team of 8 closes, which has no time to spare, and 90% or 91% if a team of 13 or 20 does.

**Tests.** `test_declared_closure_leaves_the_other_sites_supplied` and
`test_closed_site_with_spare_capacity_costs_no_picks` in `tests/selection/test_calendars.py`.
