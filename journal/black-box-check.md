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
