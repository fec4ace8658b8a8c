# Sites verify the coordinator

## Problem

The first release trusted the coordinator for sums, time, thresholds, retention and snapshots. Its
digests hashed a re-encoding, so any new field changed them. A plan that a site refused could not be
aborted, because the abort followed the refused entry in the log.

## Authenticating replies

| Option | Verdict |
|---|---|
| Ed25519 signatures | Each site needs a new key in the federation file, so a released file could not be kept. |
| Signatures by the TLS certificate | It differs between a site's replicas and is renewed while entries are still needed. |
| A linear hash of each vector, so that sites need not receive the vectors | It would be a new cryptographic construction, and colluders know its key. |
| **One HMAC for each member, from the X25519 secrets of the masks** | Chosen. No new key, and 16 bytes a member. |

A MAC cannot convince a third party, which nothing here needs: sites are honest but curious. Every site
receives all nine vectors and adds them itself.

The prepare reply covers a digest of the whole public state. That replaced a quorum rule for
snapshots: one tag suffices to install one, because no vector is sent until all members have tagged
the same state. It also replaced the stored approvals of a federation, since a site's own tag is its
consent.

## Aborts

Signed replies do not stop a coordinator that sends a label step to one site, aborts, and repeats:
that site's labels are drained, and the next sum holds only the others'. So a site that receives a
step together with its abort computes the step and pays for it, and sends nothing.

An abort undoes the model change of the previous entry. A site can therefore pass over an entry that
it cannot reproduce, and no refusal blocks the log. The first draft had two kinds of abort, with and
without the undo. One kind is enough once a round that trains ignores an operator's abort.

A commit carries no model change and no plan. The last step of a round carries both, and is an empty
confirmation if there are no picks. This costs an idle round one exchange. Without it, the coordinator
could publish a version that a site then refuses.

## Clocks

Time in the log was monotone, so one round with all clocks 30 days ahead froze the budget day, and
would also have expired the pool. Now time may go back if the tagged clocks say so. The bound of each
day is kept, and picks under the wrong clock count against both days. Units age on a separate clock
that advances at most a day in a round. The cost is that a round needs all clocks within 5 minutes,
where a minority used to be ignored: cutoffs are taken by each site's own clock, so a wrong clock would
single that site out.

## A review that was told to break it

| Attack | Outcome |
|---|---|
| An unauthenticated snapshot, presented as the upgrade from 0.1.0 | Fixed |
| Forging the results of an aborted step | Fixed |
| Using a prepare reply across midnight | Fixed |
| Timing a site through a second request, sent while it computes | Fixed |
| A false claim that a site's store has lost entries | Open: it stops labeling there, and reveals nothing |

A second review found that each of the four fixes was partial:

| Remainder | Outcome |
|---|---|
| An upgrade snapshot could remove the barrier's noise, lower the day's count, or give a new site a model | Fixed |
| A prepare request that waited for the lock across midnight admitted one site's uploads | Fixed |
| An unplanned step that is aborted still costs budget | Open: nothing is released |
| A second request times the store write, though not the computation | Open. Holding the lock until the reply would leave the other replica as a clock. Records of a fixed size would close it. |
| Late labels are cut off when the label step arrives, which the coordinator chooses | Open. The prepare phase should set this cutoff, as it does for imports. That changes P1's mechanism and needs its own fault campaign. |

Each fix has a test in `tests/protocol/`.

## Mistakes

- The ledger first used dictionaries with integer keys, which the deterministic encoder refuses. It
  failed only at the first snapshot, 16 MiB into a run.
- The rewrite dropped the exclusion of imported units from the pool. An existing test found it.
- Replies to a retry were not delayed, so a coordinator could have timed a site through its second replica.
