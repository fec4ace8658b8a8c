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
happens only with daily training, and neither fault workload uses shifts.
