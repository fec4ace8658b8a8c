# The security log

With one operator's token, a trial exported all labels, created an operator, changed the production threshold and erased a
pack, and no log gained a line.

## Where events are stored

| Option | Outcome |
|---|---|
| Only the nodes' standard error | No API, not in a backup, and lost with a host. Kept as a second output, since collectors already read it. |
| A file on each server | Two partial logs that an API must merge, with a third replication scheme. Not built. |
| **Keys in the organization's store** | Replicated, backed up, and merged by a restore like any other immutable key. |

## No change without its event

| Option | Outcome |
|---|---|
| Write the event after the handler | A crash in between leaves a change without an event. |
| Add it to the request's fenced transaction | Atomic, but the result (an erasure's id, an estimated threshold, an import's counts) is not known yet. Imports and erasures also write before that transaction. Not built. |
| **Write `started` before the handler, and the outcome after it** | Two more commits for each operator's change. It needs nothing from a handler, so it covers future ones. |

A `started` event waits 5 s for its outcome to replace it, so that most changes have one line. A 503 stays `started`, because
the store may have applied the change. The event is written after the fence has read its scope: before that, the 412 that each
new `Client` gets would have been logged as a failure.

## A cursor that misses nothing

Keys that sort by time fail a collector: one replica can commit an earlier time after the collector has read a later one. etcd's
revision is in order, but a listing cannot start at one, and a restore changes it. A counter in each writer's transaction would
make changes conflict with a flood's events. So writers use pending keys, and any server numbers them in batches. The numbers
start at the system time in microseconds, so a cursor stays valid after a restore from an older backup.

## Floods

A refusal does not wait for the store. Equal refusals share a counter, there are at most 100 counters and an overflow counter for each
account, and a token bucket limits the events that they become. No count is dropped, only delayed.

A fixed number of events in each window was rejected by calculation: 20 sources in 10 minutes allow 4.7 million events, or 1.4 GB,
within the retention. A cap on the log's size would let a flood push out older events. The bucket allows 576,000 anonymous events
from two servers in 400 days, about 170 MB.

Exports needed a bound too. An expert may download a model 1,000 times a second, and the review page polls the labels.

## What an event says

`details` is an allowlist of field names, and error texts are omitted, since they quote frame ids. A denylist would have leaked
the first new parameter. The two recorded ids are the unit's hash, which an erasure keeps anyway, so no event is ever rewritten.

## Commands

`federation install` runs before the store's first start, `keys rotate` restarts it, and `restore` replaces it. So a command appends to
a file, and the servers import it. The option that names the organization's directory does the recording, so a new command cannot omit it.
The first version replaced the file atomically. That rewrote it for each event, and added a rename to the side effects that the tests
of killed commands count. `serve` is left out: a restart loop would flood the file, and systemd logs it.

## Retention

Deleting everything before `now - 400 days` would let one wrong clock erase the log. The hourly pass deletes at most two hours of events.

## Cost

Three alternating runs before and after the log and single sign-on, each with a whole local cluster and its client on 2 cores of a busy machine.

| | Before | After |
|---|---|---|
| Server CPU for `GET /v1/session`, µs | 428, 416, 370 | 394, 394, 382 |
| The same with an unknown token and a new `X-Forwarded-For` each time, over 5,000 requests | 702, 742, 510 | 942, 890, 818 |
| A verdict with a camera's token, p50 in ms | 7.8, 7.9, 7.2 | 8.1, 6.6, 6.8 |
| The same, p99 | 28.5, 18.4, 13.2 | 22.5, 12.1, 13.7 |
| `POST /v1/accounts`, p50 in ms | 28.6, 27.8, 22.7 | 42.2, 33.8, 29.9 |
| Uploads of one frame that get 429, of about 4,000 offered in 4 s | 601, 1,339, 1,387 | 373, 1,444, 1,900 |

Two cores cannot take 1,000 uploads a second, so the last row shows only their overload. On 32 idle AMD EPYC cores,
`python -m benchmarks.storage.small_uploads load:1000:both --seconds 10` accepted 795, 828 and 832 a second before, and 827, 811 and 842
after, in alternating runs. The p99 was 543 to 610 ms before, and 520 to 562 ms after. The one upload process was the limit in both. The store is safe from a flood, but the
server's event loop is not: in one run of `benchmarks.latency.label_save --sites 3 --experts 12 --phases idle flood`, whose flood shared those cores and reached
288 requests a second, the median save rose from 34 to 56 ms.

## Accounts on the workers

A restore merged every worker's copy of the account table, so one compromised worker could add an operator, or revive a revoked token with a
higher generation. Taking only revocations would lose all accounts since the backup. A MAC needs a key, and a restore needs none so far. So an
account must be valid under each worker's copy. A worker that was down while an account was added costs that account, and a site with one worker gains nothing.
