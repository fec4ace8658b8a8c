# STALL-16: hosts with different time zone databases planned different deadlines

**Found by** a review, and shown in process only.

**Cause.** Every site repeats the plan, and refuses a different one. `zoneinfo` prefers the host's database.

**Fix.** Zones come from the `tzdata` package, whose version the lock file fixes. Only names that it lacks,
such as `localtime` in an old federation file, still come from the host.

**Cost.** A country's new rules need a new release. Until then, declare the shifts at the hours of the old rules.

**Also found.** Every period lasted its nominal hours, also on the day when daylight saving time starts. The plan
then counted an hour that nobody works. Periods now end by the local clock.

When daylight saving time ends, a night shift keeps its declared hours. Three shifts of 8 hours then leave one hour
without picks or models, as a tester saw. That is intended: a plan for an hour that nobody declared can make a batch late.

**Tests.** `test_plan_ignores_the_time_zone_database_of_the_host` and
`test_start_of_daylight_saving_time_shortens_the_night` in `tests/selection/test_calendars.py`.
