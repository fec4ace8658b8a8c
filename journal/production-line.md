# The targets for a production line

Figures are from 4 cores of a shared host at a load average of 30 to 70, with the client on the same cores. docs/latency.md and docs/alarms.md have the commands.
The designs are in [small uploads](small-uploads.md), [the watcher](watcher-index.md), [verdicts](predictions.md) and [the defect list](defect-list.md).

## Half a month on a faster clock

`month site --days 15 --cameras 100` sent 208,330 packs of 96 frames, and checked the pool's count at each report. A whole month needs about 29 GB, which was not available.
No round ran and no frame expired meanwhile. The run precedes the purge of unlisted records.

| Day | 3 | 6 | 9 | 12 | 15 |
|---|--:|--:|--:|--:|--:|
| Uploads a second | 435 | 436 | 471 | 434 | 424 |
| p99, ms | 434 | 341 | 344 | 384 | 399 |
| Segments | 174 | 244 | 197 | 302 | 191 |
| Bytes written for each byte | 3.41 | 3.43 | 3.42 | 3.42 | 3.58 |

## Verdicts through each interface

Two runs, with 384 features. The client and each server had one core, and all other nodes shared the fourth, so only 3 or 4 rounds ran.

| | 15 frames, p50 | 15 frames, p99 | 50,000 frames |
|---|--:|--:|--:|
| HTTP | 8.3, 6.2 ms | 16, 10 ms | 1.0, 1.1 s |
| HTTP during uploads and rounds, first server | 8.8, 7.3 ms | 20, 17 ms | |
| The same, second server | 9.2, 7.3 ms | 26, 17 ms | |
| `Predictor`, features | 0.9, 0.8 ms | 1.8, 1.0 ms | |
| `Predictor`, a file | 3.8, 2.9 ms | 6.6, 5.5 ms | 1.1, 0.8 s |
| `predict`, CPU time | 1.1, 1.0 s | | 1.9, 1.8 s |

A server's first verdict took 0.3 to 0.5 s.

## Files as other programs save them

A frame file, a label file and a label file with lists were each saved again in 51 to 70 ways: encodings, delimiters, title rows, and notations of numbers and dates.
None was misread. Numbers with brackets, a trailing minus or fullwidth digits reject their rows, with the column's name.

## Targets

| Target for one site | Measured | Verdict |
|---|---|---|
| A new file beside 2.6M in 0.1 s and 300 MB | 0.035 s of CPU time, 191 MB | Met as a cost. The delay is 8 s, from the default interval of 5 s. Flat directories and real shares were not measured. |
| 8 syncs for an upload | 10.0 | Missed by 2. Two copies, three store members and four watermarks need 9, and dropping watermarks hid a rollback. |
| 6 bytes written for each byte | 3.6 in half a month, and 4.2 from a month's sizes | Met, without expiry |
| 1,000 uploads a second at a p99 of 250 ms | 15 frames: 97 to 100% accepted, p99 254 to 378 ms. 96 frames: about 770 a second, p99 462 to 488 ms. | Missed by 2 to 51% in p99, and for large packs by 23% in rate. A pack costs 2.7 ms of CPU time, most of it in the interpreter, and merges slow commits. |
| Four times that load, answered within 1 s | To both servers: refusals within 0.33 s, acceptances within 1.08 s. To one: p99 2.8 s on a quiet host. | Missed by 8% with both servers. One server's process cannot even refuse that many, so clients open thousands of connections. |
| A day's backlog in 3 minutes | Parquet 53 s, CSV 223 s | Met for Parquet. CSV misses by 24%: inferring each file's layout takes most of its 7 ms. |
| A verdict in 20 ms at p99, under load | 17, 17, 20 and 26 ms | Met in three of four series |
| `defects list` and `similar` in 5 s at 40M frames on 8 cores | At 20M on 4 cores: 0.88 to 0.94 s and 1.2 to 1.6 s, the command 1.8 s, and the top 100 exact. Earlier at 40M: 2.0 and 2.8 s. | Met for the shared model. The site model, narrow features and an older encoder read all features, and can stop at 40 s with a warning (WRONG-27). |
