# Migrating a running federation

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

## From 0.2.0 to format 3

Format 2 has a subset of the new fields, so its log could simply have been continued. Three things ruled
that out: a pending step belongs to the old learner, the new admission rule replays old openings into other
cohorts, and the barrier's noise has another key. So both old formats are replayed into the current types,
and share one conversion and the snapshot installation above. Format 2 is replayed by the current rules
with two corrections, and a test compares the result with the state that 0.2.0 computed at 27 stops. A copy
of the old rules would have been about 400 lines.

| Question | Rejected | Chosen |
|---|---|---|
| The open batch's wait | A restart fails the first test for certain, and a second draw is a second charge. | Keep the noise and the counted slots. |
| Claims that 0.2.0 no longer waited for | Cancelling them. The rolling upgrade then refused an expert's valid label with 409. | They stay answerable, and the barrier skips claims of earlier batches. |
| A batch that was closed, with training interrupted | Trusting the coordinator, although a site may lack the barrier's sum. | Reopen it. The same test passes again. |
| An interrupted encoder fit | A restart, for which the pool has too little budget left. | Continue it. |

Real processes also showed that a new site never sent `version_mismatch` for a step of 0.2.0: the reply
hold decoded the old entry and raised an error.

### The model

The old classifier is the prior of the new running means. That was enough at 64 and 128 features. At 9,
`shuttle_rare` collapsed as the means replaced the prior. Average precision of seed 0, upgraded after three
days at 0.957:

| Learner | Conversion | First version | Day 1 | Day 4 |
|---|---|---|---|---|
| Running means | The old information as the precision | 0.957 | 0.598 | 0.795 |
| | The same, with candidates removed from the export | 0.957 | 0.600 | 0.798 |
| | 10 times the precision | 0.957 | 0.935 | 0.880 |
| | 100 times | 0.957 | 0.958 | 0.928 |
| With gradient steps between classes | The old information | 0.768 | 0.704 | 0.831 |
| | 50 times | 0.768 | 0.858 | 0.906 |
| | **(64 / width)² times, also as the precision of the gradient steps** | 0.957 | 0.962 | 0.838 |

The first guess, that noisy candidates outranked the confirmed components, was wrong. A factor of 10 at all
widths slowed the first days of `fashion` (0.698 against 0.725 on day 2), so only narrow models get one. It
was chosen on these three scenarios, and tested on no other.

The loss on day 4 remains. From scratch, the new learner reaches 0.69 and 0.89 on this scenario after 11
days, and 0.2.0 reaches 0.95 and 0.98, so a conversion can only delay the gap. Without gradient steps seed 0
stays at 0.958, but seed 1 still falls to 0.790. Keeping their precision through encoder changes altered
nothing.
