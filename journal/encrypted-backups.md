# Encrypted and continuous backups

## Problem

A backup was a manual copy of raw frames into a local directory, at 150 to 240 MB/s. The loss of a whole site lost every label since.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| S3 client | `pyarrow.fs`, which is already installed. Its default credential chain and region lookup can query a metadata service, and it writes through multipart streams. | obstore, with required keys. Its `LocalStore` does not sync, so a directory uses `write_file`. |
| Cipher | age or Tink's streams: another dependency, for objects that fit in memory. | AES-256-GCM from `cryptography`. It releases the GIL, and encrypted 200 MB in 32 ms. The object's name is the associated data. |
| Key | Only `backup.key`. The manual has always asked for a copy of the site's directory. One made before the first backup would lack the key, and nobody would notice until the restore. | A random key for each backup, wrapped under `backup.key` and under the masking key. Both are on the same hosts, so the second adds little exposure. |
| Following the store | Deltas of all keys from etcd's watch. | [Event copies](event-copies.md) every 2 s, and snapshots after rounds. The snapshot's items are cut at hashes of their keys, so it uploads only changed parts. |
| Lock | `flock` excludes nothing in a bucket, and S3 servers differ on conditional writes. | A record in the site store, which is also the status. |

Only the chosen designs were built. A backup verifies each file of a directory by reading it, as before, and trusts the size of an object in a bucket.
A snapshot deletes the packs that were listed before it read the store, and only if the store still has all their answers.

SeaweedFS accepted 200 MB into eight volumes of 1 MB, because it measures them only every few seconds. The test of a full server writes slowly.

## Where the time goes

`python -m benchmarks.storage.recovery DIRECTORY 8000000`: a pool of 2,277 MB, with both workers, the store and the backup on one disk of an otherwise
idle VM with 32 cores. Three alternating runs. Commands include about 2 s to start. A restore writes two replicas.

| MB/s of the pool | One file at a time, unencrypted | Four at a time, encrypted |
|---|---|---|
| Backup | 147 to 240 | 266 to 320 |
| Repair | 216 to 249 | 334 to 409 |
| Restore | 122 and 142; one run exceeded its time limit | 249 to 299 |

The target was 700 MB/s. The download is bound by one core, and over half of the command's CPU time is the kernel's, mostly for fresh pages.
Downloading 1,138 MB on three shared cores, two runs each:

| Client | Seconds | CPU seconds |
|---|---|---|
| aiohttp's `read` on asyncio | 3.1 to 3.5 | 3.0 to 3.5 |
| Four threads with urllib3, which I expected to win | 2.6 to 2.7 | 3.9 to 4.2 |
| `read` on uvloop | 2.4 to 2.9 | 2.4 to 2.9 |
| Into one buffer on asyncio | 2.2 to 2.3 | 2.2 to 2.3 |
| **Into one buffer on uvloop** | 1.8 | 1.7 to 1.8 |

With that change, three more runs of the whole benchmark gave 229 to 363 MB/s for a backup, which is no measurable gain, 435 to 493 for a repair, and
274 to 294 for a restore. From empty disks to serving took 8.7 to 9.5 s.

What remains: TLS for one command runs on one event loop, and a worker syncs after each MiB, so that a store on the same disk keeps its latency.

## Not built

Labeling while the pool still loads. A restore cancels the open picks, because the last seconds of claims may be lost, so experts wait for the
next draw, and that needs the pool. Keeping the queue would need a bound on the claims since the last pack.
