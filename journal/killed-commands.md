# Commands that are killed half way

## Problem

Administrative commands wrote several files in turn. A killed `worker add` left the two servers with
different workers, a killed `worker remove` or `site init` could not be repeated, and
`operator add operator --replace` revoked the token in `client.json` without storing the new one.

## Finding such faults

A kill after a random delay mostly hits the imports, which take about 0.4 s of a 0.5 s command.
`tools/faults/killed_command.py` counts renames, deletions, signals and network writes through
Python's audit hooks, and sends itself SIGKILL before the Nth. A test walks through every N.

## Options for the workers

| Design | Why not, or why |
|---|---|
| A write-ahead journal of file changes, completed by the next command or by `serve` | General, but the servers still disagree until something replays it, and `rsync` can copy the state in between. |
| Derive the list from the node directories | One rename commits, but each server would read up to 512 files to notice a change. |
| One `workers.toml` that all servers read | Chosen. A node is created before that rename and deleted after it, so every leftover is an unlisted directory, which the next command uses or deletes. |

The file also keeps the addresses of removed workers. Before, they were only in a server's memory, so
a server that restarted during a removal could not read from the worker that it was draining.

## The stored token

Writing the new token after the reply fails on a kill or a lost reply, and the client's own retry is
then refused, because the first attempt has revoked its token. So the command generates the token,
stores it as pending, and sends it. Any later command promotes a pending token that the server knows.

## Readiness

`cluster up` waited only for `/health` of the workers, while the site server learns of shards from a
heartbeat up to a second later: in the test, 8 of 8 shards were unavailable at "ready". `/health/ready`
now covers shards and the store's quota. But the repair of a lost shard, a full store or a rollback
needs running nodes, and a failed `cluster up` stops the nodes that it started. So it waits for a
bounded time, and then reports "degraded" with the reasons.
