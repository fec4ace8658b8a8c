# Migrating to slots

## Problem

Slots changed the entry, the batch, the day's budget, the ledger's purposes and the queue's keys. Stores of three
formats had to open, also in the middle of a batch, whose picks had paid for a noisy barrier that no longer exists.

## Replay

| Option | Result |
|---|---|
| A copy of the old rules | About 700 lines of state, batches, ledger and one-sided noise. Rejected on paper. |
| **The current rules, with a confirmation in place of each reservation** | Chosen. 200 lines hold the releases, the day's bound and the reserved picks. A test compares the result with the state that the old release computed, at 40 stops. |

A count's charge needs the deleted noise module, so a site with any pick reports the whole 4% for counts. Format 1 is converted to
the types of format 3, and format 2 differs from format 3 in one rule.

## The open batch

| Option | Result |
|---|---|
| No padding | The round in which the batch closes shows the length of the longest queue exactly. |
| Cancel the batch | Its labels would keep 1/(2n) of their norm. |
| Keep the old noise | It is free, but needs the old idle intervals, allowances and attendance: 600 lines. |
| New noise, paid from the unused tail budget | A pick may have none left, and its row can have expired. |
| **New noise, paid with 4.2% of the label's weight** | Chosen. It is the same for every pick, and costs each site about 29 blank turns once. |

The first version also filled each queue up to the planned load of a defect's only holder, to hide that site. The unit tests passed.
On a real cluster with the default budget, it left each of three sites with 700 to 800 slots for fewer than 100 queued frames, which
exceeded the day's allowance. Now the batch keeps its old deadline, which served that purpose before, at the cost of one field in `Batch`.

The blanks come last. In a random order, the frames that are still open when the batch closes would depend on picks that were
answered before the upgrade. The weights are in the ledger and not in the assignments, because rewriting a label changes its
revision, which decides whether it precedes a round's cutoff.

## A larger training budget

The training budget later rose from 57% to 66%. The fixture tests, which add up each unit's charges under both releases, then failed:
an old pick with 22% in tails could reach 109%. So the labels of old picks have a weight of at most √(57/66).

## Delta

An old refused pick may have used 0.063δ, and a draw takes 0.2δ. Lowering the slots' share would widen every margin for good.
Instead, old tail charges rise by 4.6%, so that the unspent ρ covers the smaller δ of the conversion. Units between 10.5% and 11%
lose their eligibility.

## The day's budget

The first version counted the old slots against the site's allowance and also subtracted their public bound from the day's budget.
With a budget of 700 at four sites, the next batch then waited until the following day. Now the site's counter starts below zero
if the public bound already covers every old frame.

## Ledger replicas

A worker would have failed to decode the purposes `budget` and `barrier`, and would have answered that it has no replica. A restore
between the upgrade and the next round would then have retired the pool. So workers convert their files when they start.

## What remains

- A unit whose refused counts took its tails above 22%, and which had expired before the upgrade, is unknown to the ledger. An import of it
  could exceed the cap by up to 4%. So an upgraded site now gives every imported expired unit the old weight of 0.93.
- Picks of a commit that a site had not applied are dropped, as before.
- The public batch states each site's allowance as its slot count, so the forecast of the first batch's end is late.
