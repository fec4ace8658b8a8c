# The segment format and deduplication

## Problem

A site holds up to 130M live frames and keeps receiving more. Four requirements conflict:

- A resumed round must see exactly the frames that it pinned, after any number of merges.
- A repeated frame id or an identical vector adds nothing, also years after the original expired.
  Otherwise uploading a unit again would reset its privacy spend.
- A group may arrive in several uploads, and still has one best frame and one lifetime.
- The encoder is learned privately and changes, so the scan's input cannot be fixed at ingestion.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What is durable? | Only int8 features, as first planned; or raw features plus a derived cache. | Raw plus cache. The first upload precedes any scaling, so no int8 scale can be chosen then. The cost is a second copy on disk. |
| Type of raw features | Always float32; or the narrowest exact type for each segment. | Narrowest. 8-bit sensor values take 64 bytes a frame and not 256, and nothing is rounded. |
| Old views after a merge | Keep the input files until no round needs them; or store sequences in the segment. | Sequences, one for each run (the rows that one upload added to one unit). No file needs a reference count. A constant column is stored as one element. |
| Where is a fingerprint indexed? | In its row's shard; or in the shard of its own hash. | Its own hash. An identical vector can arrive with any group id, so the first option sends every hash to every shard: 48 times the lookups at the largest benchmark site. |
| Groups that span segments | Intersect all segments' units in each scan; or record each unit's first sequence at ingestion. | At ingestion. A run whose sequence differs from its unit's is a continuation, and only those are looked up in a scan. |
| Hash width | 64 or 128 bits. | 64. After ten years at 40M frames a month, a site has 10^10 fingerprints, and a new frame is falsely a duplicate with probability 10^-9. |

Only the chosen options were built; the reasons above are arithmetic.

## Lookups

Profiles of ingestion into a large pool showed that the probe dominates, because it searches every
segment of a shard. Hashes are uniform, so interpolation applies. It runs on 256 queries at a time
so that cache misses overlap. Nanoseconds for each lookup, on one core of a loaded Zen 5 machine:

| Hashes in the segment | Queries | `np.searchsorted` | Interpolation |
|---|---|---|---|
| 1.7M | 5,000 | 340 to 352 | 127 to 129 |
| 1.7M | 42,000 | 287 to 325 | 131 to 137 |
| 100,000 | 42,000 | 40 to 47 | 23 to 26 |

The guess was a gain of 5 to 10 times, and the result is about 2.3. A Bloom filter for each segment
would need one cache miss instead of three or four, and was not tried.

## What went wrong

- **Equal frames had different keys.** A Hypothesis test compares random histories of uploads and
  merges with a model made of dictionaries. It found scores that differed in the seventh digit:
  BLAS chooses its summation order by matrix shape, so a frame's encoding depended on how many rows
  shared its chunk. That contradicts the premise that a unit's key depends on that unit alone. Every
  chunk is now padded to one shape.
- **Resident memory was 142 bytes for each frame replica** at 360M frames, against a target of 100.
  Checksum verification and encoding touch every page of a raw segment once, and the pages stayed
  mapped. They are now released with `MADV_DONTNEED` after such a pass. The kernel may keep them as
  reclaimable page cache, but no round needs them.

## Limits

Fingerprints are never deleted: 16 bytes for each frame, and up to 12 for each expired unit. At 40M
frames a month, that is 8 to 13 GB a year for each replica.
