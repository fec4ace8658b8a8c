# Batches and the barrier

## Problem

The first release hid a defect's site with a training window that followed the declared shifts. With
nothing declared, the holder was guessed 95% of the time, and one day off gave 83%. A backlog also
broke the accounting: a pick pushed other labels across round cutoffs, uncharged. A paired replay
that moved 800 defects gave ρ = 14,000 to 37,000, and at most 5e-8 if every queue was emptied between
rounds. So the cause was one thing: a sum saw a part of a queue.

Labels now enter sums only in whole batches. The window, the first-day exception and the keep
probability are deleted. The first replay of the new protocol gave ρ = 2e-8. What remains is one bit
for each test of the barrier, and most of this file is about that bit.

## Making the bit private

One pick can decide whether a site finishes. The site must act as if its queue were longer by noise,
and the question is what "longer" means once the real queue is empty.

| Design | Result, by analysis |
|---|---|
| Wait W frames' worth of declared time after the last label | If the team leaves just as the queue empties, the world with one more pick fails and the other passes, whatever W is. With half a team, a pick counts twice. |
| Pass if at most W frames remain | The remaining labels depend on the position of other frames again. |
| Count W empty claims | A page that polls every 5 s serves W = 18 in a few seconds, while a frame takes 12 minutes. |
| A token bucket of declared work, drained by an empty claim | Between two claims, one pick changes the count by the whole bucket. |
| The smaller of the declared time and the empty claims | A burst after a pause raises one world from 1 to 20 and the other not at all. |
| **Count slots of one frame's time that contain an empty claim** | One pick changes the count by at most 1, for any times of claims. Chosen. |

The price is that somebody at each site must keep a page open for about 18 frames' time: 27 minutes
for 8 experts in one shift. An absent site blocks the batch even if it has no picks, which is right:
otherwise an absence would show whether it has any.

W is a shifted Gaussian, 17.6 ± 3.1 at ρ = 0.052. The site draws all of it, so the negative binomial
of the budget count is not needed. A Poisson variable with the same δ would have had a standard
deviation of 4.1.

## The deadline

A batch has a fixed overhead at the smallest site: the wait and a margin of 3.1 standard deviations,
about 45 of the 107 frames that 8 experts label in 8 hours. Three rules were considered.

- The earliest deadline that reaches a fixed share of the budget. Across time zones it settles on
  22.5-hour batches at about 77%, where 24 hours give 94%.
- Use minus a cost for each day. Before a weekend it prefers an empty batch.
- **Use × exp(−c·√working days).** Chosen. The square root accepts a long batch over a weekend.

Forecasts for nine equal pools with 8 to 20 experts, as models a day and share of the budget, from
`python -m experiments.batches.deadline_rules`:

| Exclusive share | c | Around the clock | One shift | Time zones | Smallest site closed at weekends |
|---|---|---|---|---|---|
| 5% | 1.0 | 2.3, 67% | 2.3, 68% | 1.0, 84% | 1.2, 65% |
| 5% | 1.65 | 3.0, 60% | 3.2, 57% | 1.0, 84% | 1.8, 55% |
| 2.5% | 1.0 | 2.3, 78% | 2.3, 79% | 1.0, 94% | 1.2, 74% |
| 2.5% | 1.65 | 3.0, 70% | 3.2, 66% | 1.0, 94% | 1.8, 64% |
| 2.5% | 2.5 | 4.0, 60% | 4.0, 59% | 1.0, 94% | 2.5, 53% |
| 2% | 1.65 | 3.0, 72% | 3.2, 69% | | |
| 1.5% | 1.65 | 3.0, 75% | 3.2, 71% | 1.0, 94% | 1.8, 68% |

The design started at 5%. With the barrier's noise, that leaves 60% of the budget at 3 models a day.
The default is 2%. That does not weaken the barrier: the learner is told how many picks of one defect
fit, and gets more of them by planning a smaller batch.

Two corrections came from the audits. A defect that nobody has labeled yet cannot be limited by
class: it filled the outer bands and took about 90 picks of the first batch, against a limit of 15.
The barrier then differed between the two worlds in 6 of 6 trials of `slow`, `unequal` and `bursts`.
The first batch is now sized for an exclusive share of 60%, and the learner thins picks that share a
direction. And with a team of 3, short batches used too little of the budget, so from the third day
they last a working day.

The replay also gave ρ = 0.026 in one seed of 18, with the same value under every staffing. One unit
was almost equally near two centroids, and the rounding of a float32 matrix product depends on the
row's index, which depends on the site's other units. That product is now float64. A second seed
kept ρ = 0.025 with equal candidates in both worlds, until the projection of the features was float64 too.

## Late batches

After an undeclared absence, the test at which a batch closes can depend on a few frames. A queue
model of the smallest site (`python -m experiments.batches.sick_days`, 2,000 weeks a cell) gave these
shares of weeks in which the tests differ if that site holds the defect, and batches a week:

| Design | Nobody absent | A closed day | Half sick for 2 days |
|---|---|---|---|
| Retests every 4 hours (built first) | 2.2%, 21.0 | 16.1%, 18.2 | 81.7%, 19.0 |
| **Retests that double the working time** | 2.0%, 21.0 | 8.8%, 18.0 | 23.2%, 18.0 |
| Also planned for half speed (a third of the picks) | 0.0%, 21.0 | 3.5%, 18.0 | 1.1%, 21.0 |
| Also every queue filled to a public length | 1.7%, 21.0 | 1.5%, 18.0 | 1.4%, 17.2 |

The last row is the only one that meets 2% everywhere, and it was not built. It needs idle work to be
done at the same speed as real work, so every declared expert of the smallest site must keep a page
open for 95% of the shift. A team that labels its 40 frames each in 20 minutes and then leaves would
stretch a daily batch to weeks. If one page stands in for the team, a short queue makes the site
later than a long one, and the leak returns with the opposite sign. A site that expects absences can
choose the third row by declaring half of its capacity.

## What the coordinator could still do

Found by rereading the finished protocol: a coordinator that delivers one site's picks an hour before
the deadline learns whether that site's queue is shorter than an hour. A site now compares the
receipt with the plan, and stays unfinished until it has had 95% of its planned working time. Moving
the public deadline instead would have left the coordinator one round, which is a whole batch when
experts are fast.

## Arrivals

Frames arrive in a site's working hours. A random delay of up to a day for each unit gives a constant
rate in the steady state, but not at the onset of a defect. Admitting all uploads at 00:00 UTC gives
equal sums whenever the day's totals are equal. It costs half a day on average. It cannot depend on
the declared shifts, because a wrong declaration must not leak.

## Camera offsets

Private centering at each site was not built. A unit's vector would depend on its site's mean, so
moving it would change the sums by the error of that mean, and one exported model would no longer fit
every site's raw features. The replay shows how exact it would have to be: a remaining offset of 0.01
standard deviations still gives ρ = 0.63 for 800 units, against 840 at 0.5.

## Idle experts

The smallest team limits the batch, and no way around that was found. Thinning one site's units by a
public rate makes the sums depend on where a unit is. Giving large teams extra picks from their own
pool puts labels into the sum that only they could have made.
