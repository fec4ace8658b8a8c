# One replicated log, with no leases

## Problem

A retried step must resend the same bytes, a paused leader must do no harm, a rolled-back store must
be noticed before noise is drawn, and a round must survive a killed node within 5 s. The starting
design had a separate mechanism for each: leases, stored plans, stored messages, and a hash chain
compared at roll call.

## Options

Only the third was built. The first two were rejected on the figures given here.

| Option | Assessment |
|---|---|
| A lease for each leader, and fenced writes | The fence is needed anyway, so the lease adds only liveness. It also sets a floor on failover: the successor waits for the lease to expire, although a killed process resets its sockets at once. |
| Separate keys for plans, messages, charges and round state | Each needs its own recovery and retention, and the auditor and the fault checker would each have to reassemble the order. |
| One log that every site mirrors, with state as a fold (chosen) | Retry, failover, audit, regression check and retention are one mechanism, `store/log.py`, used by both sides. A step costs one write at the coordinator and one at each site. |

## Decisions inside the log

- **The head key is the fence, not the record key.** "Create record i if absent" is simpler, but
  after retention has deleted record i, a replica that was paused long enough would create it again.
- **The roll call is not an entry.** In the first sketch it was. A federation file that one site never
  approves would then be stuck in the log. Outside the log, the roll call is evaluated again when
  the file changes, and it saves a durable write at every site.
- **Sites receive the model and verify it; they do not derive it.** Different BLAS builds would give
  slightly different models under one version number, and the differences would accumulate.
- **Search and pacing state travel in the entries.** Only the coordinator runs those algorithms, so
  they can change in a later release without changing the meaning of a stored log. Sites check what
  matters to them: the charges, and the padded total against the budget.
- **Pool-wide charges are public.** Every round has a cohort, even an empty one. With cohorts only
  for rounds that had uploads, the rule "all cohorts newer than the newest exhausted one" would make
  a unit's participation depend on other units' uploads.
- **In-round charges enter the ledger when the round closes.** Otherwise a rescan after a failover
  would exclude units that the first histogram had counted.
- **Commit effects precede the commit record.** Assignments and label stamps exceed one
  transaction. They are idempotent and the alliance has already committed, so a crash repeats them.
- **A departure restarts the day's count.** The reservation sums the day's total over the current
  members. A site that left at noon would take its assignments out of that sum, and the day could
  exceed the budget. Carrying the public bound over costs one extra pad on that day. The first
  version did not tell pacing about the carried pad, and 12 reservations in a row were refused.
- **Site quotas are an exact local top-k.** A private search for a quota of about 5 would be all
  noise, and an unfair baseline. The exact version is outside the privacy argument, so deployments
  refuse it.

## One noise scale

Exact discrete Gaussian draws cost about 15 µs each, and they can be drawn ahead only if the scale is
known ahead. With the honest noise fixed at 2^24 and the signal scaled instead, one reservoir serves
every step, rounding error is negligible, and a charge is the integer |v|², so the ledger has no
floating point.

## Restore from a backup

A restored site cannot know which units it charged or assigned after the backup. Bounding the lost
charges from the public log is possible, but any unit may have been assigned, so the whole pool is
retired if any step was missed. Answering a pending step again with an empty contribution was
considered and rejected: the difference of two messages under one mask is that site's vector with
two shares of noise. The round is aborted instead.
