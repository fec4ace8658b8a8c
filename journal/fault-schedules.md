# Simulated fault schedules and the review of rare paths

## Problem

Faults on real processes cost about 30 core-seconds each and land at random instants. They rarely hit
the gap between one write and the next send, which is where a retry could draw fresh noise.

## Design

Two replicas of the coordinator and of each site run the product's driver, participant and labeling
queue on in-memory stores. The event loop's clock jumps to the next timer, so takeover timeouts and
6 s pauses cost nothing, and a seed reproduces a run. A schedule takes about 0.4 s of CPU.

- A crash makes all further I/O of that process lifetime fail. Raising an exception at the fault point
  was the first idea, but the node's other tasks and its `finally` blocks would still have written.
- Single faults are exhaustive: 4 kinds at each of about 1,000 points. Combined faults are drawn close
  together, because uniformly spread faults almost never hit a recovery in progress.
- Removing the comparison on the log's head must produce a violation. A test checks that it does.
- Reply delays were on at first. They later gained unseeded jitter, so schedules now run without them.

## What found which bug

The schedules found no violation of the store-before-send design. The bugs were on paths that their
workload lacks, and directed tests or a reading of the code against `docs/privacy.md` found them.

| Found by | Bug | Fix |
|---|---|---|
| Restart after each step | An int in a float field became a float on decoding, so a restarted site computed another digest and refused its own last entry. | Hash the decoded form. |
| Reservation across midnight | Early replies carried yesterday's time, so picks were released an hour into the next day. | Ask all sites again when reply times differ by over 10 s. |
| Refusal table | A site accepted any budget day that was not in the past. | It must be the entry's day. |
| Rollback of all three disks | Rounds were refused, but the old queue was served again. | A site that is shown to be behind stops labeling. |
| Review | A replica that lost the first step's compare-and-swap kept its scan of a later pin: 72 uncharged units were picked. | The pin is part of the cache key. |
| Review | An abort after the label sums reopened the training window. The next sum held 29, 0 and 0 labels of three sites. | An aborted round with a label step also starts a window. |
| Review | Labels imported after a backup, and again after the restore, reached ρ = 1.30 against a cap of 1.04. | A restored site imports only frames captured later. |
| Review | Halving `round_seconds` spent 1.5 times the capacity budget. | Assignments of an earlier schedule are not counted. |
| Review | A store that lost exactly the pending record sent a second vector under one mask. | Each server keeps its last vector's digest outside the store. |

The scan cache bug is the instructive one. It needs a round whose first step is a histogram, which
happens only with daily training, and no fault workload used shifts then.

## Further workloads

Six workloads now add shifts, capacities, membership changes, restores and rebuilds. One seed fixes the
time of each operation, so enumerating single faults would repeat one timing thousands of times. They
draw a new seed and 2 to 12 faults for every schedule instead. The `basic` workload is unchanged: ten
schedules gave equal point and label counts under the old and the new harness.

Of the first 12 schedules each, `shifts` and `capacities` failed none, `membership`, `restores` and
`rebuilds` 4 each, and `combined` 5. Each product bug below got a failing test or schedule before its fix.

| Found by | Bug | Fix |
|---|---|---|
| `membership` | A federation file that changed between the roll call and the first step made sites refuse an entry that was already in the log. Not even an abort could pass it. | A roll call's consent is stored, for that log index. |
| `membership`, `restores` | After an abandoned label sum, the other sites' new labels missed the next version but reported it (P1). | The next training round uses all active labels. |
| Review; `combined` showed the repeated commit | A backup from between a reservation and its commit replayed the commit, and queued frames that experts had labeled (P2). | Such picks are created as cancelled. |
| `restores`, 1 of 150 | A restore that skipped a commit reported version 5 for labels of version 3. | They are marked when the site rejoins. |
| Review | A label imported between a restore and the next round was marked as trained, and never was (P1). | Only labels older than the restore are marked. |
| Review | A label saved after the cutoff of the backup's open round reported a version that lacked it. | It reports the later of the two possible versions. |
| `combined`, 3 of 300 | After a restore in an aborted training round, labels reported a version that did not exist yet. | They are marked at the next commit. That delayed a version that was certain in 1 of 300, so the site now also reads the backup's cutoff. |
| `rebuilds` | A late request forked the log. | See [the rebuild](alliance-rebuild.md). |

One finding stays. In 6 of 150 `combined` schedules the rounds stopped; in the four that I traced, a site was
restored from a backup older than the federation in force, while its file already named the next one.
It had no record of approving the former. Trusting the coordinator would let it add members and so
lower the site's noise. The runbook has the operator's step, and the simulated operator now takes it.

The checker had to learn rosters and restores. It keeps the records that a restore discards, so charges
and claims are checked across both histories. It excuses only what the manual lists: a label saved after
the backup, a label whose lost sum was abandoned, and a version that is one too high. None of this
applies to a history without a restore. [A second reading](fault-testing.md#a-second-reading-of-the-checker)
later removed the exemptions for wrong versions.

At `100b101`, a new seed gave no violation in 800 schedules with 4,800 faults. Each of the three earlier
seeds had found something, so rarer cases probably remain.
