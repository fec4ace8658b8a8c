# LOSS-16: Frames can repeat after an undetected rollback

Found by a review of the documented exceptions. A rollback that no watermark survives, or an incomplete
`resume-uploads`, can send a frame to a second expert. A rebuild can lose a commit, one store member
once served old data after a rollback, and midnight and upgrades drop reserved picks.

**Watermarks: fixed.** They were written without `fsync`, so a power loss could undo 30 s of them. They are now
synced before they are acknowledged. The median of 300 writes rose from 0.13 to 0.19 ms to 0.7 to 2.4 ms, in three
alternating runs on a loaded machine, and a claim waits for one such write. The test is
`tests/worker/test_corrupt_files.py::test_watermark_is_synced_before_it_is_acknowledged`.

**A rollback of every disk: no fix is possible.** Unless a round has run since, the site is in a state that it
also has after a power loss, when it must go on labeling without contact to anyone.

**Midnight in a round on request: fixed.** The opened count bounds the old day, so it cannot release picks on the new
one. The round now repeats the reservation against the new day's budget, and then commits. Sites accept a second
reservation only after a change of day, and still accept the commit of an earlier release. It costs one more step, and
the picks pay for the void count from their tail budgets. The tests are in `tests/protocol/test_repeated_reservation.py`.
With the repetition forced into `faults simulate`, 52 schedules of `restores` and `combined` had 82 repetitions and no
violation.

**A regression of that fix: partly fixed.** An independent tester kept a round waiting from Friday to Monday. Its picks joined
a batch whose deadline had passed, and no model was published for three days. After a wait of 45 days, 26 expired frames
went to experts. The repetition reused the round's deadline and cohorts after any delay. It now happens only within two
hours of the round's opening. The cost is that a longer wait returns the picks to the pool, and the operator must
request another round. The test is `test_stale_reservation_is_not_repeated`.
Rerun on real processes, the weekend case publishes daily. The 45-day case still queued 41 expired frames.
A round that waits at the barrier also kept its old cohorts, so one that opened over a day ago now picks nothing
(`test_round_that_waited_beyond_the_lifetime_picks_no_expired_unit`). The tester's script was lost, and this was not rerun
on real processes. Picks that every site counted before the wait are released, and like all queued frames do not expire.

**Midnight in a scheduled round: not a bug.** Its picks were never queued, and return to the pool.
The new day's first round is due at once, and it plans
for the working time that is left. A repetition would instead spend the new day's budget on a plan for the old one.
The picks pay for their count, like any refused pick. In four in-process
runs, none of one site's 54 reserved units was excluded afterwards, and 19 were picked within 12 rounds
(`test_picks_that_were_reserved_before_midnight_stay_candidates`). That round's share of the old day's budget stays
unused. Three ways to release them were rejected without being built:

- Counting them against the old day puts more than `daily_label_budget` frames into the queues on the new one.
- Counting them against the new day needs a bound on them alone. The opened count includes the old day's other
  picks, so after a full day it would leave the new day no budget.
- Counting them again is what the next round does.

**Upgrades: open.** Only a migration from 0.1.0 or 0.2.0 during a round's last step drops picks, and only that round's.
An old server may have queued some before it stopped, so the ledger must treat all as assigned. No fix was built.
A site could queue them when it installs the coordinator's migrated state. But that state is unsigned and has no replies,
so the site could not check that the count was within the budget, and a deviating coordinator could exceed it.
`tests/migration/test_undelivered_commit.py` is expected to fail.

**A rebuild: open.** It loses a commit only if no site has stored it. No site has then served its version or its
picks: sites answer 503 for `latest` while a training round's last step is pending. The round resumes from the stored
replies, so only the coordinator's report goes back to "running". It ends otherwise if it is aborted or midnight
has passed. The checkpoints are the same with and without the lost commit, so the rebuild cannot tell. The coordinator
would have to hide each commit until a site has stored it, which was not built. There is no test.
