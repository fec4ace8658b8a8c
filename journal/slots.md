# Slots instead of the idle wait

## Problem

With ordinary absences, the attendance check made a reduced team late whatever its queue held, and the backoff then
spaced the tests days apart. On `manifold` with rationed experts, macro AP fell from 0.70 to 0.02, and 7% of the working days had a
model (journal/ordinary-absences.md). One open frame stopped all models, and a cancellation took nearly all weight from its batch.
The cause of all three: the length of a site's queue depended on its frames, so the barrier had to hide it with noise, waits and guesses.

## Decision

Each site takes a public number of slots. The barrier counts turns, needs no noise, and is tested in every round.
docs/privacy.md has the argument. The decisions below are where the code differs from the prototype, or where it had none.

### The rate of fillers

| Option | Result |
|---|---|
| The first C units by a secret hash, without a rate | Rejected by argument. A displaced filler returns to the pool and can be picked later at full weight, so one unit starts a chain. |
| The first C + μ + Z units, all discarded | Rejected by argument. If the added unit is the last one drawn, two values of Z give the same output, and the unit pays ln 2 even when it is not drawn. |
| A public rate, corrected by n − Z of earlier draws (the prototype) | Needs state, is wrong by up to 10 times in the first draws of undeclared pools, and discards about 70 units in each draw. |
| A paid count of all candidates | Every candidate pays in every draw: about 15% of its tail budget for σ = 30. |
| **Stages with their own noisy counts** | Stateless, and right in the first draw whatever the volume or coverage. A filler's label has at most 1/8 weight, so it has 73% of the cap left for a count with σ = 0.8. About 30 discards. |

Two wrong guesses in the stages. A first rate of C/50,000 drew 47 surplus units at a site with 50,000 candidates; it now aims at the missing count.
A least factor of 1.1 ran out of stages on a pool of 600 units with uneven weights (101 of 109 slots), so the last eight stages double it.

Fillers continue group 0 of the strategy. A uniform sample of the pool would need no hook in the learner, but it holds known classes at their
prevalence, which breaks the class limit on tables with common defects. The same weights rank the picks: probability divided by filler weight
puts components first and ordinary picks last, without a second hook.

### Teams on call

Fillers need 17 + 22 spare units in each draw, and a round has only 14 labels for a site. Options:

| Option | Result |
|---|---|
| Keep the idle wait and the private count on call | AP 0.60 with absences instead of 0.72, and a model on 39% of the days (two seeds). Keeps 1,700 lines. |
| Blanks, and the private count | Uses 92% of the budget, but keeps the one-sided noise, its refusals and the pacing filter. |
| Blanks, and one noisy cap for the day | Rejected by argument. The coupling must shift the cap before it is known whether the unit will be drawn that day. Conditioned on the cap not having been reached, the boundary case has sensitivity 2. |
| Each pick hashes to a slot, and a collision drops both | Sensitivity 1 without noise, but loses about a third of the picks, and more at a defect's holder. |
| Weights that fall with the number of picks | For sensitivity 9/8, the slots must be 4.5 times the picks. |
| **Blanks, with a fresh Z in each draw, and a day's margin of 36 over the sum of the noisy counts** | Every decision reads only n − Z. It plans 59% of the budget. |

The price is the unused 41%: each site keeps room for one class that it may not hold. AP did not notice (table below).

### The daily budget

- A batch counts whole on the day of its draw. With unequal volumes, one batch of 1,100 slots left no room for a second in 2,000, so the plan also tries the
  largest batch of which one more fits. On `manifold`, that raised the budget use from 55% to 76%, and AP from 0.64 to 0.69.
- Letting every batch spill into the next day would do the same, but a day's draws would then exceed the budget. Only a batch that is larger than a whole day's budget is spread.
- A pace that lets an expert catch up after a slow frame would make the barrier less sensitive to defects. It also lets claims come closer than `frame_seconds`, so it was not built.

### The budget's split and the batch's size

Rationed, no absences, 15 working days, means of two seeds. In `clusters`, one class found or missed moves a seed by 0.2.

| Variant | `manifold` | `heating` | `clusters` | Full-weight defect labels a day, `manifold` |
|---|--:|--:|--:|--:|
| A batch is 70% of the smallest team's day, one class 30% of it, r = 1/8 | 0.69 | 0.87 | 0.61 | 118 |
| One class 45% | 0.69 | 0.85 | 0.59 | 129 |
| A batch is 90% of the day | 0.70 | 0.83 | 0.86 | 112 |
| r = 1/32, training 68%, slots 9% | 0.70 | 0.86 | 0.70 | 117 |

None differs beyond seed noise. The larger batch gives a model on fewer days with absences, so it lost. The figures above and in the
two sections before are for r = 1/8 and a training budget of 57%, which was chosen first. That was a wrong guess: a label had about 77% before
slots, with its unused tail budget, and classes of 12 to 24 units noticed the loss.

| Training budget | Seeds of 10 that keep a class of 12 units | Mean AP of four classes of 24 units, 24 seeds |
|---|--:|--:|
| Before slots | 9 | 0.90 |
| 57% | 7 | 0.87 |
| 68% | 9 | 0.88 |

So r is 1/32, training has 66% and slots 11%. With fillers, Z then has σ = 2.7 and the cutoff's margin falls from 17 to 14. With blanks, σ rises
from 1.6 to 2.1 and the day's margin from 36 to 49, so the planned budget use falls from 59% to 55%.
Two learner tests had passed only for their three seeds: over more seeds, they passed 15 of 20 and 7 of 10 times before slots, and 17 of 20 and 5 of 10 times
after. They now assert a rate and a mean, which is weaker than three single seeds. The mean of six falls by 0.02 from its peak.
The lead in `clusters` deserves more seeds once the index is in the learner.

The learner can exceed its class limit twofold. With pools of 10:1, only the small site then cut picks, and one version added 16 to the location audit's ρ.
Every site now has slots for twice the limit, which costs 1% of the picks in sittings. Over four trials, ρ fell from 4.4 ± 3.9 to 0.56 ± 0.14, which is still above the goal of 0.02.

### Imports

The review asks imports to skip every drawn unit without an answer. With immutable slots, an open or cancelled frame can be imported at its slot's weight without moving
another slot, so only unclaimed and discarded units are skipped. That keeps the recovery of exported labels after a restore.

## Results

`benchmarks.absences` on `manifold`, with simulated experts, before and after slots. [Quality](../docs/quality.md#absences) has the other columns.
Each figure is a median of five seeds, except sittings and on call before slots, which have two.

| Staffing | AP before: no absence, ordinary | AP after: no absence, ordinary | Budget used without absences, before and after |
|---|--:|--:|--:|
| Rationed | 0.70, 0.02 | 0.70, 0.68 | –, 76% |
| Sittings | 0.72, 0.40 | 0.71, 0.70 | –, 95% |
| On call | 0.72, 0.60 | 0.71, 0.71 | 95%, 53% |

Before slots, a forgotten frame or half a team's absence stopped new models for 9 working days. The longest gap is now 1.1.

[Site hiding](site-hiding-with-slots.md) has the later changes to the fillers and the barrier, and the limits that remain.
There is [no reserve batch](reserve-batch.md).
