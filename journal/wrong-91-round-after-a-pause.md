# WRONG-91: a scheduled round could start after `rounds pause` had returned

- **Found by** one failure of `test_both_schedulers_start_one_round_for_each_period_unless_paused` under load (Q4).
- **Cause.** The scheduler read the pause flag several store requests before the commit that starts a round.
- **Fix.** That commit requires the pause key to be absent. A requested round, also with `scheduled`, ignores it as before.
- **Cost.** One more comparison in that commit.
- **Test.** `test_pause_after_the_schedulers_read_stops_the_due_round` failed without the fix.
