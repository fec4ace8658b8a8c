# LOSS-14: a cancellation leaves a batch's labels almost no weight (partly open)

The manual recorded this limit: each of the n labels of a cancelled batch kept 1/(2n) of the training budget's
norm, and a later one nothing, even if one frame or none was cancelled.

A cancellation now first runs the barrier's test without its check for open frames, against the release's own
noisy wait. If that passes, only m abandoned frames are missing. Each label keeps 1/(3m + 1) of the norm, and a
label that is imported later for one of those frames half of that. A finished site loses nothing.
docs/privacy.md at commit d5d9c2a has the argument and its conditions. The wait is now
stored when it is drawn, which costs the first test of each release one store write.

Cost in privacy: a cancellation is now one more test that relies on the barrier's conditions. In 30 paired replays
that cancelled at the closest time, the sums stayed within 26% of their charges, and 3 tests exceeded theirs.

An independent tester then cancelled one forgotten frame before the deadline, and early on the next day. Both left
almost no weight, without a warning. The test now omits the deadline and the attendance, which hide a defect's site
and have no part in the bound for one unit. The preview and the reply state the remaining `label_weight`. More
cancellations now reach the comparison with the wait, and so rely on the barrier's conditions (LEAK-8).
A delayed cancellation could also delete the wait of a later release, whose test then had no noise. It now keeps it.

Still open: if frames are queued, or the wait is incomplete, the former bound applies. A label
that is imported later for such a pick is listed in a version without entering it. These attempts failed:

- **A bound from the queue's order.** It holds only if the number of answers before the cancellation is
  independent of one pick. A pick that takes an expert long displaces any number of later labels.
  Even a pick within one slot of 120 s displaces 60 answers of 2 s. The barrier's noise is 18 ± 3 for a sensitivity
  of 1, so at the same cost a noisy cutoff would have to omit about 1,080 labels. A site makes about 220 a day.
  A cutoff ahead of the experts loses no label, but needs them to go on working, which makes cancelling needless.
- **A weight that depends on the number of cancelled frames.** One pick can change that number, and with it the
  weight of every label. A noisy threshold on it needs the bound above.
- **Full weight beside an abandoned frame.** One more pick changes which frame is abandoned, so the sums differ in
  three labels, and one pick has the budget for one.

Tests: those on cancellation in `tests/site/test_label_budgets.py`.
`test_cancelling_queued_frames_leaves_the_labels_their_budget` is expected to fail.
