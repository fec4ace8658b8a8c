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
- A file that changed between two prepare phases was never noticed, and the round waited for good.
- A backup from an absence reported its labels in a version that omitted the site. The state now keeps each site's last 16 gaps.

## Quality

`benchmarks/optional_sites.py`: 36 sites, pools that differ by a factor of 50, 400,000 units, teams of 2 to 30 with 17 labels a day each, a budget of 2,000,
26 calendar days. Every site, also a required one, has two outages a month of 2 hours to 4 days, in which its experts wait too. Idle rounds are skipped.
A run takes about four minutes on one core. All runs precede the private index as a default.

| `manifold`, seed 0 | 1 h | 6 h | 24 h | All required |
|---|--:|--:|--:|--:|
| Macro AP; worst class | 0.63; 0.49 | 0.64; 0.51 | 0.63; 0.52 | 0.07; 0.00 |
| Versions | 18 | 18 | 17 | 4 |
| Days in which rounds waited for an outage | 3.5 | 9.4 | 17.6 | 24 |
| Budget used | 79% | 79% | 76% | 16% |
| Full-weight labels a working day; of defects | 702; 73 | 722; 75 | 693; 73 | 125; 4 |
| Share of the labels at optional sites | 73% | 73% | 73% | – |

| AP (worst class) at 6 h | Seed 0 | Seed 1 |
|---|--:|--:|
| `manifold` | 0.64 (0.51) | 0.68 (0.59) |
| `heating` | 0.84 (0.72) | 0.80 (0.60) |
| `clusters` | 0.94 (0.89) | 0.59 (0.01) |

- **The days.** I expected a short wait to win, since 36 sites start 2.4 outages a day. It does not: the budget allows about one batch a day, and a wait of 24 hours
  still leaves a gap for it on most days. The wait would matter with teams on call, which I did not measure.
- **The labels.** Of about 1,580 labels a day, 55% are fillers. Each optional site needs its own margin of them.
- `clusters` with seed 1 never found one class. I did not examine why.
- Not measured: waits of 1 and 24 hours with more than one seed, and required sites other than the largest (`--required random`).

## Fault testing

- The simulator does not start a round that would only wait in its prepare phase. It runs it in the first period in which it can end, so that both engines are
  deterministic. The waits themselves are tested by the fault schedules. A loop with virtual time failed there, because the export of thresholds uses threads.
- The checker excused every entry before a site's last snapshot, which would have hidden a missed commit. Only a restore excuses entries now.
- Counting claims did not detect a planted bug that gave a backlog's budget to the other sites, because a late team rarely returns on a full day. The checker
  now counts a frame on every day from its release to its claim.
- 114 schedules with optional sites found two bugs, both with the workload `outage-restores`: a rebuilt round was aborted after sites had queued its slots, and
  a restored site's labels named a version that omitted it. Both schedules pass since the fixes.
- On real processes, a first run of seven absences found the lost pool above, and so never reached the checker. A second, with `absence-rotate-keys` and
  `absence-in-return`, had 14 rounds without the site, 2,949 labels and no violation. `absence-join` has not run, `suspend-unreachable` has not run to
  its end, and `absence-old-store` has not been repeated since the fix.

## With the default index

The six runs with a wait of 6 hours gave a median AP of 0.75 (0.59 to 0.87), with 657 full-weight labels a day. `absence-old-store`, `absence-join` and
`suspend-unreachable` then ran on real processes with the default holds: 28 rounds, 13 of them without a site, and no violation.
