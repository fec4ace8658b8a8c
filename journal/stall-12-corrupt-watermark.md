# STALL-12: one flipped bit in a watermark stopped the site

- **Found by** an independent tester of deployments.
- **Symptom.** Claims, uploads and imports got 409 and asked for a restore, although the store was intact.
- **Cause.** `watermark.bin` had no checksum, so a corrupt key or revision counted as proof of a rollback.
  A read error stopped the node's start.
- **Fix.** The sector ends with a SHA-256. A node logs and deletes a corrupt, truncated or unreadable file,
  and the next exchange writes a new one.
- **Cost.** That node cannot show a rollback until then. A file of an earlier release has no checksum, and is
  trusted until its first update. A site that has already stopped still needs `fedlabel restore`.
- **Tests.** `tests/worker/test_corrupt_files.py`.
