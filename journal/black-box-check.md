# Checking the manual from outside

## Problem

`faults run` imports the product's own types and reads its stores, so it shares the product's
assumptions. The earlier black-box clients only killed nodes, and expected a version from every round.
They covered no restore, suspension, import or correction.

## Design

[`experiments/black_box/`](../experiments/black_box/) was rewritten from the manual alone.

- **One replica fails in all five organizations at once.** Killing one node at a time needed 19 faults
  for two organizations. Now three faults cover every node.
- **A frame's features follow from its id**, so every claim and exported label is compared exactly.
- **A restore excuses only what overlaps the time from its backup's start to the loss of the disks.**
  It never excuses a second expert. Afterwards, a new frame of each claimed group is uploaded.
- **The last step lowers the budget**, because a budget that lasts for the whole run is never reached.
- **Each of the 32 checks has a mutation** of the history that it must detect. A check that examined
  no case counts as a failure there.

## First run

At bd21834: 106,054 requests, 17 faults and 3 restores in 26 minutes, at load averages of 25 to 90. No
promise was violated. The checker was wrong twice, and both were corrected on the same history:

| Reported | Cause |
|---|---|
| 8,880 lost labels | It looked for imported labels in `/v1/assignments`. They are only in the lists of labels. |
| 3 lost labels, 12 lost claims and one 404 at a restored site | It took the time of the disk loss before the kill, which came a second later under load. All were acknowledged before the disks were erased. The time is now taken after the processes have exited. |

The day ended at 10,346 assignments with a budget of 12,417. Each of three restores, a suspension and a
removal carried the noise of the day's bound over, which is about 420 labels each time.

## Final run

At 2cd5d71 the machine was overloaded again, so four steps were skipped after 560 s and then ran on a
second cluster. P1 to P5 held in all 72,366 requests, but one sentence of the manual did not. It said
that a site finishes an erasure when a node is back. With one worker down, `frames erase` fails after
about 10 s and records nothing. The first run had passed this step, presumably because the worker was
back within those retries. The manual was corrected, and the product was not changed. The step now
kills the worker after the erasure has started, which is what the manual still promises.

That step then ran alone, at 7929cbb. The erasure finished by itself after 114 s and the erased frame
was gone, but two segments still held the group's id: a camera had uploaded a new frame of the group
after the erasure began. The check was left as it is, so it fails whenever the workload does that.

## Review of three changes to the fault checker

| Change | Finding | Now |
|---|---|---|
| A lost record that was never sent may be answered again | Right, but "never sent" meant "absent from a rotated log at the end of the run", so missing evidence excused a reuse of masks. | The log is read whenever servers stop, and after each recovery. |
| A wrong clock at a whole organization need not let rounds commit | It asserted nothing in its place, and also excused the coordinator's clocks. | A site must be awaited with `invalid_time`. Rounds must commit with wrong coordinator clocks. |
| Recovery requires a new version | Stricter than a commit, but an empty manual batch also publishes. | Picks must be released too, and a restored site must get a frame. |

## Overlapping procedures (0.3.0)

The 0.2.0 clients ran one procedure at a time under manual rounds, and missed every fault that needs two.
The run now starts under the scheduler, and nests a class change, an erasure and two restores inside a
suspension. Procedures are nested and not run in parallel threads, because `cluster up` restarts all
stopped nodes, including the servers that a restore needs stopped. With the real clock, the first
scheduled batch has its deadline a day later, so the run switches to manual rounds to get versions.

The clients follow the manual. The source was read only for the timing fields of the federation file and
for the meaning of the waiting reason `pending`.

A trial run, which was stopped early, got no scheduled pick. `rounds start` had joined a scheduled round
that was in progress, exited with status 0, and admitted no upload. The API page documents the join, but
the deployment guide's advice fails in that case. It is likely with a round every 10 s, and rare with one
every 30 minutes. The client now pauses the schedule first, so it no longer tests this case.

The last run used 2c3200b, at load averages of 30 to 80. It had 27,251 requests, 9 faults, 3 restores, 2
erasures and 48 committed rounds, of which 7 were scheduled, in 731 s. P1 to P5 held. The day ended at 4,789
assignments with a budget of 6,487. The longest claim or save during the failure of a replica took 5.0 s.

Nine of the 16 steps were skipped at the time limit: paused replicas, a paused site, empty replica disks,
the second set of killed replicas, the kill of all nodes, two single restores, the removal of a site, and
the erasure with a stopped worker. The last of these has never run in its present form.

The new check `site named without a fault` was corrected twice after it had reported. It took its list of
waiting reasons from the runbook, which omits two:

| Reason | Seen | Now |
|---|---|---|
| `pending` | In the trial run, for sites that had not replied yet | Allowed |
| `restored` | Once in the last run, at the site that had just been restored | Allowed only for that site, until 30 s after its restore |

All 34 checks examined at least one case, and each has a mutation. But `mutate` hit a timeout of 110 s on
this history, so it has not yet shown that the changed checker detects them.

## Scheduled batches

The previous run closed no batch under the scheduler, so it tested neither the barrier nor a change of day.

| Option | Result |
|---|---|
| The real clock, rounds of 10 or 30 s, and 3,000 labels an hour for each expert | `federation show` gives a model only every 20 minutes. Experts on call get 10 minutes to respond, whatever their speed. |
| A calendar that advances with the experts' claims, and 60 labels an hour for each expert | 4 models in a shift of six hours. With reply holds at 8 times their length, a training round took a minute. |
| The same, with 200 labels an hour for each expert and `max_hold_factor = 1` | A model in every round, about every 15 s. This was chosen. |

The calendar needs the `clock_file` of `node.toml`. The source was read for that file's format, and searched
for `admission_days`. Versions now get a timeout of 240 s instead of 120 s, because late batches are tested
at doubling intervals. That was set before the run, and the longest wait was 113 s.

The run used 126290b, at load averages of 20 to 57. It began with the second option. After about six minutes,
the federation file was edited by hand to the third, which the clients now set from the start.

It had 102,669 requests, 19 faults, 5 restores, 3 erasures, 882 imports and 1,073 corrections in 1,540 s, over
six calendar days. Of its 53 versions, 43 came from scheduled rounds. None of the 35 checks found a violation,
and none was changed after the run. The fullest day had 2,318 assignments with a budget of 2,400. The longest
claim or save during the failure of a replica took 12.2 s. The removal of a site missed the time limit by 8 s,
and then ran alone on a new cluster, with 8,221 requests and no violation.

The run also showed these, which break no promise:

- Four rounds were aborted, each just after a restore, with no `note`. The next round came 30 minutes later.
- The three days with restores assigned 1,421, 1,579 and 1,776 frames, and the others 2,215 to 2,318.
- With `max_hold_factor = 1`, servers still logged that "holds are now 8 times as long".
- The round that closed the late batch took 40 s, while a usual round and its labeling took 15 s. The cause is unknown.

`mutate` now parses the history once, and runs only the affected check in a fork for each mutation.
It detected all 35 mutations of the long run in 38 s.
