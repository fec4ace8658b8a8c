# Operators' procedures under the checker

## Problem

Kills, pauses and partitions ran on real processes. Restores, rebuilds and roster changes ran only in
simulated schedules, where a restore was atomic, and the checker replayed charges with the site's own
ledger, which a restore resets. Every broken promise of release 0.1.0 was in those procedures.

## Design

- **Real commands.** Each organization of the test cluster has its own federation file and
  `client.json`, so files are installed one after another, and the commands are those of the manual.
  Half of them are [killed first](killed-commands.md#finding-such-faults). The cluster still counts as
  local, so a restore keeps its tokens; the backup tests cover their revocation.
- **Generations.** Before a store is replaced, the checker reads its log, assignments and pool.
  Afterwards only the restore's own record is new. The first design took everything after the common
  prefix of the two logs, and counted records twice when a newer backup followed an older one.
- **Charges by unit.** Individual charges are in the records. Cohort charges are not, and a restore
  can renumber uploads, so the checker reads each unit's upload from the workers' segments in every
  generation. A bound by time alone would have been simpler, but cannot tell a retired unit from one
  that was admitted again.
- **The alliance's log is a hash chain walked back from its head**, over all entries that anyone
  stored. Truncating a list at each rebuild does not work once coordinators run on a rolled-back store.
- **Progress.** With batches a round can commit and do nothing, so recovery now needs a version and
  picks. For P5, the experts save their queue for the second half of a partition, because queues are
  now usually empty.

## What it found

| Found by | Fault | Fix |
|---|---|---|
| The first `restore-old-store` | The store was rolled back within a second of an answer, before any watermark had it, and the step was answered again. That first answer had not been sent, but a test showed the leak: the mask guard is on one server's disk, so the *other* server sent a second vector under the same masks. | A step's watermark reaches the workers before its vector leaves. |
| `restores`, 3 of 200 schedules | Restores emptied all pools during the first encoder fit. The fit kept the projection and added columns, the weights were not resized, and rounds failed to plan. | Compare the widths too. |
| `combined`, 10 errors in 300 schedules | A site that had left raised an exception when asked to attest the log for a restored one. | It refuses. The first fix was for another line that raises the same message. |
| Porting `wrong-node-clock` | One server with a wrong clock would stall all rounds, because the coordinator kept preferring it. | The next prepare request goes to the other server. |

## False alarms, and changes to the checks

- An answer that a rollback lost before it was sent was reported as a double charge. It is now
  excused, but only if it is in no outbound log, and those are read before every loss.
- At a load average of 115, the client that starts rounds took half a second without a claim for an
  empty queue. It added picks as fast as one site labeled, and no version appeared for 120 s. It now
  waits for a claim that finds the queue empty.
- At the same load, requests timed out after 180 s while the test itself kept both servers stopped.
  That time no longer counts. Each command keeps its own limit of 120 s.
- A leaver refused its last round when the same file evicted another site. That is right, since the
  roster changes, and the manual says that all install the file. The test had skipped the leaver.
- A whole site with a wrong clock now stops rounds by design. The test requires that symptom instead
  of commits.
- The test shut a leaver down as soon as the status showed the new file as accepted, which can be
  before its last round. Rounds then waited for it, correctly. The test and the manual now both wait
  for a version whose `members` omit the site.

## The campaigns

The first had 48 runs. It was stopped after 10 had stalled on the early shutdown of a leaver, and one
on `slow-site`. The second had 82 runs, of which 64 were clean, with 859 faults and 282 procedures. It missed its target of 1,000 faults and 300
procedures without a violation: runs were slower than planned, and three problems remain open.

- **A backup of a rolled-back store is older than its date.** Uploads between the snapshot and that
  backup survive only on the workers. When all disks were lost later and that backup was restored,
  "the files since the backup" omitted them, and their groups were accepted again, with a new privacy
  budget. `backup` should record that its store had regressed, and `restore` should then ask for the
  files since the store's last write.
- **`slow-site` against the 60 s limit.** At a tenth of its speed on a saturated machine, the largest
  site kept a round open for longer in 4 runs. The limit was not changed. We did not measure it on an
  idle machine.
- **P5 under shifts.** In the one history that we read, saves took 0.1 s during the partition, and no
  claim was sent in its second half. The test should keep the site's experts at work during a cut-off.
