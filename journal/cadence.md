# A batch in every round

## Problem

Release 0.2.0 took a team's daily total for its speed. The barrier's wait and a margin of 3.1 standard
deviations came out of every batch, so teams of 8 to 20 got 3 versions a day with 70% of the budget. At 17
labels an expert, they got one with 10% to 48%. One absent team idled all others.

## Speed and daily total

A site now declares both. The speed must cover a batch's picks, the wait and the margin. The daily total
gets one margin of 2.7 standard deviations, and is spread over the staffed hours. The deadline rule lost
its utility function: it takes the first round that keeps 90% of a daily batch's rate.

Two wrong turns showed in the forecasts. Teams without a speed got 1.3 versions and 79%, because 70% of a
day met the rate and left a useless rest. A short batch now takes at most half a day, which gives one
version and 94%. Shifts that overlap by four hours stayed at one version, because from the wrong phase no
short batch is efficient. A batch may now always end with the common hours, which gives 8.

The default `max_exclusive_share` fell from 2% to 1%. Teams of 13 at 17 labels can label 221 frames a
day. At 2%, that allows 72% of the budget, and at 1% it allows 77%. A class with 60 picks a day leaves
59%, so 75% and 60 cannot hold on the same day.

Pacing needed little. With plans that err by 8%, these are the picks and refusals a day, over 60 days:

| Assumed error | 1 release | 16 | 48 |
|---|---|---|---|
| 2% (before) | 1,871, 0.37 | 1,916, 0.08 | 1,930, 0.25 |
| **5%** | 1,886, 0.22 | 1,913, 0.12 | 1,930, 0.13 |
| 8% | 1,880, 0.05 | 1,912, 0.07 | 1,929, 0.13 |

The count and the barrier keep their 9% of the cap.

## The class limit

The first version let the learner trade filler for class picks without a bound. `benchmarks.barrier_model`
runs the real planner, barrier and simulated experts in both worlds. With 100 picks of the class a day,
the barrier differed in 3 of 10 weeks on call, because a defect takes twice as long. With half of the
smallest team sick, it differed in 7 of 10 weeks in sittings and 8 of 10 at an even pace. At 60 a day, the
last two were 0 of 5 and 0 of 4.

An absence shows the holder exactly if the remaining capacity lies between the site's load without the
class and with it. That interval is as wide as the class, so the limit is now a quarter of the smallest
capacity, or 3% of the budget if that is more. I hoped that this would move the interval away from half a team.
Those first samples were too small, and the wait changed afterwards. The final code differs in 10 to 20 of
20 half-sick weeks, against 13 of 54 for 0.2.0 with its 13 picks of a class a day. (That figure is from whole
rounds, whose class does not use its limit all week.) Without any absence, it differs in 11 of 60 weeks on call
at 68 picks a day, and in 0 of 60 at 30. The likely cause is that the planner counts a defect as one frame,
while it takes two and has a long tail. So the target of 60 picks a day and that of 2% of weeks are not
both met.

That cause was a wrong guess. [attendance.md](attendance.md) has the real one, and the design that replaced
the second row of the table below.

Teams that spread their frames over the day need a wait of almost three hours. Counting all of the 150
minutes after the shift towards it gave 8 differing weeks of 50. Counting 60% gave none, for 14% fewer picks.

| Other design | Why not |
|---|---|
| A late site pads its queue to the public reserved load | It must convert idle time into labels at the team's real rate. One open page then stands for the whole team. |
| A site fails unless it has seen enough different experts for the reserved load | It depends on attendance alone, but a team in which three people do all the work would always be late. |
| The holder drops as many ordinary picks | Picks would depend on other units. |

## Late batches

Exploration picks join a late batch at 90% of the usual rate. That keeps the others busy, but a backlog now
shrinks by only a third of the team's capacity a day. A class of 60 would then decide about every second
daily test. So after two days, tests are far enough apart that the class is 2% of the work between them, up
to four days. A batch on call holds about 4 picks of a class, and is tested daily.

Two faults followed from these additions. Every site had a queue again, so every dashboard told its
operator to cancel. Only a site that failed the last test says so now. And after an outage, each round ran
one missed test, 90 of them after a year. Only the last missed test runs now.

A site that declares on call and works in sittings is late on its first morning, before any rule can
react. Starting with daily batches and probing shorter ones would only move those tests to a later day.

## Closed days

| Admission | A defect at a site that works at weekends, while another closes | Mean delay |
|---|---|---|
| Every midnight (0.2.0) | Arrives on days when the other's could not | 0.5 days |
| After days on which all sites work | Monday's cohort holds three times its usual count | 0.9 days |
| Each site admits a fifth of its week | Exact only if it uploads evenly. One upload a night gives a pattern of 1, 1, 2, 1, 2. | Up to about 1.7 days |
| **Daily if the closed days are equal, and otherwise weekly** | Every cohort holds the same share of each site's week | 0.5 or 3.5 days |
