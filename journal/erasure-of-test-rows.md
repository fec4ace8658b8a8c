# Erasure of rows that only a test file holds

**Problem.** A group of a replaced test file gave 404, while the store's files and the backups still held its ids. The
`frame_id` of a grouped test row gave 404 instead of 409, and an erased row's id was accepted again with other features.

| Option | Result |
|---|---|
| Accept every id | A typing mistake passes for an erasure. |
| Purge the store's history whenever the file is replaced | It defragments every member each time, and a restore of an earlier backup still brings the rows back. |
| Put test rows into the frame registry | Uploads would then inherit the test file's groups. |
| Keep the hashes of replaced rows beside the file | Chosen. It costs 16 bytes for each distinct id and group, which are never freed. |

An erasure moves the hashes of its ids to the frame registry, which keeps them out of later uploads. A file that an
earlier release replaced has left no hashes, so its ids still give 404. Any erasure purges them from the store's files.
