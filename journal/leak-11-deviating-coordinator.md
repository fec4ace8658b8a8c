# LEAK-11: what a deviating coordinator can still do

**Found by** reviews of the privacy argument. No fault run showed it. It stays open.

| Deviation | State |
|---|---|
| Starting a round before the prefetch, to provoke overruns | Narrowed. Holds now [assume cold caches](leak-5-import-reply-time.md). A rescan that exceeds them still shows. |
| Wasting budgets with steps that it aborts | No fix is possible for planned steps: a site that has sent its vector cannot know whether the sum was opened, so a refund would break the cap. A coordinator can therefore waste as much with planned steps as with unplanned ones, and refunding only those would gain nothing. |
| Timing a store write with further requests | Open. A record grows with the site's picks and new labels. Padding would need a public bound on imports, and hiding the instant would need every reader of the log to delay it. |
| Delaying one site's label step, so that its experts can replace answers for longer | Open, and not attempted. An expert's cutoff would have to move to the prepare phase, before it is known whether the round trains. |
| Choosing the weights at an upgrade from 0.1.0 or 0.2.0 | Open, and not attempted. A site's old log may be two entries behind the coordinator's. Clipping and the cap hold for any weights. |

**Why an unplanned step keeps its charges.** A site that rejects a step cannot know that nobody answered it. After an
upgrade or with a changed plugin, the others accept the same step. Cohort charges are public state, so a refund at the
rejecting site alone would split that state and stop all rounds. A refund at all sites needs a signed statement of each
that it sent no vector, which a deviating coordinator would not relay.

Such a protocol would also protect nothing. In process, each aborted round that reached the planned `SampleQuery` took
1% of the statistics budget, and 20 rounds took 20%. A coordinator can start rounds as often as it likes.

**Test.** `test_unplanned_step_that_is_aborted_before_any_vector_costs_no_budget` in
`tests/protocol/test_deviations.py` is an expected failure. The other rows have no test.
