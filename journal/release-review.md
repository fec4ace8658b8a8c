# Review of the last changes before release 0.4.0

This covers the commits after `ef5e40e4` that affect what leaves a site, or that change a test, bound, workload or checker rule. The reviewer wrote none of them.
The privacy verdicts are arguments from the code. No statistical audit was repeated.

## What leaves a site

| Change | Verdict |
|---|---|
| [Smaller draws with blanks](allowance-with-blanks.md) | Correct. Only public plans change. The bound on a day's frames and the coupling hold for any sequence of draw allowances, also a falling one. An ordinary label's count is deducted from its training budget like any other. |
| Withheld slots | **A regression, fixed (STALL-230).** They included the whole day's margin of 46 at optional sites too. With 3 picks a draw, a `daily_label_capacity` of 34 kept 0 picks a day instead of 6, and one of 60 kept 10 instead of 23. |
| [An import waits for a pending draw](leak-38-import-during-a-draw.md), and a request ignores it | Correct. No round waits for the import lock, and the import's commit is still fenced against a new draw. **The price was understated:** any member's outage in the draw step makes all other sites refuse imports. |
| An import skips a late team's backlog | Correct. It reads only public state and committed slots. |
| The import weight of expired units | Correct. It uses the sequence at which the pool expires them, and never raises a weight. |
| `lost_step_index` in the migration | Correct. The answer is unchanged for every backup up to the upgrade. |
| A test file's frames enter the frame registry | Nothing leaves the site, and the registration waits for a punctual round. **It dropped a label, now fixed:** an import took a registered group for an imported one, and counted its renamed, expired frame as a duplicate. |
| Stored absence reasons, and the site model | The first were known to the coordinator, and no round reads the second. |

Not measured: a waiting import resumes at the commit's record, so its load falls into the hold of that reply. The load of an import that had started before a round could do so before, too.

## Tests

Values are from one run of each test's seeded workload, at `ef5e40e4` and after the change.

| Test | Value and bound before | After | Verdict |
|---|---|---|---|
| Assignments of a day on call | 473, above 400 | 287, above 240 | As strict |
| Share of the planned picks | 0.998, above 0.95 | 0.528, above 0.5 | As strict, and it now also forbids any cut. Equal sites get 53% of the earlier picks, not 60%. |
| Endurance audit | Above 1,200 | Above 720 | Scaled alike. Its values were not measured. |
| AP above random's on call | By 0.1 after one day | By 0.1 after two days | **Weaker.** Seeds 0 to 2 give 0.085 after one day and 0.209 after two, and random 0.004. The slower first day is a real cost of the smaller draws. The test now also requires a gain of 0.03 after one day. |
| The simulator's outputs | 9 rounds | 14 rounds | Forced by the smaller draws, with the same assertions |
| The midnight backlog | | Withholds no slots | It isolates the same equality. Another test covers the withheld slots. |
| A fault schedule's refused import | Retried for ever | Given up after the round | Forced, and limited to optional sites. It reads the stored rows back, so it cannot show that a refusal stores nothing. |
| `change-drawn-units` | Imports before the commit | Imports retry until the commit | Forced. Its erasures still precede the commit. |
| Rosters, weights, imported slots and charges in the checker | | | Stricter. Any later cancellation at a site excuses an imported slot. |
| Test files with expired frames, decimal group ids, handshakes, the pin | | | As strict or stricter, and each follows an intended change |
| Quality targets | On call | Rationed, with absences | Another set of targets, so verdicts cannot be compared. On-call quality, the late defect, site quotas and the 60-day runs have no target any more. |

## On real processes

Three sites on call, with holds. Both servers of the third were paused during the draw step.

- The other two refused imports, also of new frames, and stored no label. The client gave up after 44 s. An upload meanwhile took 0.2 s.
- An import of 2,000 pool frames that waited across the commit skipped 161 rows, which is the number of its drawn units.
- A test file with expired frames got 409 without `group_id`, with or without ids. With `group_id` it was set. An erasure then removed one row, which a repeated file did not bring back.
