# What one pick can change

## Problem

A review found three holes in the unit guarantee of 0.2.0.

1. A slot was the team's time for a frame, but a pick takes one expert's. With one of 13 experts at
   work, one pick moved the idle count by 13 slots, and by 30 at 28 minutes a frame.
2. The barrier ignored open frames. Which frame stays open depends on the other units, so one removal
   moved two other labels to another version, and changed the sums by 2.9 times its charges.
3. A cancellation did the same with the labeled part of a queue.

A batch in every round added a constraint: after a start of up to 10 minutes, about 14 frames and the
whole wait must fit in the other 20.

## Open frames

| Design | Result, by analysis |
|---|---|
| Hand the frame to another expert | Exact, but against P2. |
| A secret random order, and pay for one swapped label | The best coupling still differs by two labels, so every label would get a quarter of its budget. |
| **Wait for every open frame** | The sums are exact at any speed. Chosen. |
| Also treat an empty claim as an open frame until that expert asks again | It also makes the barrier exact if an expert closes the page on the very last pick. But every expert who closes an empty page would stall nine sites, and one who walks away from an open page is still not covered. |

The price is that a forgotten frame delays the model. The page now has a way to stop without claiming,
an operator can import that one label, and the other sites keep labeling for five days.

## Cancellations

"Which labels are in a sum never depends on another unit" cannot hold after a cancellation. The labeled
part of the queue depends on the other units, and P1 puts it into the next version. A quarter of the
budget for each label would cover one swap. But experts take different times for different frames, so a
removal can change any number of labels. The labels therefore share one budget, which covers any change
of their set. They enter the version, but teach it almost nothing. The site model still uses them fully.

The first version gave the group half of a label's norm. That forgot that a cancelled pick can be imported
later with a full budget. It is now 1/16 for the group and √3/2 for such an import.

## The wait

| Design | Result |
|---|---|
| Wall-clock slots of one expert's declared time | Exact for any attendance, but 18 slots are 8 hours at 17 labels an expert. |
| Idle expert time in slots of 60 s, for at most two experts | With exponential answer times, 37% of defects take more than a slot. The holder finishes after 20 ± 3.2 minutes with a long tail, so it would be late in about 20% of weeks (calculated). |
| Slots of 30 s, and an allowance that absorbs longer answers, for at most two experts | Built first. A property test failed at 1.03 slots. I blamed the order of claims and made it fixed, which changed nothing. With three or more experts, a long answer was credited although the cap had hidden its cost, so a pick made the site up to 6.2 slots **earlier**. |
| **The same for all experts, without each one's first two slots** | Expert time is conserved, so the change is at most 1 for 1 to 13 experts. Chosen. |

A declared speed can be wrong, so the slot also follows the median of the last 63 answers, in powers of
two. A continuous median would let every pick move the whole count by a few percent. A rounded one moves
rarely, but then by a factor of two. A high quantile would count the breaks between sittings.

The median first covered only the time from claim to answer. Real tests are rarely close, so the removal
audit found nothing. Once it also tried a test every five minutes, 6 of 6 replays with paced experts
exceeded the charge: their pause comes after the answer. The slot now also covers the time between an
expert's claims, and the same replays gave 0 of 6.

## What cannot be had

A site with no pick must pass, and sees nothing of its experts' speed. With one pick that takes arbitrarily
long, it cannot pass. So no barrier is private at every speed, and the argument needs a condition on the
experts. `docs/privacy.md` states it. Only real work as padding would remove it, which either wastes
labels or makes picks depend on other units.
