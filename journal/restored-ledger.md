# What a restored site may still spend

## Problem

The first release inferred "saved before the restore" from store revisions. The restore rewrote the store
in batches, so the newest labels shared a revision with the marker, counted as new, and were trained on
again with a fresh budget: 7 of 7 labels in a small in-process run. Its report omitted the lost charges.
And a label in a lost, abandoned sum entered no model, which a test even asserted.

The restore record now lists the unpublished labels itself, while the backup's revisions are intact.

## Charging for lost training sums

| Option | Result |
|---|---|
| Retire every label that a lost sum may have read | Safe, and breaks P1. |
| Charge each the sum of the lost queries' `rho` | The same in practice. The learner spends a share of what a label has left, so it set `rho` to the whole budget. All 12 combinations of backup and loss within a training round left the labels in no model. |
| A tight `rho` for the count query, and a share for gradients | The bound cannot know their order, so it subtracts the count query's 55% after the shares. A loss at the last step still left nothing. |
| Reserve part of every label's budget for a restore | Not built. It costs every model for a rare event. |
| Recompute the lost charges from the lost entries | Not built. Logs are compacted, and corrections after the backup are unknown. |
| **Every label query has a public `max_share`, which the mechanism enforces** | Chosen. The bound is a product, so it never reaches zero. |

The public state adds up s/√(1 − s), which is at least −ln(1 − s). A logarithm could differ in its last bit
between machines, and members sign the state's digest.

## Knowing what was lost

A coordinator could show a restored site an old state, and then replay the later steps: the same masks
with new noise.

| Option | Result |
|---|---|
| Another member's signature on the state | An old signature can be replayed. |
| A signature with a time after the restore | Rests on clocks that may differ by 5 minutes. |
| **A signature over a random `restore_id`** | Chosen, but not enough. An honest member may lack the one opening that the restored site had answered. So that site also refuses any opening whose prepare phase lacks its id. |

If all members are restored at once, nobody can sign. Waiting would be permanent, so they continue with
every uncertain budget treated as spent. Such a site must not sign for the next one, or the coordinator's
word would become an attestation.

## Smaller decisions

- **The daily budget.** A restored site used to count the alliance's whole upper bound as its own, which
  stopped picks for the rest of the day. The next opening now starts a budget period. With two sites
  restored at a bound above 600 of 1,000, picks continue within the budget.
- **The report.** Between a restore and the rejoining, only the cap is a true bound. Lowering it when no
  step turns out to be lost would make the reported spend fall, so it stays.
- **The barrier.** A second wait for the same batch would charge its picks twice. After the first test,
  the restored site waits for nothing, because its picks are cancelled and the batch gets no more.
- **Rebuilds.** Sites do not keep the replies of long sums, so a member that lacks the last step cannot
  verify it. The rebuild aborts that round, and only that: if all hold the step, a commit may have
  followed it.
