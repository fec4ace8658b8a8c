# Checks that had been eased

A review listed checks that were relaxed while the product changed. A developer who had written none of those
changes restored each, or checked its replacement.

## Reply holds in fault runs

`faults run` had no planned reply holds by default. It now has a deployment's `max_hold_factor` of 8. In CI,
the manual's example keeps the factor 1. The two runs of `tests/faults/test_runner.py` keep the factor 0 and their limits.

Since the fix of LEAK-5, a training round is held for about 26 s, and a backoff multiplies that. With `slow-site` on
an overloaded machine, a server reached the factor 4, a round had run for 104 s, and the wait for a version timed
out after 120 s. Fixed limits therefore report the documented backoff as a stall. **The limits of waits for rounds
are now multiplied by the largest factor that a server has logged.** They are unchanged until a backoff, with a
`max_hold_factor` of 0 or 1, and for all other waits. After a backoff they are generous, because a part of each hold
only doubles, and a restarted server returns to the factor 1. `tests/faults/test_timeouts.py` checks the rule.

A second developer found that less strict in two places. The 60 s for a round under a single fault is a promise,
so a later commit is again a violation, after which the run continues. The round of 104 s above is thus a case of
[STALL-17](stall-17-remaining-stalls.md). And with the factor 8, the example in CI had lost its fixed limits.

**CI still has no run with the factor 8 or the budget of 600.** The shortest run with both, `faults run --faults 1` with
one `--kind`, took 4.4 to 7.6 minutes on a shared machine of 32 cores (`kill-everything`), and 14.5 minutes on 8 overloaded
cores (`kill-store`), where the holds reached the factor 4. CI had 3 minutes to spare. None of these four runs found a violation,
and their fullest days had 508 to 528 assignments. Giving the existing runs the factor 8 would make their limits variable.
With the budget of 600 and the factor 0, one such run passed in 2.3 minutes on the 32 cores, nearly idle. It was not added,
because its fixed limits were not tried on 8 loaded cores.

## P5

Only 3 partitions in 357 faults had met a queued frame. The runner paused the site's experts and waited 30 s for
picks, but paused experts do not serve the barrier's wait, which delays the next batch. They now work until one of
them receives a frame, and the partition begins once three frames stay queued. In the first run, 6 of 6 partitions
met queued frames, and 88 frames were labeled in them. The report gives those three counts. An operator's import of
an unrelated frame no longer counts as a saved label.

## The checker

Each of the first four rows has a test in `tests/faults/test_checker.py` that fails with the former checker.

| It accepted | Now |
|---|---|
| A reduced budget throughout the run, at a site that had cancelled picks | Only for picks of a batch that was in force at that site during the command. |
| The same at a restored site | Only for a unit that was assigned before a restore and first trained after it. |
| Any correction with a zero vector | Only one with under 1% of the training budget left, for which the API promises no training. |
| Overlapping saves in either order | The operator's label must prevail. The order of the replies, which an earlier checker used, does not show the order of the writes. |
| One barrier charge for each release, instead of each batch | Kept, because each release starts a new count with new noise. A new test removes one pick on the real queue: the counts of two releases changed by at most 0.25 slots, and a pick pays for 1. Another shows that the checker reports a second wait in one release. A long answer whose queue lasts into the next release is not covered, as the manual says. |

## Workloads and tests

| Change | Verdict |
|---|---|
| The fault runs' daily budget fell from 600 to 240. | Weaker: the fullest days of three runs had 179 to 217 assignments, so the budget check would miss an excess of 10% to 34%. The default of 120 experts has 600 again. Runs with up to 48 experts, as in CI, keep 240. |
| `test_picks.py` required only the last four batches to be full. | The learner shrinks early batches on purpose, to raise the class limit. A new test requires all eight to be full where that gains nothing, and sizes may never fall. |
| The calendar test fell from 90% to 85% of the budget. | The product changed: the forecast is 85.2% with the [margin of daily batches](attendance.md), and 90.1% without it. A new test keeps 90% for the latter. |
| The attribution classifier and its test were deleted. | Kept. It needed only a lower bound below 50% in 24 trials. The paired replay bounds the divergence of the opened sums by 0.0001 for any classifier, and has a positive control. `test_coordinator_view.py` covers the masks and the sizes of replies. |
| Quality was compared after two days instead of one. | The first day is checked again, but less strictly: 1.5 times the precision of random picks, instead of 0.1 more. Over six seeds, the gain was 0.02 to 0.17 and the ratio at least 1.8, so the former margin held for only four. That scenario trains only once on the first day. A new test requires the former 0.1 with experts on call, who get 7 versions on that day: over six seeds, the gain was 0.33 to 0.41. |
| `test_outbound.py` allowed holds of 2.5 to 21 s. | Each request has 1.5 s again, plus only its own part of the holds of LEAK-5. |
| `test_checker.py` needed 12 generations to exceed a budget. | Two again, each of which spends 51%. |
| A migrated spend may fall by 1e-12. | Kept. That is a rounding error of the conversion to epsilon. |
| The benchmark's test runs 26 rounds instead of 18. | Kept. The same assertions cover more rounds. |
| `lost-replies` counts retries with other bytes. | Kept. The count only ends the fault. P3 still compares the bytes, and the clean run must still contain an identical retry. |

## Four fixes without a test

All are from the review of the restore for release 0.3.0. Each test failed with a fault put into its fix.

| Fix | Test |
|---|---|
| A detected rollback revokes tokens even if uploads are already suspended. | `test_rollback_with_suspended_uploads_keeps_only_the_last_restores_token` |
| A restore deletes an earlier restore's fallback accounts. | Its second case |
| `client.json` is written after the store. | `test_false_claim_of_intact_workers_revives_no_token` |
| Fingerprints are counted for segments of release 0.2.0 too, and without expired groups. | `test_fingerprint_count_holds_after_expiry_and_for_old_entries` |

## Later repairs

No test checked `has_more_suspects` after the defect search's timeout. `test_suspect_count_is_a_lower_bound_after_a_timeout`
fails if the endpoint ignores an inexact search, or if a full scan without answers counts as exact.

`test_deployment_guide` failed once under heavy load. Its first command ran directly after `serve`, and a command retries a
refused connection for only 30 s. The test now waits for the coordinator's first reply, and fails at once on any other error.
In a later run, the import guard refused the test's 20 true labels as swapped classes. The test's simulated experts label every
frame "normal", so its model's ranking of defects is noise. That import now has `--confirm`. The guard was not changed.

## Checks that were eased with slots

| Change | Verdict |
|---|---|
| The endurance test's floor fell from 1,700 to 1,200 labels. | Kept. The plan is 1,368 picks and the test's day had 1,351, so the floor is 88% of what blanks allow. |
| The round benchmark needed picks in only 20 of 26 rounds. | All 26 again. |
| The checker's test of a second wait became one of a unit that is drawn twice. | Kept. The barrier has no noise, and a draw is the only charge to that budget. |
| Its test that a cancellation exempts only its own batch was deleted. | A cancellation now exempts nothing, and a new test requires that of every trained label. |
