# The independent check of release 0.4.0

## Problem

The checker had been changed by the developers of the features that it checks, and had gained three exemptions that nobody had
reviewed. Only 25 faults had run on real processes since slots. A developer who wrote none of the product repeated the check.

## What is promised, and what the checker sees

| Promise | `faults run` | `faults simulate` | Not seen |
|---|---|---|---|
| A saved label is never lost | Yes | Yes, but a restore has no workers and may lose any label since its backup | Power loss needs a separate run. Notes and "other defect" answers are not sent. |
| It enters the due version and the later ones, with its stated weight | Every opened sum is recomputed exactly | The same, with the stored weight only | The learner's arithmetic is shared. Which picks deserve the full weight is the site's word. |
| No frame twice | Yes | Yes | An undetected rollback of every disk (LOSS-16) |
| The daily budget | By stated day, true day, and any day on which a late team could return | The same | Runs on call stayed below half of the budget, so only schedules test it there. |
| The cap | Charges are added across restores | The same | Vectors over the pool are not recomputed from frames. Pools are too small for the index. |
| A retry has the same noise | Sent bytes against the stored record | The same | |
| No round without a required site | Sums, rosters and waits | The same | When a file takes effect, except by the end of the run |
| Versions only move forward, and list rounds and sites | At every site | At the coordinator | |
| Labeling during a partition | Yes | No | |
| An erasure leaves no id | Every file of every node | No | Features, backups and test files |
| Imports are all or nothing, and skip unclaimed slots | Rows that were acknowledged or skipped | The same | A refused file's rows. Files have at most 60 rows. |
| Hiding, the global top, quality, round times | Only equal sizes and statuses of replies | The same | The audits and benchmarks cover these. |
| Requests of operators, predictions, upgrades, sign-on, buckets | No | No | They have only their own tests. |

## Mutations

Each was an edit of a copy of the source, run in `faults simulate` with seed 41100.

| Mutation | First reported in schedule | Report |
|---|--:|---|
| One save in 97 is acknowledged, and stored as cancelled | 1 | The label is lost |
| An import drops one row in five | 1 | The label is lost, and the sum differs |
| A filler is summed with 5/1024 instead of 4/1024 | 1 | The training sum differs |
| One label in 16 gets another weight in the ledger | 1 | The training sum differs |
| An idle expert gets one in 13 of a colleague's open frames | 7 | Sent twice |
| The claim allowance is doubled | 1 | 208 frames on a day with a budget of 200 |
| The ledger records half of each label's charge | 1 | 1.2 times the training budget, and ε = 8.04 reported as 7.78 |
| A retry adds 1 to its vector | 1 | Other bytes than the stored message |
| The noise is halved | 1 | A quarter of the variance |
| One read in 50 returns the previous version | 1 | Version 1 after version 2 |
| A joining site never enters a round | 1 | The last round ignores the installed roster. This check is new. |
| LEAK-200 is put back | None of 15 | The schedules rarely reach that state. `test_optional_sites.py` has it. |

Four first attempts proved nothing. Two changed no behaviour: a filler's integer weight is 4 and not 1, and schedules create a new queue object for
every claim. Two hung the workload, which is reported, but not by the check in question.

## Review

| Change | Verdict |
|---|---|
| An import of an unclaimed pick may name another frame | **It hid a bug.** The manual says that an import skips such a pick. `list_blocked_units` asked only whether the open batch is padded, so during a batch without a draw, an import took the backlog of a late optional site, and moved its other labels (LEAK-200, fixed). The checker now reports any import of an unclaimed slot that was not cancelled. |
| A draw whose commit never arrived is not charged | Sound, because such a site sends no later sum. It now holds only for a site that is away until the end. |
| A leaving round may keep the previous roster without its absent sites | **Looser than P3.** It held for every round, and any roster that had ever been installed passed too. So rounds could ignore a required site that had joined. Rosters must now follow the files in order and end with the last, and only a leaving site excuses the previous one. |
| `test_init_can_be_repeated` compared keys instead of PEM text | The text must differ, because the pin has no name constraints. But a pin with the right key and another subject verifies nothing. The test now checks the subject and the signature. |
| ef5e40e4, a closed session is "unavailable" | Correct. Nothing is awaited between this check and aiohttp's own, and the store's gateway has the same one. |
| f25cc6d4, schedules end outages only in a rebuilt round's last step | Stricter than before. It still excuses a wait beyond `max_wait_hours` that no page named. That is now STALL-201, with an expected failure. |
| An import waits for a pending draw (LEAK-38), and schedules give up such an import | Only an optional site can miss the end of a delivered round, so only there may a schedule give up. The change also blocked `change-drawn-units`, which waited for an import while it kept the coordinators paused. Its imports now retry until the commit, and their results are checked as before. |

The checker had compared sums only with the weights in the sites' records. It now also records the weight in each reply to a save, and in the final list of labels.

## Runs

All had three required sites, the default holds and five cores.

| Seed | Commit | Staffing | Kinds | Faults (procedures) | Result |
|---|---|---|---|--:|---|
| 41001 | ef5e40e4 | Fillers | Four restores, a rebuild, erasures, a cancellation, kills, partitions | 23 (8) | No violation |
| 41002 | ef5e40e4 | On call, one optional site | Stopped in its first fault, see below | | |
| 41002 | a511235d | The same | Five absences, a restore in a draw, erasures, lost replies, a kill in a draw | 12 (8) | No violation |
| 41003 | 2e6d0a59 | Fillers | Lost replies | 5 | All took effect. Stopped before the checker. |
| 41004 | 2e6d0a59 | Fillers | Three restores, a rebuild, a join, a suspension, new keys and workers, disks, midnights | 25 (9) | No violation |
| 41005 | c783eec1 | Fillers, one optional site | Absences, joins, a removal, an eviction, erasures, a restore in a draw | 19 (10) | No violation |
| 41006 | ea162ed7 | On call | Two restores, erasures, pauses, partitions, disks, clocks | 35 (6) | No violation |
| 41007 | e5433a9b | Fillers, one optional site | `restore-empty-store`, `restore-empty-site`, `erase`, `change-drawn-units`, `absence-in-draw`, `absence-restore`, `kill-site-server`, `kill-store`, `partition-site` | 15 (6) | No violation |
| 41008 | e5433a9b | On call | `restore-old-store`, `restore-in-draw`, `erase`, `change-drawn-units`, `rebuild-empty-store`, `cancel-picks`, `pause-coordinator`, `partition-node`, `kill-organization-in-draw`, `empty-worker-disk` | 16 (6) | **226 frames lost** |
| 41008 | f65df89d | On call | The same. A seed does not repeat the timing, so only the test below proves the fix. | 16 (6) | No violation |

170 simulated schedules with 1,265 faults (seeds 41200, 41300 and 41400) had no violation.

**The lost frames (LOSS-202).** A site acknowledged an upload 70 ms before its servers were killed, and all store disks then returned to a snapshot from half a second earlier. Nothing
detected that, and two more uploads were accepted. At the end, the site accepted 226 of the first one's 352 frames again. I first took it for the documented 2 s in which a write has no watermark. But an upload
did verify the watermarks before its reply. That check sent the last known revision first, and only then read the one that the upload process had written. A test had worked around it with a second upload.
The reply now waits until the upload's own revision has been sent, which costs one more read of the store. Without its second upload, that test fails before the fix and passes after it.

**The stopped run.** Two clusters saturated the cores, so holds were four times as long. `lost-replies` then reset the coordinator's links twice a second, from between two rounds on, and no round
advanced in seven minutes. A held reply needs one connection for its whole hold, and this fault lasts until a vector is resent. P5 allows such a stall, and nothing was changed. With the usual holds,
six such faults took effect within 4 to 25 s.

Not run on this release's code: power loss, `slow-site`, `shifts`, and several other kinds, and any pool that is large enough for the index.

## Reply times

The audit kept only the shortest and the longest reply of each kind of step. A round now has up to four sums over the pool, so an overrun of a middle one was
invisible. It now also counts, for each step, which site was later by more than the jitter. [Audits](../docs/audits.md#reply-times) has the results, from 31 machines at commit ce6d4934.

An import and an overloaded host met the goal. An erasure missed it, with and without the index. I had expected overruns in the erasure's own round, but there the busy and
the idle site were late equally often in the sums over the pool (32 and 35 trials, and with the index 33 and 24). One round later, the site that had been busy was late in 46 trials against 24, and with the index in 42 against 18.
That comparison was chosen after seeing the data, but both conditions show it. Nearly all such overruns came after a cluster's fifth round, when its pools had grown. The likely cause is the scan of
the uploads that a round admits, which no prefetch covers. That was not traced, because the nodes' logs were not kept, and uploads without an erasure were not measured on an idle host.

A second reader reviewed the fix of LOSS-202, and made concurrent uploads share its read. With it, 1,000 uploads a second of 15 frames had a p99 of 306 ms in two runs, as before.
Those of 96 frames had 658 ms in one run, against 462 to 488, and 24% were refused instead of 19%.
