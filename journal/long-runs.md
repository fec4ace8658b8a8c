# Descriptors, store growth and ten years of rounds

Current figures are in `docs/performance.md`.

## Descriptors

Over 1,500 rounds the cluster's descriptors rose from 1,162 to 1,304. My first guess was mapped
segments. A listing for each process showed that only sockets changed, and that even idle store
supervisors held up to 5 connections to each etcd member.

aiohttp's connector reuses idle connections in FIFO order (`popleft` in `BaseConnector._get`). Any
polling therefore resets the keep-alive timeout of all of them. A pool stays at the highest concurrency
that it has ever had, up to 512 for each member, and each connection counts at both ends.

| Option | Assessment |
|---|---|
| A shorter keep-alive timeout | Closes only connections to members that get no requests. Kept for those, at 60 s. |
| LIFO reuse | The pool would shrink to one connection between rounds, and each round would pay TLS handshakes inside a 25 ms reply interval. Not built. |
| A low connection limit | A paused member holds its connections, and labeling would queue behind them. Not built. |
| Keep 6 for each server, and close the others when they are 30 s old (chosen) | Sockets fell from 635 after start-up to 497 within 100 rounds. Before, the total only rose: 1,288, 1,302 and 1,302 descriptors after 60, 120 and 180 rounds. |

## What grew in the stores

Logs were bounded already. Three other things were not.

- **Classifiers.** Every version kept its weights for ever. That is 2 KB a round with 64 features and
  7 components, but 57 KB with 512 features and 28, or 10 GB in ten years against a quota of 8 GiB.
  A limit in versions would delete needlessly for small models or daily training. So versions form
  generations of 32 MiB, arrays are shared only within one, and one range deletion drops the oldest.
  That needs no reference counts. Lineages stay, so every version still lists its rounds and sites.
- **The latest version.** etcd 3.4 visits every key of a range, whatever the limit. Each coordinator
  listed all lineages whenever the round summary changed, three times a round. It now takes the
  version from the summary, and lists only after it has missed a round.
- **Counting and listing assignments** visited every label. Sub-ranges stopped that from blocking
  writes, but with 3.65M labels the site's status still timed out. Above 200,000, the count is now
  extrapolated from the first ranges. An exact counter would be a key that all assignments contend for.

## Measuring ten years

175,200 real rounds would take two days. `benchmarks/endurance/aged_stores.py` runs real rounds,
copies their permanent records until they have ten years' count, fills both retention limits, and
runs rounds again. The copies are written in sequence, so etcd's pages are fuller than after real
use; the long run gives the growth of real pages. Its first run found a bug in the store client:
a listing above 4 MiB was split into transactions of more than 128 reads.

The first long run had a pool that never changed, with its lifetime extended. Then the cohort table
and the search ledger never reach a steady state, and merges never run. `--arrivals` replaces that.

In the 5,000-round run, sockets stayed between 589 and 600. A site's real pages grew 2.3 times as fast as
its keys and values, against 1.4 times for the copies. The alliance's log was still below its retention
limit at the end. The site stores' memory kept rising. Moving published labels out of etcd would end
that, but their keys are also what prevents a second assignment, so it was not attempted.

## A store lost its quorum during a bulk load

One run at 360M frames failed because a store did not answer for 5 s while the benchmark loaded its
frames. That did not recur, so I measured the two suspects during each load: the worst overshoot of a
50 ms sleep, and the worst 4 KB `fdatasync` on the stores' disk.

| Loader, 360M frames | Sleep overshoot | `fdatasync` | Load time |
|---|---|---|---|
| 64 GiB into the page cache, and one `sync` at the end | 0.10 s | 1.38 s | 109 s |
| `fsync` after every 4 MiB | 0.14 s | 0.56 s | 118 s |
| `fsync` after every 1 MiB (kept), three runs | 0.01 to 0.04 s | 0.39 to 0.60 s | 101 to 123 s |

So the likely cause is the disk and not the CPU: etcd's own sync waited behind queued writeback, for
longer than its election timeout of 0.4 s, and all members of a local cluster share one disk. The
loader bypassed the workers, which sync each segment. It now uses their function.
