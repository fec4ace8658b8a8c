# STALL-40: a few picks at a slow pace delay the model by days (open)

An independent tester of the core let a simulated expert at a small site answer three picks 45 minutes apart. One
page then polled for 8 hours a day. The next model came eight days late.

`_measure_slot` scales the slot to the median time between claims, from as little as one sample and without a bound.
The wait is about 28 slots. More open pages shorten it in proportion. By reading, a break or a clock error between
the claims has the same effect if it decides the median.

Attempt: an upper bound on the slot. The privacy guarantee needs one pick to change the count by at most 1 slot.
With one page, and picks 45 minutes apart:

| Bound | Picks | Change by one pick, in slots | Mean wait, in hours |
|---|---|---|---|
| None | 3 | 0.85 | 24.6 |
| 16 minutes | 3 | 1.0 | 6.0 |
| 16 minutes | 6 | 2.8 | 7.6 |
| 8 minutes | 3 | 5.6 | 3.8 |
| 2 minutes | 3 | 22.5 | 1.0 |

A bound holds only while the allowance covers all answers. Beyond that, a test shows more of a pick than it has
paid for, so the bound was rejected. A minimum number of samples gives the last row. A slot that follows the number
of answers would let one pick change the slot.

Tests in `tests/site/test_barrier_sensitivity.py`: `test_few_picks_at_a_slow_pace_keep_the_bound`, and
`test_one_page_serves_the_wait_within_a_shift_after_few_picks_at_a_slow_pace`, expected to fail.
