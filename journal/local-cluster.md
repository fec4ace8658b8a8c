# Starting and stopping local clusters

**Problem.** The default cluster has 68 nodes and 30 etcd children, and scale tests need 1,000
nodes. Tests, simulations and fault runs start clusters concurrently and kill nodes all the time. A
slow start taxes all of them, and a leaked process or a wrong pid corrupts the next run.

## Fork from a preloaded parent

`experiments/cluster_startup.py MODE 9 2`, one run each, before the scoring kernel added Numba to
the workers. The 8-core machine was heavily shared (load average about 90), so compare CPU time and
memory rather than wall time.

| 68 nodes, etcd included | CPU until ready | Proportional memory | Wall time |
|---|---|---|---|
| One interpreter for each node | 100.4 s | 3,413 MiB | 51.1 s |
| **Fork server** | 25.9 s | 1,641 MiB | 11.2 s |

The fork server imports each role just before forking it, stores first, so that elections overlap
the remaining imports. It calls `gc.freeze()` before each fork. Neither was measured alone.

Rejected without a measurement: forking from the caller, because simulations and tests already have
threads; and `multiprocessing`, which joins its children at exit, while the nodes of `cluster up`
must outlive it.

The scoring kernel compiles at its first import, and so once for all workers. That took 28 s on the
loaded machine, during which the site servers were already up. The deployment test failed on this,
by ingesting too early. The guide and the test now check `status` first.

## Which process is a node?

| Option | Outcome |
|---|---|
| The pid in `cluster.json` | After a reboot, `cluster down` would kill an unrelated process. |
| Pid and start time | Does not stop two processes from opening one data directory. |
| **A pid file that the node locks** | The kernel drops the lock at exit, and a second start is refused. |

Wrong guess: that a released lock means that the node is gone. A restart right after SIGKILL once
failed with `EADDRINUSE`. The likely cause is that a dying process drops its locks before its sockets
close, and that an etcd child dies later still. `kill` now waits for the node and its child to exit.

## No process left behind

Cleanup in a `finally` block does not survive SIGKILL of the owner. The fork server therefore reads
a pipe from its owner and kills its nodes at end of input. `cluster up` detaches only after every
node is ready. The tests interrupt a start with SIGINT, SIGTERM and SIGKILL.

Found by accident: deleting a running cluster's directory deleted the pid files too, and left its
nodes with no command to stop them. A detached fork server now kills its nodes when all of their
configuration files are gone.

## Ports

Binding port 0 gives ephemeral ports, which any outbound connection can take while a killed node is
down. A separate 127.x.y.z address for each cluster would avoid all collisions, but is Linux-only,
and proxy exemptions usually cover only 127.0.0.1. Clusters take blocks of 32 ports below the
ephemeral range, from a locked cursor file.

Wrong guess: that this range starts at 32768. On one machine it started at 16384, and nodes failed
to bind. The limit is now read from the kernel.

Remaining limit: a stopped cluster can lose its ports once the cursor wraps around. Its next start
then fails and names the node.

## Idle cost

An idle three-site cluster used about 1.0 core, 0.8 of it in the 12 etcd members, with 50 ms
heartbeats. One run each:

| `GOMAXPROCS` | etcd, idle | etcd CPU for the start, one round and 8 s |
|---|---|---|
| 4 | 0.81 cores | 15.9 s |
| 2 | 0.77 cores | 11.6 s |
| 1 | 0.62 cores | 9.4 s |
