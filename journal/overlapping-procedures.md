# Scheduled rounds and overlapping procedures under the checker

## Problem

The fault runs of release 0.2.0 passed 859 faults, and an independent check still broke it within an hour. The runs
used manual rounds, ran one procedure at a time with no fault during it, and never imported a label. The check did
what an alliance does: it added a class while a site was leaving, and it imported labels for frames in the queue.

## The calendar

| Design | Outcome |
|---|---|
| Clocks at 1,200 times real speed, as before | A round of 6 s lasts two hours of the calendar, so its picks always arrive late. It also distorts the protocol; see `slow-site` below. |
| Real speed, with rounds of a few seconds | Not built. Reply holds shrink with such rounds, and a run would never see a midnight or a second admission. |
| Real speed during a round and while experts label. Then 72 steps of 150 s, each after an empty claim at every site, and a jump to the next tick | Chosen. The barrier sees real idle time, and the coordinators' own scheduler starts the round. |

The first version took 30 s from one round to the next, and about 100 s for one fault. Of those 30 s, 15 to 20 were
the experts' think time, so its mean fell from 3 s to 0.5 s. Faults at different organizations now share a step,
which also makes the progress check harder. In a long batch the calendar skips rounds, because repeated lateness,
which faults cause, lengthens batches to days.

## Overlap

Nesting one procedure between the commands of another would be reproducible. But a nested one that waits for a round
deadlocks while the outer one has a site stopped. So procedures are threads, which reserve the federation file or an
organization only while they handle it. A node is started only once every fault and procedure that stopped it has
ended. Otherwise the end of a kill would start a server in the middle of a restore.

## With and without a defect

Two runs cannot be compared step by step, because their sums and plans diverge. Three comparisons are possible:

- In every run, each added class exists at one site. All sites get the same request, so the checker compares the
  holder's status and reply size with those of the others.
- In `tests/protocol/test_failure_isolation.py`, a copy of a site with the same key receives every request too. Only
  the copy holds the defects, and its replies must equal the original's apart from the masked values.
- The checker does the same afterwards for every site of every run. It gives the logged entries to a copy that gains outliers
  and a label of every class in each round, even of classes that are not yet in force. It calls the code that computes the
  sums, because the members' signatures and rotated keys are not kept.

## The six unresolved runs of the previous campaign

**Four rounds above 60 s under `slow-site`.** I repeated that fault three times on release 0.2.0, at a load average
of about 25 on 8 cores. The longest round took 40 s, and the outbound logs showed 139 vectors for at most 56 entries at
every site, so each step was sent about 2.5 times. The harness's clock is one cause. The coordinator repeats an
exchange whose replies are over 10 s apart, and at 1,200 times real speed that is 8 ms. The standby coordinator, which
takes over after a second, adds its own requests. The slow site did all this in a tenth of a saturated machine. The old
histories were not kept, so this is the mechanism on a repeat, not in those four runs. The limit is still 60 s. It now
counts from the round's start, because the experts' idle time between rounds belongs to the harness.

**Two reports against P5 under `shifts`.** The partition fell outside the site's shift, so its experts sent no claim,
and the check found no answer. The check is unchanged. The experts of a site that is cut off now work outside their shift.

## What it found

| Found by | Fault | Outcome |
|---|---|---|
| `new-year` | After a long gap, a late batch was tested at times months in the past, four days further in each round. No version came in 20 rounds. | Of the tests that an outage has missed, only the last runs. |
| `remove` with `restore-empty-store` | The checker's training sum differed. The ledger now survives on the workers, with accounts of labels that the store has lost. | A fault of the checker. It leaves out a label that the restored store lacks and that paid nothing. |

## Changes to the checks

- A pick pays for the barrier's noise after its own release, since each release now has its own.
- Two saves that overlap in time may take effect in either order. Before, only one client wrote each label.
- A correction of a trained label must enter a sum in time, but may have no budget left for a non-zero vector.
- The expert who answered after three more versions is gone, because the barrier now waits for open frames.

## The campaign

It was meant to have 8 runs of 4 cores each. The 32-core machine also ran the quality suite and the timing audit, at load
averages of 90 to 410, so it had room for two. Six runs were stopped for that reason or for the fault below.

Two runs timed out waiting for a version. I first blamed only the load, since a claim took 0.55 s instead of 0.02 s. But a
run on another machine stalled too. The barrier's wait had grown to 18 slots plus half a slot for each pick, and the
simulated experts idled for 48 steps, which a large batch exceeds. The planner had also moved to batches of a day. The
sites now declare 2,400 labels a day instead of 600, and two experts idle for 72 steps. One expert leaves a frame open
with a probability of 0.5% instead of 3%, because that expert now takes far more frames. No limit changed.

After that, one run was clean and one timed out after 22 faults. In it, two rounds of 20 s left a batch open, although no
expert was absent. The largest site labeled 109 frames in the 51 s before the first of them. It may have exceeded the 30 s
after which the calendar moves on without a site, or earlier lateness may have lengthened the batch. I did not isolate it.
[fault-campaign.md](fault-campaign.md) continues from here.

## Size

The simulated schedules also have joins, restores and rebuilds, and removing those would have saved about 150 lines. They
stay, because only they put a crash at a chosen write, and a schedule with three restores takes seconds.

## The fault tests in CI

Two clusters with the fault workload saturate 8 cores. Beside two others, at load 50 to 110, a round of
`test_runner.py` took about a minute, against a limit of 120 s for a version, and the test had not ended after
590 s. So `./run test` runs the tests of that workload alone, after the parallel ones. Their time limits are
unchanged, and pytest's timeout for them is 1,200 s. Most requests are empty claims: that run had 23,969 claims for
2,596 saves. Slower polling by idle experts has not been tried.

Under that load, the check of replies found a fault in `test_first_year`. A server that was stopping closed its
connections to the store during a step, and the library's `RuntimeError` made it answer `failed`. A closed connection
pool now counts as an unavailable store.
