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

A review found three ways to a backup that nobody can decrypt. A continuous backup wrote `keys.bin` only at its start, so it refilled an emptied
location without it; it now checks that object at every poll. A rotation replaced the masking key's slot, which locked out an earlier copy of the
site's directory; slots now stay. A new key in a bucket reused the segments of the former one; that location is now refused.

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

## A second profile

Three runs with 4,562 MB on a 32-core VM, alternating with a variant. The first run's host was busy.

| MB/s | As it is | Workers sync once for each file |
|---|---|---|
| A plain synced write, the limit | 281, 1,949, 1,560 | 1,195, 1,295, 1,620 |
| Backup, which the variant does not change | 269, 418, 476 | 322, 383, 326 |
| Repair | 282, 413, 590 | 406, 489, 419 |
| Restore, whose limit is half of the first row | 205, 258, 352 | 300, 260, 252 |

So the guess above about the syncs was wrong. The CPU is in the way. With 2,277 MB on three shared cores, at a load average of about 55:

| | Seconds | Command: user and system CPU, s | Workers: user and system CPU, s |
|---|---|---|---|
| Backup of an empty site | 2.6 to 3.3 | 2.2 to 2.8; 0.3 to 0.4 | 0 |
| Backup, six runs | 8.6 to 10.5 | 6.5 to 7.3; 2.9 to 3.4 | 2.7 to 2.8; 0.9 to 1.3 |
| Restore, three runs | 12.9 to 14.3 | 6.9 to 7.1; 4.9 to 5.1 | 7.2 to 8.0; 7.2 to 8.1 |
| A plain synced write | 1.8 to 2.0 | | |

In a sampled backup, about four fifths of the busy samples were in the event loop's thread. Decryption was a fifth of those. Most of the rest copies each byte from the
socket, into and out of OpenSSL, through the HTTP parser and into the buffer. A worker receives a repair or a restore in the same way. Two cheap changes gained nothing:

| Change, alternating on those three cores | Before, s | After, s |
|---|---|---|
| The command keeps freed memory in its heap: backup; restore | 9.8 to 10.5; 13.9, 14.3 | 9.1 to 11.0; 12.7, 14.7 |
| Four threads download with urllib3 into one buffer: backup. Not tried with more cores. | 7.7 to 9.2 | 7.9 to 9.1 |

700 MB/s needs several processes for one transfer, or TLS in the kernel.

## Not built

Labeling while the pool still loads. A restore cancels the open picks, because the last seconds of claims may be lost, so experts wait for the
next draw, and that needs the pool. Keeping the queue would need a bound on the claims since the last pack. Without one, a kept slot can show its frame twice.
Turning the uncertain slots into blanks changes when the barrier is reached, which needs a new privacy argument. Serving before the pool has loaded would gain
nothing by itself: after the loss of all disks the restored pool is retired, and its hashes must be complete before any upload. This is STALL-145, and
`test_experts_get_the_unclaimed_frames_after_a_restore` is its expected failure.

With 16M frames, the site rejoined 16 to 23 s after its disks were emptied. A simulated expert had a frame after 28 to 35 s, with `resume-uploads`, one upload and one
manual round. With scheduled rounds, the wait for the next draw comes on top, and can be a day.
