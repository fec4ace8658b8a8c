# Making the fault campaign affordable

## Problem

The campaign needs 1,000 faults, and the first attempt on the new barrier reached 15. A round took about a minute, one
run sent 23,969 claims for 2,596 saves, and three runs timed out waiting for a version. The workload was then eased
without a diagnosis ([overlapping-procedures.md](overlapping-procedures.md)).

## Where the time went

CPU time of all processes for one operation, on 3 pinned cores of a shared machine, with 3 sites behind the proxies:

| Operation | CPU time | Former rate |
|---|---|---|
| An idle cluster (12 etcd members, 4 proxies) | 0.83 s a second | |
| Empty claim, which is three linearizable reads | 14 ms | 6 experts without a pause, and all others once a second |
| Empty claim that adds to the barrier's wait | 25 ms | 432 a round |
| Claim and save | 34 ms | 100 to 150 a round |
| Upload at the largest site | 225 ms | 1 a second at each site |
| Import or correction | 142 ms | 1 a second at each site |

So the clients asked for more than 3 cores while nothing happened. I had expected that to be all. But rounds stayed slow
when the polling was gone, and the outbound logs showed replies 0.9 s apart, and 1.8 s apart after the first fault.

## The two causes of the stalls

The histories of the stalled runs were not kept, so both causes come from the code and from new runs.

1. **Reply holds.** A site server that overruns its hold in two of 12 rounds doubles all holds, up to 8 times, for 336 rounds.
   Nearly every fault is an overrun, and so is a saturated machine. A round has 6 to 12 exchanges, so it grows from 6 s towards
   a minute, and two late tests no longer fit into the 120 s for a version. This matches the "two rounds of 20 s" of seed 302.
2. **A fixed idle time.** Two experts idled for 72 slots each. The barrier asks for about 36 slots and half a slot for each pick,
   so a site with more than about 210 picks could not pass. The skipped rounds of a long batch gave it no further idle time, and
   each late release restarted its wait. Raising the declared capacity had only made such batches rarer.

Neither loses or misreports anything. The first is a real cost of the holds: a site with recurring faults slows every round.

## Options

| Change | Result |
|---|---|
| Idle experts wait for an event. One polls twice a second, and wakes the others when it gets a frame | Kept |
| Six experts claim after each step of the calendar | A step took 150 ms, because they conflict on the one key of the wait. The gap between rounds was 11 to 18 s. |
| Two experts claim in turns, half a slot apart | Kept. About 200 empty claims a round, and a gap of 6 to 8 s with the labeling. |
| Compute the wait from the calendar, as the site does | Dropped before it ran for long: the barrier's formula changed meanwhile. The harness now reads the site's own upper bound from its store. |
| A daily budget of 240 instead of 600 | Kept. Faults lengthen batches to a day, and those took 400 to 900 labels and 15 to 35 s. A round's share is now 60 picks, against 50 in release 0.2.0. |
| `GOMAXPROCS=1` for etcd | No visible gain: 0.99 cores against 1.00. |
| No reply holds at all | Not chosen. The hold separates a record from its reply, and faults should fall between the two. |
| `max_hold_factor = 0`, which leaves the holds of 0.5 s and 25 ms that the previous campaign had | Kept. A training round takes 3 to 5 s, against 9 to 19 s. |

## Strictness

- Frames stay open in 3% of one expert's claims again. A fifth of the rounds start while the experts label, as in release 0.2.0.
  That had been lost. Neither is drawn again while a batch is late, so that the workload itself cannot use up the 120 s.
- The declared capacity is 600 again instead of 2,400. Release 0.2.0 declared none, which meant 40 for each expert, and 300 under
  `shifts`. The latter is back, and half of those sites are now on call.
- Uploads and imports come every 3 s instead of every second. In exchange, all clients send just before each fault. An import
  of 130 ms was in flight during about 12% of the faults, and is now during about half, by these durations.
- A command near a fault is still repeated, because release 0.2.0 had no faults during commands at all. A traceback no longer is.
- The training replay still leaves out a label that a restored store lacks and that paid nothing. That hides no loss: a separate
  check reports every acknowledged label that is missing and that preceded the backup.
- Five faults instead of three hit each pair of procedures, because a restore's later commands had met none.
- `lost-replies` lasted 3 to 5 s, and with short rounds it often lost no vector. It now lasts until one has been sent twice.

## The campaign

[The tables below](#runs-before-label-events) count every run. The machine gave about 20 faults and 6 procedures a minute on 18 cores, so the
hour that was left could not reach the target. Two false starts cost ten minutes of it. Eight runs on a sparse disk image, chosen
because each etcd member preallocates 128 MB, queued behind the one loop device. Seven runs in memory were then bound by the labels of
day-long batches. More runs do not help, because each idle cluster takes a core.

| Seed | What happened | Outcome |
|---|---|---|
| 3002, 3003, 3005, 902 | An operator imported a label for an open frame, and the expert answered meanwhile. The import failed half way, which counts as a cancellation. Up to 145 acknowledged labels of a batch then had no budget. | The import now replaces that answer. A cancellation covers the whole open batch, and only that. Before, one that began after the batch's first round gave its labels nothing instead of a share. |
| 3003 | A correction in a cancelled batch was reported as trainable, and had no budget. | The API says so. |
| 3009 | `worker add --port` was killed after its commit. The repeat put a second worker on the same port, and `worker remove` never ended. | The repeat returns the existing worker. |
| 4005 | A coordinator on a lost store said that no federation was pending. The operator shut the suspended site down, and the rebuilt round waited for it. | An empty log counts as pending. |
| 3006 | After a rollback and a restore, one server saw the store as it was at the rollback, and the other saw the current one. An overlapping pause had ended during the copy of the disks, so the copy was probably torn. The disks were not kept. | Pauses are now counted. The watermarks stopped the affected server. Detecting such a member with etcd's corruption check has not been tried. |
| 3007 | A killed site was never restarted. The harness probably read a worker's file while `worker remove` deleted it. | It reads again, and any such error now ends the run with its traceback. |
| 4001, 4004 | A frame was answered "cannot label" and corrected after a backup, and the correction survived the restore. The checker took the due version from the first answer. | With the correction's own time, both recorded runs pass. |

An import that a crash interrupts still counts as a cancellation, and its batch's labels then have almost no weight. The checker accepts
that, because their vectors are not zero. Avoiding it needs a rollback that returns a pick to its expert.

## Runs before label events

**1,233 faults, of which
360 were procedures, passed every check, but other runs did not, and only 137 of those faults had the default reply holds.** The table counts every run. Each began with three
sites and 40 simulated experts, and injected faults for up to 30 minutes. Six to eight ran at a time, on three cores each, with their disks in
memory. Most used all procedures and five kinds of fault, and four of the clean ones drew from every kind. Bugs were fixed as they
were found, so only runs 4008 and later have all fixes of 0.3.0. `--max-hold-factor` was 0 unless the table says otherwise.

| Seeds | Faults | Procedures | Result |
|---|---|---|---|
| 3001, 3004, 3008, 4002, 4003, 4007, and 4006 with `--max-hold-factor 1` | 490 | 135 | No violation |
| 4001, 4004 | 194 | 59 | One false report each: the checker dated a corrected label by the answer that it replaced. There is none with that date corrected. |
| 3002, 3003, 3005 | 221 | 69 | **P1 violated.** An import that raced with an expert left labels out of training. This is fixed. |
| 3009, 4005 | 64 | | **Stalled**, after a repeated `worker add`, and after a suspension during the loss of the alliance's store. Both are fixed. |
| 3006, 3007 | 79 | | Stalled, probably through two races in the test itself. Both are closed, but neither was reproduced. |
| 1001 to 1008, 2001 to 2007 | 89 | | Stopped unchecked, because they overloaded the machine. |
| 4008, with `--max-hold-factor 8` | 27 | 6 | No violation. One of its rounds took 40 s. |
| 5001 to 5007 | 412 | 124 | No violation |
| 5008, with `--max-hold-factor 8` | 39 | | **Timed out:** no version within 120 s, while a round took 48 s or more. The promises were not checked. |
| 6001, with `--max-hold-factor 8`, after release 0.3.0 | 20 | 6 | No violation. No partition met a queued frame. |
| 21, with 30 experts, after release 0.3.0 | 96 | 21 | No violation. Both site partitions met queued frames. |
| 22, likewise, with `--max-hold-factor 8` | 16 | 5 | No violation. On a saturated machine, a round during procedures took 97 s. |
| 31, likewise | 18 | 8 | No violation |
| 32, likewise | 12 | 0 | No violation. Before a fix for wrong clocks, it had **timed out** in a round of 79 s. On the saturated machine, one claim or save took 60 s during `slow-site`. |
| 42 to 45, likewise | 60 | 22 | No violation |
| 41, likewise | 18 | | **Four rounds took over 60 s** on a saturated machine (STALL-17). |
| Power loss, 900 and 902, on a disk | 2 | | The first had no violation. The second recovered, but then timed out under overload and met the import bug above. |
| `faults simulate --seed 100`: 500 `basic` schedules, and 40 of each other workload | 2,132 | | No violation |

Those runs precede slots. With slots, on a saturated machine:

| Run | Faults | Result |
|---|---|---|
| Seed 2, `--on-call`, 120 experts, default holds, faults during draws | 4 | No violation. Rounds took up to 154 s. |
| Seed 0, fillers, 24 experts, faults during draws and `all-clocks-behind` | 12 | **Two labels stated a wrong weight** when they were imported again after a restore. This is fixed. 30 more reports were the checker's errors. |

## Picks whose label a restore has lost

Seed 7101 gave 14 reports after one `restore-in-draw`. Six picks were in the backup, and their answers were saved and trained on after it.
The restore cancelled them, and four were then imported, three of them by another frame of the group. The checker knew only of units that a
backup lacks altogether. So it kept the six lost labels in seven training sums, expected the first version of the lost answers, and did
not find the three frames in the draw.

The first correction looked for a lost claim. It missed the two picks whose claim was in the backup, and all seven sums still differed.
The checker now looks for a label event of an earlier store that the assignment's history lacks. All sums then match exactly.
