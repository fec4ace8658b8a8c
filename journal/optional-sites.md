# Optional sites

## Problem

Every round needed every site, and every batch every team. At 99% availability, all of 100 sites are up 37% of the time. With dozens of
unequal sites and outages, AP was 0.07. A bounded wait, P1 as worded and hiding exclude each other, so only a site itself can choose the first.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How does a sum lose a site? | The opening names the omitted sites, and `PublicState.federation` is the roster. Masks, noise shares, signatures and plans already followed from it. | Secret-shared masks, which recover from a dropout inside a sum. They open a sum whose noise was drawn for more sites. |
| When may a site be omitted? | Every entry but an abort needs all replies, so the log's time is each member's last logged reply. Each site compares it with its own clock. A site that is already away may stay away. | A table of reply times, which would hold one value |
| A site fails inside a round | The round waits, and is then aborted without refunds. The next round draws new noise. | Repeating the step without the site, under the same noise, which gives ε = 26 |
| From when does the wait for a team count? | From the draw | From when the required teams have finished. Among dozens of teams one is always late, so every batch would last that much longer. |
| How is a late team known? | It sets its own bit in the barrier's vector, which shows its attendance. | One masked word for all optional sites. Nobody could then tell which backlog is gone, so the budget would reserve all of them for good. |
| A late team's labels | Those that are saved enter the version, so P1 holds as worded. | Omitting the site until it has finished. It would get no models, and a small team's labels would wait for weeks. |
| Its slots | They stay, and count against the budget of every day until its bit says that they are taken. It gets no others meanwhile. | Expiring them, which wastes picks, and which an unreachable site could not be told |
| How does a site return? | By an attested snapshot, as a suspended site does. The state keeps the digests at which its log can end, and the time of the last commit, from which the site rebuilds that entry. | Replaying the log, which is compacted after a few days at 100 sites |
| A required site is down | `suspend-site --unreachable` takes the same path. | – |
| Batch sizes | Required teams set the size and the class limit. An optional site gets slots for half of that limit and its share, up to its capacity. If the budget is too small for all, they take turns by day. | The same reserve as a required site, which serves only hiding |

## Argument

- **Two honest sites are in every sum,** because `max_colluder_count` + 2 sites are required. They are also common to any two rosters, so two forks cannot both open a sum.
- **Noise.** Each share has the variance σ²/(roster − colluders).
- **Charges.** A site's ledger changes only by its own records. An absent site's cohorts are charged publicly as if it had answered, which overstates their spend.
- **Return.** A commit needs the site's reply to the last step, so its log ends at most one entry before the commit, or two before an abort. A site whose head is none of
  these has lost entries or holds a fork. It refuses, stays absent, and needs `restore`.
- **P2.** A backlog is at most `min(slots, allowance)` claims a day, which each new budget period reserves before any draw.
- **The cutoff at a late team.** No slack separates its turns from the label cutoff. So there, ε needs the plain condition that each frame is answered within `frame_seconds`.
  Pausing its claims before each tick would restore the slack, at a third of its time.

## What the review found

- **A forged file could shrink any roster, also with all sites required.** A site accepts a file that removes it without installing it, and my first version read the
  waits from that file. A coordinator could thus "remove" three sites, declare the other six optional, and open the sum of three. While any site is leaving, the
  last roster's declarations now hold too.
- **The coordinator's own clock decided when a wait had passed.** A day ahead, it aborted training rounds at once. It now follows the required sites' clocks.
- **One late site turned a day on call into fillers,** because the mode followed from the remaining teams. It now follows from the required teams alone.

## Wrong guesses

- I first gave the remaining sites the whole budget. An absent site's backlog then left them too little for that plan, and no batch would ever have been drawn.
  Allowances also went by each site's shortfall, which can leave a required site below its slots. They now rise together to one level.
- A site that failed before a step, and was restored while absent, lost its whole pool, because nothing bounded that step's charges. The state now keeps them.
- After a rebuild of the alliance store, an absent site caused the abort of a round that the lost log had committed. Other sites had queued its slots, and
  one day had 365 assignments of 300. A rebuilt round now waits for every site in its last step.
- A backup from an absence reported its labels in a version that omitted the site. The state now keeps each site's last 16 gaps.
