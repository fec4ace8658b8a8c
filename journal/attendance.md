# A barrier that shows attendance, and not load

## Problem

The barrier's outcome depended on whether the smallest site held a defect in 10 to 20 of 20 weeks with half
of its team sick, and in 17 of 20 where it declared on call and worked in sittings. Even without an absence,
11 of 60 weeks on call had been reported to differ, and 7 of 60 with 17 labels an expert.

## Without an absence: both guesses were wrong

The guesses were that a defect's second slot was missing from the plan, and that the daily total bound. But
with 68 picks of the class a day, 0 of 40 weeks differed. The 11 of 60 came from asking for 100: the limit
then allows 68, and the benchmark halved the ordinary picks. In all 11, both queues were empty, with at most 158 of
320 labels used. In 10, one world had counted 8 to 21 idle slots, and the other over 60. The slot
follows the median answer, and the defects had decided whether it doubled.

| Design | Result |
|---|---|
| The median of normal frames only | 1 of 10 weeks still differed, in a first batch with two normal frames. A site whose picks are mostly defects would also never notice a slow team. |
| **A defect counts half, and missing answers of the first 31 count as fast** | 0 of the same 60 weeks, with the ordinary picks halved. Chosen. |

Two margins were added with it, and were not measured alone. A site on call now waits out the time of the
picks that it would have as the holder, so the defect cannot decide a test that a late start has made
close. And the day's margin rose from 2.7 to 3 standard deviations, since 2.7 allowed 2% of weeks by itself.

## With an absence

A site with an empty queue cannot see how much more its team would have labeled. It can see who came.
The rule "fail unless the experts who came could label the reserved load" had been rejected, because a team
in which three people do all the work would always be late.

The way out is that the rule is needed only in a range. If the experts who came could not even label the
smallest planned load, a team with that limit fails in both worlds, and a team without it passes in both.
So the site fails only if their capacity lies between the smallest and the largest load. Both are public.
On call, the loads of the last seven days add up, so a team of three crosses that range once, on its first day.

| Other design | Why not |
|---|---|
| Exempt a team once it has labeled more than its members' shares | With 6 of 8 experts, only the holder gets enough picks to show that. The leak returns with the opposite sign (by analysis). |
| Compare with the usual attendance of earlier days instead of the declared one | It needs no correct declaration, but protects neither the first days nor a team that is always smaller than declared (by analysis). |
| Repeat the planner's whole calculation with the attendance | Built first. It charges the wait of a team at an even pace to teams in sittings, so one expert would have needed days for 15 picks. The wait now counts at the measured slot. |
| Pad each queue with real frames | Eight sites would each label a defect's worth of frames that no sum may read. |

The price is time. One absent expert of the eight at the limiting site costs 2 versions on each such day on call. In
daily batches, two absent experts make the batch late for most of a week.

With 13 experts of 17 labels, 20 of 30 half-sick weeks still differed. The simulated site stops at its daily
total, and the experts whose turn comes later never open the page. With a backlog that happens after two rounds,
and earlier at the holder, so attendance itself depended on the load. I first blamed the response rate below,
and freezing it changed nothing.

| Design | Result |
|---|---|
| A late day that ends with queued frames counts for its answers | 1 of 30. But a review showed that the 280th answer then decides a test with certainty, which no pick has paid for. Removed. |
| Repeat the attendance of the deadline's day, and forget the loads after a late batch | 0 of 14. But with 6 of 8 absent, 10 of 10 differed: the repeated attendance exempted the site, and its backlog took the closing day's total. |
| **Pass both with that day repeated and with the real attendance** | 0 of 100, and 1 of 20 with 6 or 8 absent. Chosen. |

The same review found two stalls that the simulated experts had hidden. A real page asks for a click only
when it has seen a frame, so after the last release nobody counted, and 6 of 8 experts were unfinished after
60 days. Those days now repeat the last release's day. And a small site with one shared account took 8
working days for each batch, so one account is exempt. A third remains: a full team in sittings whose shift
crosses 00:00 UTC gets 2 versions a week instead of 5. Attendance should be counted by shift.

After a batch that was late for over five days, the site assumes that the closing day's total is spent.
Over four weeks with one of absence, there are 4.2 versions a day instead of the 8.5 before these
changes, probably because the next batch is then late too, which lengthens the following ones.

## Declared on call, working in sittings

| Design | Weeks that differ |
|---|---|
| The rule above, counting only experts who came after the release unless two responded in time | 4 of 10. An expert who is still busy with the holder's picks takes the next release too, and one who has reached 40 labels leaves no page open. |
| Fail every release to which two experts did not respond in time | Not built. It punishes a real rota for one slow start, and the expert who is still busy counts as a response. |
| **A moving average of the responses. Below one half, fail until a working day after the release** | 0 of 60. Chosen. |

## The error of a plan

The margin of 3.1 standard deviations covers Poisson picks. The model's plans are also off by 8%, and the real
learner's by 6% to 8% in batches of 500 to 850, Poisson noise included. Sixteen releases a day average that out, but
a daily batch does not, and the budget cuts it off only if the batch nearly fills the budget.

| Change | Result |
|---|---|
| 4.5 hours after the shift instead of 2.5, with 60% planned | `rationed` differed in 6 of 100 weeks: the unused wait had been its margin. |
| **The same with 50% planned** | 0 of 100. Chosen. |
| **4.7 standard deviations for daily batches without a declared speed** | `bursts` fell from 6 to 0 of 30, `slow` from 2 to 0 of 30, and `sittings` from 2 to 0 of 100. The budget used fell from 90.5% to 88.7% in sittings, and from 32.5% to 27.5% when rationed. Chosen. `rationed` now has this margin and the last one, and probably needs only one. |

## What remains

Experts who come, but stop before their declared share, look like a full team with an empty queue. No
rule at the site can cover that. It is why the class limit stays at a quarter of the smallest capacity,
although a site with a small pool has time for three times as many.

## Speed of the audits

The in-process engine has no hot spot. Seven working days of `heating` on call take 62 CPU seconds: 29% for
the units' vectors and their exact sums, 7% for repeating the plan, 7% for the simulated experts, 6% for the
report and 4% for digests. The experts took 19% of an audit's time while each of their claims ran a turn
of the event loop.
