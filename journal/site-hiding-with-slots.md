# Which site holds a defect, with slots

## Problem

With fillers and pools of 10:1, the location audit gave ρ = 0.56 ± 0.14 after 5 days, where the goal is 0.02. The first guess was
that the learner exceeds its class limit. Printing ρ for each query showed that this was only one of three causes, and in the
audit's own setting not a cause at all: over 12 days, the label sums had 0.02 of ρ = 1.9, and the histograms and calibrations the rest.

## Cause 1: picks kept fillers in the pool

The search for fillers stopped once picks and fillers filled the slots. So 20 picks of a defect left 20 more ordinary units in the holder's
pool, in every batch. A small site's fillers are of another kind than a large site's, because it uses up the novel ones.

| Option | Result |
|---|---|
| Fillers stay in the pool's sums | Rejected by argument. A later pick of such a unit is lost, and more often at a small site. |
| The search counts the picks up to a public floor | Discards about 25 fewer units, but leaks as before at a small site that has not declared its volume. |
| The search counts the ordinary picks, with their own noise | The cutoff's margin grows by √2, or 5 slots. |
| **The search ignores the picks** | ρ fell from 1.9 and 1.5 to 0.014 and 0.010 (two seeds, 12 days). A draw discards one more ordinary unit for each pick: about 80 instead of 30. |

The rest came from the weights: a pick displaced a filler of weight 2/1024 at one site and 32/1024 at the other. All fillers now have 4/1024,
which also deleted the weights by volume. The price of the discards falls on small pools: 1,500 units at each of three sites last for four batches.

## Cause 2: a small site ran out of fillers in a large pool

This showed only once the audit's pools exceeded the 40,000 units that the tails list. A site with 1.2% of the volume had about 120 ordinary
candidates for two draws of 105. It then took outliers as fillers, defects among them, and in one draw all 8 of its defect picks lost their weight.
That would have happened at any larger size.

| Option | Result |
|---|---|
| A second listing for fillers, at a rate for each site or stage | Not built. It adds pool reads to the draw, whose hold is short. |
| **The largest band lists enough for the smallest declared site** | 54,000 more units at 10:1, and none at equal volumes. In three of four seeds, ρ after 5 days fell from between 0.3 and 7.9 to below 0.02. The fourth met cause 3. |

The listing is capped at three times the usual one, which suffices for a site with 0.5% of the volume. A site that is far smaller than it has declared still runs out.

## Cause 3: a component becomes pure

A candidate gets up to 250 picks while few of them are defects. Once it has 5 to 15 labels, its next direction can be good enough that nearly all are.
In 12 runs of 20 batches with a limit of 25, the largest expected count of one class was 28 to 83, and it exceeded 50 in four runs.
In the audit, a small site kept 72 of 95 such picks and a large one all, for ρ = 16.

These options change the learner. AP is the mean of four seeds, at 465 picks a batch.

| Option | `clusters` | `heating` | `manifold` | Largest class count |
|---|--:|--:|--:|--:|
| Unchanged | 0.83 | 0.84 | 0.68 | 83 |
| Every component with under 40 labels is assumed to be 60% pure | 0.73 | 0.83 | 0.68 | 83 |
| Those with a confidence above 0.3 are assumed to be 50% pure, and an interpolated threshold is measured again | 0.69 | 0.84 | 0.69 | 83 |

Neither holds the limit, because the worst case is the second batch, in which every candidate still ranks by novelty. Both lose classes in `clusters`,
where one class is 0.2 of a seed: the large batches of impure candidates are how classes get found. A rise of the group's threshold does not announce
the jump either. It ranged from −8 to 44 in the batches that exceeded the limit.

**So the sites cut alike instead.** Each group of picks has one limit at all sites, with its own noise. A pure group has the same units whichever site
holds the class, so both keep the same ones. That takes 15% of a pick's noise budget, and one slot of the margin. The learner is unchanged, and a class that several sites share is not cut.

What remains: if the group is only partly pure, a large site also holds more of its other units, and so keeps about 3 fewer labels of the class.
With a limit of 1.6 times the class limit, the audit showed that as ρ = 6 and 0.9 in two of seven seeds. It ignores that the limit's own noise of 5 units hides such a
difference, so by argument the true ρ of such a batch is about 3²/(2 × 5²) = 0.2. Ranking a group by score did not help, since the other units score as high.
The limit is now twice the class limit, which is all that the smallest site's slots hold, so it binds less often. Eight seeds then gave
ρ = 0.007, 0, 0.25, 0.11, 0.94, 0.02, 0 and 0 after 5 days. The floor of slots for twice the limit therefore stays.

## Slow defects

The barrier read the time of the last claim, which every slow frame delayed. `benchmarks/slow_defects.py` has an observer who knows all attendance.
The signal below is the sum over 30 days of the squared difference between the worlds' probabilities of the observed closing round (12 trials, sittings).

| Option | Signal | Batches in 30 days whose closing round depends on the frames |
|---|--:|--:|
| The last claim | 0.24 ± 0.08 | 0.63 |
| **A schedule of turns, with a slack of 10 turns** | 0.005 ± 0.005 | 0.07 |
| The same, and the last slots wait for an expert who is behind | 0 | 0 |
| A secret delay of the barrier, with σ = 10 minutes | Rejected by argument: ρ = 0.03 for each batch that the holder finishes last | |

The exact option makes a colleague wait for a frame that is there, lets a forgotten frame block slots, and must read the open claims in every claim. With the schedule alone, the observer was right in 54% of 60 trials,
and in 47% of 100 with absences. The mean log-likelihood ratio of the first was 0.08 ± 0.04, so a small signal may remain.
Its price is 10 minutes for each batch. On call, the slack must fit in the round: 3 minutes lower a round's slots from 36 to 34,
which matters only with few common hours. With four, the planned use of the budget fell from over 35% to 31%. With eight, 92% of the rounds pick and publish instead of 94%,
and 50% of the budget is used instead of 53%.

## Limits that remain

- **Tiny sites (LOSS-42).** A site that shows all of its n units has an attendance that depends on n, if experts stop after a number of frames. So some margin must be
  dropped. Blanks up to a noisy upper bound break the condition on timing for rationed experts, and make an empty site's team sit through 20 turns.
  Holding the units until enough have arrived adds the noise of every empty draw, so the margin grows as fast as a site of 5 frames a day.
- **All clocks jump (WRONG-105, STALL-59).** The only clocks are the sites' own, and to them a jump ahead is a pause. A monotonic clock would tell them apart, but does not survive a restart
  or a change of server, and every simulated clock jumps. In the fault schedules, one day behind exceeded no budget in 30 seeds, and one day ahead did in one.
- **The budget on call (DESIGN-5).** Of a site's 222 labels, 46 are the margin of the day's noisy count, 39 the room for a class that it may not hold, and 13 its random
  load. One further noisy count late in the day would save about 17, but halves the budget for each draw's noise, whose margin then no longer fits in a round.
- **Rounds on call.** The first of 16 common rounds has no batch to close, so 94% is the maximum. In the simulated absences, a whole team is away for about 9 days a year,
  so one of nine is away 20% of the time. That leaves 75% for any design in which all sites are required.
