# Traffic that is linear in the sites

## Problem

With 100 sites on separate machines, the coordinator's host sent 1,320 MB in a round and 11.4 GB in the first, and each
of the two coordinators used 0.7 cores. There were four causes.

1. Each site received all n vectors, and a MAC for each of the n² pairs of members.
2. Each request was encoded again for each site.
3. The standby took over after 1 to 3 s without a new entry, unless replies were held. At 100 sites every exchange was longer.
4. Each ping listed the stalled sites by scanning all connections for each awaited site. That is cubic in a heartbeat period.

## Proving a reply

The plan was to keep the pairwise MACs and to give each site only its own. I dropped it on paper, because of the rebuild of the
alliance store: a site that lacks the last entry needs its own tags, which then exist only in the lost store.

| Option | A rebuild | An invalid proof (STALL-60) | Verdict |
|---|---|---|---|
| Each site gets its column of MACs, and senders repeat them on request | Needs a new request, and fails if a sender is evicted | Enters the log, since the coordinator cannot check a MAC. An abort cannot pass it without charging some sites and not others. | Not built |
| Ed25519 keys in the federation file | Works | Is kept out of the log | Every released file would need a new key from every member. |
| Ed25519 keys that are announced under the MACs | Has the first problem for the announcing entry | Likewise | It needs a durable key directory at each site. |
| **XEdDSA with the existing X25519 key** | Works | Is kept out of the log | Chosen |

XEdDSA is Signal's specification for signing with a key that also serves X25519, and `xeddsa` wraps a C library for it. Signing
takes 0.5 ms and verifying 0.1 ms, so 100 sites cost each site 10 ms for a short sum. In return every site gets the same bytes, and the
coordinator encodes them once.

I first derived the nonce from the message, so that a retry had the same bytes. The specification forbids that: a glitch in one of two
signatures of the same message reveals the key, which here also makes the masks. An independent review found it. The nonce is now random, and
two tests of retries ignore the signature.

## Proving a long sum

`max_colluder_count` + 1 verifiers get the vectors and sign the step's digest with the total. One of them is honest. No site evaluates
the next step without these signatures, also if an abort follows, and every log keeps them.

- They sign the total and not the next entry, since each site repeats the plan anyway. So a verifier keeps no state.
- A site accepts any members as verifiers. The coordinator asks those that replied first, and can later skip optional ones.
- The entry first kept every signed reply: 20 KB of a label step's 36 to 43 KB at 100 sites. It now keeps only the receipts, with
  which a rolled-back site learns of its loss. A site refuses other fields there, since nothing authenticates them.
- The barrier and the clocks are always verified directly.

The exchange costs a round trip and a hold, about 0.25 s, and a verifier's link has the slow start that every site's had. So it saves time only
if the coordinator's link is the limit. The rule is that it must save 8 MB. An ordinary round of nine sites then has no such exchange, at 64 or at 768
features. With 4 MB, the sums over tails at 100 sites would save 5 to 7 MB each, which is 50 ms at 1 Gbit/s, and cost 0.25 s.

Integers stay at 64 bits. The largest sum that the accounting allows needs more than 32, and a modulus for each query would need a bound on the number of units, which is private.

## Bytes and CPU

`python -m benchmarks.traffic`: 300,000 ungrouped frames of 64 features, manual rounds that train and pick, and the encoded requests of one
coordinator. The old code is commit 5dd9495 with a raised site limit and three later rounds. The new code has five. Its learner had changed
slightly in between.

| Sites | First round, old | New | Later rounds, old | New: median (range) | Replies | A site's CPU in a later round |
|--:|--:|--:|--:|--:|--:|--:|
| 9 | 44 MB | 44 MB | 1.7 to 1.9 MB | 1.6 MB (1.6 to 1.9) | 0.14 MB | 0.08 s |
| 32 | 500 MB | 93 MB | 21 to 23 MB | 5.7 MB (4.5 to 30) | 0.5 MB | 0.12 s |
| 100 | 5,026 MB | 283 MB | 491 to 835 MB | 38 MB (25 to 54) | 3.8 MB | 0.24 s |
| 128 | | 355 MB | | 49 MB (38 to 60) | 5.4 MB | 0.36 s |

A site's CPU time has hardly changed: signatures replaced the additions. Nine sites with 768 features need 171 MB, and then 2.4 MB a round.

**The target of 50 MB is missed in a large alliance's daily round** (`--daily`). It trains on a whole day's labels in eight steps, and admits uploads:
75 to 96 MB at 100 sites. A label step costs 2.3 MB for the verifiers, and about 3 MB for the total and the learner's arrays. Fewer steps are the remedy.

With `--real-coordinators`, 100 sites have 400 TLS links to two coordinator processes. The machine's load average was about 30.

| | Active | Standby |
|---|--:|--:|
| Written in the first round, with heartbeats and the store | 296 MB | 10 MB |
| Written in three later rounds | 58, 47, 28 MB | 3, 4, 2 MB |
| CPU in those rounds, beyond the idle rate | 2.3, 3.2, 1.5 s | 0.4, 0.8, 0.2 s |
| Idle | 0.2 cores, 0.14 MB/s | The same |

No request was repeated. Between two exchanges the coordinator needed about 5 ms to compute and 5 ms for its store at nine sites, and 10 and 7 ms at 100.
The sites of this benchmark compute one after another, so **the round time at 100 sites is not measured**. Heartbeats are now the largest cost: 260 MB
in 30 minutes from each coordinator. Their period is the latency of a request for the latest model version, so I left it.

With real sites, three cores carried 12 of them: 89 nodes, 128 features and no holds. Three sums of the first round had verifiers, the standby
completed no exchange, and all picks matched a second scan. Its rounds of 11 to 13 s measure only the saturated cores. With 16 sites a store timed out.

## The standby

The driver rewrites one key every 0.25 s, and the standby reads it with the round and the log's head in one request. It takes over after 1 s without a
change. The heartbeat stops while a site fails, is silent on this coordinator's links or has passed its reply timeout, because the standby may reach it.
Planning moved to a thread, so that a long fit stops no heartbeat.

In `benchmark round` with five sites, holds and 100 ms round trips, I killed a coordinator after the tick, and the two took turns. Four ordinary rounds took 1.8, 3.4, 3.1
and 3.2 s, and one without a kill 2.2 s. All 40 nodes shared three cores. A round of twelve exchanges took 17.2 s with a kill, and 17.4 and 17.9 s without.

At a load average above 100, the benchmark's sites missed their heartbeats, and both coordinators then spent a third of their time encoding the request
for each retry. The link now keeps the last encoding.

## Other costs at 100 sites

| Suspect | Finding |
|---|---|
| `federation install` | A cache of calendars had 64 entries, so beyond 64 sites it evicted each before its next use. The work fell from 0.93 to 0.55 s, beside 1.7 s of imports. I did not reproduce the reported 5 s. |
| Pairwise keys and masks | The X25519 secrets were already cached, and a whole step takes a site 30 to 50 ms. Holds now grow by 0.4 ms a member. |
| New connections in each round | Each read the log under its lock. They now share one read. |
| The relay of model versions | Each poll built n lists of n names. It now skips sites that lack nothing. |

## An idle site

The target of 0.05 cores and 0.7 GB was not attempted. A site's three etcd members used 60% of its CPU time, which `idle-store.md` explains. Imports are
113 MB of a site server's anonymous memory, 91 MB of a worker's and 34 MB of a store supervisor's.
