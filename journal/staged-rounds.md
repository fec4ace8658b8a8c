# Staged rounds

## Problem

A round over 360M frames took 27 s, and 51 s once a site had doubled its holds. Holds were 92 to 98% of that
(round-time-table.md). The longest, 18 s, covered an import that might have arrived a moment before the round.

## Options

| Option | Verdict |
|---|---|
| Predict the round's first step between rounds, and use short holds if the round is "punctual" | Needs a second mode, a public test of punctuality, and a fallback. It covers only one step, and every third round needs a histogram first. |
| Fuse the barrier with the label sum: an unfinished site sends random numbers | Rejected by argument. An unfinished colluder knows its own numbers, and opens a sum that the others would be refunded. |
| Put the draw into the commit | Saves 0.4 s, but the draw's reply is also each site's confirmation of the model. A site that refused the commit would block a log that cannot be aborted. I had announced this change before I saw that. |
| **Start the whole round 15 s early, and let only the label cutoff wait for the tick** | One mode: a reply goes out at the later of its hold and the tick. A late round falls back by itself. |

The barrier counts a slot as finished `frame_seconds` after its turn, so its value at the tick is known 15 s earlier. The pool's sums never
depended on the round's label sum. So nothing is lost by running them first: every answer until the tick still enters the version.
The price is that corrections wait for up to 15 s in a round that trains, and imports until its end, and that uploads join a day's pool until 23:59:40.

## What each step after the tick may do

- **Labels.** The site sums all labels in chunks of 1,024 while it waits. At the tick it adds the new answers, and repeats a chunk that lost
  a label. Subtracting an erased label would be cheaper, but its rounding depends on the chunk's shape, so a remainder would stay.
  Staging 50,000 labels took 0.3 to 0.6 s of CPU time, and the rest 0.09 s.
- **The draw** reuses the candidates of the round's last sum, and drops erased and imported units when it reads frames. Later sums over the tails
  reuse the scan in the same way. Both apply only at a server that has answered the earlier step, which the coordinator knows anyway.
- **A server that takes over** must read the other's records, whose size follows imports. It gets 0.6 s more. Both servers read new imports when a round opens.

## What the review found

My first version waited for the tick in the code that staged the sum. Four ways skipped that wait while the barrier had tested the tick:
a slow clock, a store error, an early prepare request, and a step inside a sync request. A slow answer could then miss its version.
Now the barrier and the cutoff read one local time, and a step that has not waited is refused. An erasure also replaced the server's caches,
which showed in the draw's hold. See round-and-discovery-review.md.

## Questions for lent machines

The development machine had a load average near 100, where every hold of 0.2 s overruns.

1. Do the short holds after the tick hide a full import and an erasure? That takes hundreds of rounds of 22 s.
2. How long does a round take at 360M frames? One machine has too little disk for them, and its 85 nodes all work at the same instant.

## Fitting the holds

Each audit cluster had three sites and the coordinator, 26 nodes, on one machine of 4 cores, with continuous uploads. That is harsher than a deployment.
Times are the median work of the first label step at a site that has imported 50,000 labels. Without an import it is 75 to 90 ms.

| Version | Label hold | Work: all, CPU, store, workers | Importer overran | Guessed from that step |
|---|--:|--:|--:|--:|
| First guess | 0.31 s | 440, 114, 211, 94 ms | Nearly always | 96% of 25 |
| Longer hold, and the record's chunks written four at a time | 0.68 s | 511, 104, 284, 106 ms | 30% | 69% of 39 |
| The record holds only the changes since the staged sum | 0.45 s | 225, 113, 25, 81 ms | 0 of 54 | 43% of 44 |

A longer hold lost because the store's time grew with the record, and compression because the record's units are hashes. A second label step
for imports would have cost every round an exchange. The draw and the commit then got 0.05 s and 0.08 s more, for their store writes.

Reading 50,000 labels from a real store took 0.7 to 0.8 s at 64 features, 1.2 s at 192, and 3.0 to 3.7 s at 768. Importing them took 3.4, 5.5 and 14.5 s.
So I lowered the simulated store's times in the test of the holds, from 4 to 2 s for the read and from 15 to 3 s for the write.

The last audits are in docs/audits.md. Two of their 20 clusters had not finished in time and are left out, and they may have been the slowest. In the other 18,
servers changed a hold's factor 86 times. With erasures, the barrier's hold was long in 77% of the busy site's replies, and in 50% of the other two sites'.
The audit's guess does not gain from that, because both suspects are busy half of the time and a factor lasts 96 rounds. The third site is never busy.

## At 360M frames

Nine sites had three machines of 4 cores each, with 100 ms to the coordinator. The limit is 0.25 s.

| Run | Rounds | Median | Slowest | Before a hold doubled | First round |
|---|--:|--:|--:|--:|--:|
| Before staging, on one machine | 9 | 51.1 s | 56.2 s | 27.3 s | 86 s |
| Staged | 37 | 1.77 s | 2.20 s | 1.44 s | 53 s |
| With the longer draw and commit | 23 | 2.00 s | 2.74 s | 1.64 s | 57 s |

I expected the longer holds to prevent the doubling. They did not: in both runs one machine's store overran the commit's hold twice within the first rounds.
The last run's median round:

| Exchange | Ready: half | All | Replied: half | All | Last to be ready | Last to reply |
|---|--:|--:|--:|--:|---|---|
| Labels | 0.069 | 0.121 | 0.562 | 0.620 | site_7: workers | site_8: staging |
| Draw | 0.138 | 0.199 | 0.522 | 0.523 | site_7: store | site_0: workers |
| Commit | 0.144 | 0.208 | 0.464 | 0.817 | site_6: store | site_6: its doubled hold |

| Seconds | Coordinator and its store | Computing | Sending | Disk | Store | Workers | Staging | Hold | Other sites |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| All three | 0.039 | 0.046 | 0.266 | 0.007 | 0.152 | 0.058 | 0.067 | 0.965 | 0.398 |

Without holds, those exchanges would take 0.73 s. `fedlabel demo` took 145 s on 32 idle cores, against 161 s before and a target of 114 s.

## What is left

- **A round of 1 s** needs one exchange less, or holds near the median work. The holds cover the store's slowest writes, whose 99th percentile in the audit is five to eight times
  their median. Making those writes before the tick would remove the cause.
- **A first round of 30 s.** It has about 25 exchanges, each with a hold of 1 to 2 s. It needs fewer of them, since the scans are not the cost.
- **Daily batches** take 14 to 20 s, because their further label sums, and the pool's sums after them, follow the tick.
- **Two cases that a review named, and nobody has measured.** A server that takes over stages within the same 1.2 s. Corrections that waited for the tick
  all commit during the label step. Either might overrun a hold.
- **An overloaded site** was not audited: its run had no result after 25 minutes.
