# One identity for a frame

## Problem

A frame arrives by upload, label file or test file. Uploads and label files already agreed: a frame stays in the unit in which the site first
received it, and the frame registry keeps that link for imported frames. A test file had its own rule. It looked up only rows without a group, only
by id, only when it was set, and kept the result in the file. LEAK-22, LEAK-31 and the test file's part of LEAK-29 came from that.

## Options

| Option | Result |
|---|---|
| Keep a link from every frame to its unit for good | At least 8 more bytes for each frame ever uploaded, and a new segment format. It would not help frames that have already expired. |
| Remove every test row of unknown origin at each erasure | It drops other packs' rows, and the erased ones return when the file is set again. |
| One more column in the test file for the site's unit | A replaced file, a restore and the workers' copy would each need their own handling. |
| Put the pool's frames into the registry, and refuse a row that nobody can attribute | Chosen. Erasures, restores and copies already use the registry. |

Only the last was built. An [earlier entry](erasure-of-test-rows.md) rejected the registry, because uploads would inherit the test file's groups. Only the
site's own units enter it now, for frames that it has already received.

A row is looked up by id, or else by the hash of its features, unless it names a stored unit. The second lookup reads all features of the pool, on the threads
that yield to rounds, so it runs only for rows that a probe shows to be uploaded. Every ten minutes, a server repeats this for frames that were uploaded
after the file was set. A row whose frame has expired gets the 409 that a label file has always got for it.

Setting any test file now needs every shard, and a file of expired frames needs their `group_id`. The lookup by features was not timed at full size. If
it exceeds the read timeout of 60 s, its rows are refused in the same way.

## A bug that the change uncovered

The registry would have changed which units an import counts as expired, so I read what depends on that. On an upgraded site, an imported expired unit must get
the weight 0.93, or it can exceed the cap by 4%. The set that decided this held only rows with *another* frame id. Its test had called the ledger with a set of its
own. The import now takes the units whose sequence has left the ledger.

## A wrong guess

An import took a unit in the registry for an imported one. I saw that and judged it harmless. A review showed that a renamed, expired frame of a group
that a test file had registered then counted as a duplicate, and lost its label. The import now checks that the unit has an answer.

## Left

The three ways in still have three resolvers: an upload's is vectorized, and a label file's also chooses a row for each unit. They share the rule, the hashes
and the registry. LEAK-32, LEAK-39 and the rest of LEAK-29 were expected to go with this change. They cannot: earlier releases stored no hash of those frames.
