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
