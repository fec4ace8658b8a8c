# Independent review of the privacy argument

Release 0.3.0 changed the barrier, cancellations, the verification of sums, reply holds, restores and
the learner together. A model that wrote none of this code compared `docs/privacy.md` with the source,
step by step, and then read the fixes. This is not an external review, and it proves nothing.

The first pass read commit 9a81f41, and the last one f345919. Reproductions ran the real queue, barrier
count and ledger on an in-memory store, each twice: with and without one pick. They ran no whole round,
cluster or browser, and measured no reply time. B is the training budget.

## Findings

| Case | Measured with and without one pick | Outcome |
|---|---|---|
| An unattended page takes no frame, but claims once the queue is empty. So all such pages start counting idle time when the one working expert finishes. | The count moved by 2, 5 and 13 slots with 1, 4 and 12 pages, where 1 is paid for. The page's logic was copied into Python. | A page that lets a frame wait stops claiming. The fix was read, not run. It is in the page, so other clients must do the same. |
| An operator cancels picks and imports their labels. Each import had 3B/4, because a pick was assumed to move only one other. | A pick of 90 s among picks of 30 s moved three such labels. | Imports share the batch's budget. The total norm is now √B/2 in both runs. |
| A failed import left its picks cancelled, and the answered labels kept their budgets. | Three labels of budget B moved. | It counts as a cancellation. The total norm is now √B/2 in both runs. |
| An expert on call pauses between frames. The slot covered two thirds of the median gap, and the allowance counted no pause. | 1.47 slots at 44 s and 88 s a frame, with all stated conditions true | Pauses of up to four slots count. Now 1.00. |
| A test read the open frames when its request arrived, not at its public time. | The same test saw one open frame on time, and none 100 s later. | Later answers count as open. Now one in both. |
| The charge for a restore's lost tail step expired with the pool, while a pick could still inherit its tail budget. | Read only | The pick's row keeps the charge. |
| Each erasure replaced the participant's `RecordBuilder`, and the prefetcher kept filling the old one. Every later round had cold caches. | Read only | It now fills the current one. |
| The page described replies of 5 s, and sums that every site verifies whole. | Read only | Open at f345919. |

The first fix for failed imports recorded a cancellation only if a pick was still unanswered. One more
pick could decide that, and so move every label of the round. The record is now unconditional.

The first three findings each combine two features that are correct alone. The sensitivity test missed
the first one because all of its experts take a frame whenever there is one.

## What agreed with the argument

- **The learner.** Label, calibration, cluster and cell vectors and pick probabilities use only the unit's
  own row, its remaining budget and public state. The score cache is keyed by all of its inputs.
- **Grouped queries.** Each runs after the charges of the previous one. A group has at most one label
  query, which is refused while the batch is open.
- **Partial verification.** One more member than may collude checks each value. Its refusal keeps the
  next sum masked, and an aborted step is charged at every site.
- **Receipts** cover only the log's length and the clock, which the reply shows anyway.
- **Prefetching** charges, stores and sends nothing.
- **Failure isolation** leaves out only the failing rows, and the status does not change.
- **The prepare phase** cuts off imports and corrections by store revision.
- **Ledger replicas** stay at the site, and a restore charges the public bound of what follows them.
- **The site model** is used only by the API and the commands that serve it. No round reads it.
- **Messages.** Every field of `SiteMessage` has a row in the page.

## What remains

These follow from reading, and none was reproduced.

- A site runs the step after a sum that is false outside its own part. A deviating coordinator can so
  choose a stratum's tail, and see from a doubled reply time whether that site has many units in it. It
  can also empty the caches by an abort. No sum is opened, but the time is that of one site.
- An import that answers an open frame between the prepare phase and the test lets the batch close
  without that label. Which frame is open depends on the other picks.
- A label that is imported for a cancelled pick after the batch's first sum has no budget. It is listed
  in the next version, but teaches nothing.
- The barrier's three conditions are assumptions about experts, which no site can check. A break of more
  than four slots after a pick is in neither the idle time nor the allowance.

## Replaced tests

All changed and deleted tests since 0.2.0 were read. Most follow a redesign and are as strict, or stricter.
These are weaker than their redesign requires:

| Test | Change |
|---|---|
| All learner tests | `LearnerRun` does not assert that vectors fit their budgets before clipping, as `CentralRun` did. |
| Batch sizes in `test_picks.py` | The limit of 50,000 applies to the learner's estimate, not to the fetched units. The pool has more defects, and only the last 4 of 22 batches must be full. |
| A new label's first version | It had to spend half of its budget, and now any positive amount. |
| Restoring an old backup | A label that was unpublished may have any version, and a cancelled claim counts as open. |
| Cadence without an hourly speed | One model a day suffices instead of three, with 90% of the budget instead of 70%. |
| Endurance audit | Each site has 2,000 initial frames and 18 arrivals a round, instead of 5,000 and 30. |
| Fault workload | One expert of each site held every frame across versions. Now they leave 0.5% of their frames open, and no test asserts that it happens. |
| Scheduled pages | The test queues a frame itself, so it does not show that a round's picks reach the page. |
| Sign-in without a quorum | The page is opened only after the cache of accounts has expired. |
