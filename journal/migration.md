# Migrating a running federation from 0.1.0

## Problem

The log, the ledger and the learner all changed. Organizations upgrade at different times, with logs up to
two entries apart, and the new prepare phase needs a bit-identical public state everywhere.

## Options

| Option | Result |
|---|---|
| Require everyone to stop between rounds | One operator's mistake would wedge the alliance. |
| Keep the old protocol until all have upgraded | Keeps the old validator and learner in the product. |
| Send the missing old entries, and let each member convert | Keeps old messages on the wire, and one differing floating-point bit in the conversion would stall all rounds for good. |
| **Each converts its own store. A site then checks the coordinator's result against its own, and installs it** | Chosen. The check covers what privacy rests on, and not the weights. |

The first three were rejected on paper. Only the log changes format, so labeling never waits for the
migration. The head's new encoding is unreadable for 0.1.0, which fences a replica that was left running.

## What needed care

- **Delta.** Both releases pay for δ through ρ, at different rates: 0.2δ for 11% of the cap, and 0.15δ for
  26%. Copying the charges would have kept ρ within the cap, and let δ exceed it.
- **Old backups.** An old label step had no public maximum. The migrated bound grows by a whole cap for each
  index up to the last such step, so the restore code needs no special case.
- **The first batch.** Training at once would publish the labels of whichever shift had just worked. The old
  queues form an open batch instead.
- **An old coordinator** cannot decode `version_mismatch`, and would show the site as unreachable. The site
  answers `invalid_plan`, which the old runbook explains as differing versions.
- **An interrupted epoch.** The first conversion kept only the finished components, although the labels had
  paid for the opened steps. Average precision on the fixture's task, 4 features and one defect:

| Stopped | Last old version | First new version |
|---|---|---|
| Before the epoch | 0.892 | 0.899 |
| At its last step, opened steps dropped | 0.892 | 0.894 |
| At its last step, opened steps kept | 0.892 | 0.921 |
| After it | 0.935 | 0.940 |

## Real processes

A local cluster and a four-organization deployment of 0.1.0, on etcd 3.4.16, were upgraded under the fault
workload, one with a site first and one with the coordinator first. Neither gave a violation of the
checks that need only the history and the assignments, and every site's audit passed. The checks that
replay the log cannot cross the upgrade, so the fixture tests add up each unit's old and new charges.

The deployment's first complete run published nothing for 300 s, although rounds committed. The cause
was the workload: one expert holds a claim for three versions, and on real clocks a
manual batch waits an hour for a claim.

## What remains

A site that missed the last commit stores that version from the converted state, so its weights can differ
from the other sites' in the last bit.
