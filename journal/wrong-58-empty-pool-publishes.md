# WRONG-58: an empty pool got a first version and a batch from noise

**Found by** the developers, in an intermittent failure of `test_round_requested_during_a_scheduled_one_admits_the_uploads`
(1 of 31 runs). A round before any admission published version 1 and opened a batch. After the first picks, uploads follow
the calendar, so the real ones waited for another day, or until Thursday.

**Cause.** The pool counted as present if the calibration's groups had 60 units in all. The calibration takes any of its
coarse counts above three standard deviations for units. That suits a threshold, which the next round corrects, but not a
decision that is repeated every round and never undone. The same total also stopped at each group's target, so a pool of
99 units passed mostly by luck.

**Fix.** A group's counts, averaged by their precision, must exceed five standard deviations. That alone cost pools of
120 to 150 units with low scores their first round, which two existing tests showed. So a calibration whose coarse counts
suggest a first pool is repeated at the new threshold, where it is precise.

| Units | Runs with a version within six rounds, before | After | In the first round, before | After |
|--:|--:|--:|--:|--:|
| 0 | 7 of 60 | 0 of 60 | 3 | 0 |
| 30 | 4 of 20 | 5 of 20 | 1 | 2 |
| 60 | 16 of 20 | 20 of 20 | 7 | 17 |
| 99 | 18 of 20 | 20 of 20 | 5 | 20 |
| 180 | 20 of 20 | 20 of 20 | 18 | 20 |

These are in-process runs of three sites with different noise seeds.

**Cost.** One flag in the learner's state, and up to three more calibrations in such a round.

**Test.** `tests/selection/test_first_picks.py`. Its three empty pools got a version without the fix.
