# CPU use of an idle store

## Problem

The 12 etcd processes of an idle three-site cluster were seen at 0.8 core. `experiments/idle_store.py`
and a profile measured 0.30 to 0.64 core for unchanged settings on one shared 8-core VM, and more when the machine
was less busy. I did not reproduce 0.8.

## Cause

It is thread wake-ups, not work. The processes switched context 9,800 times a second for 67 requests.
`perf` put 56% of the site stores' time in the kernel, 42% in two scheduler functions, and no etcd
function above 2%. With all clients stopped, a half to four fifths of the CPU time remained.

## Options

Each cell has two 15 s samples, at load averages near 20 and near 10.

| Change | Cores, all nodes | Cores, no clients |
|---|---|---|
| None | 0.30, 0.48 | 0.16, 0.39 |
| `GOMAXPROCS=1` | 0.32, 0.54 | 0.16, 0.28 |
| Heartbeat 80 ms, the most that a 400 ms election timeout allows | 0.33, 0.53 | 0.19, 0.32 |
| Heartbeat 500 ms, election 2.5 s | 0.23, 0.62 | 0.10, 0.16 |
| The same, with a backend commit every 5 s | -, 0.40 | -, 0.18 |

My guess was the 50 ms heartbeat. Ten times fewer heartbeats save about half without clients, nothing
reliable with them, and break the 2 s failover. So no etcd flag changed. Context switches repeat much
better than CPU time, so I counted those:

| Change, each alone | Requests/s | Switches/s | Kept |
|---|---|---|---|
| An idle coordinator reads one key every 0.5 s, not two every 0.2 s (alliance store) | 44 to 28 | 3,830 to 2,470-3,100 | Yes |
| Timer slack of 1 ms, which merges the Go runtime's 20 µs sleeps (all stores) | 52 | 8,400 to 6,200 | No: its effect on the latency of label saves is not established |
| `GOMAXPROCS=1` in addition to the slack | 51 | 6,200 to 3,600 | No: one long request would delay heartbeats |

The rollback check added one read a second for each site server. What remains is the price of a fast
failover: about 0.04 core for each store member.

# An idle site

The target is 0.05 cores and 0.7 GB. `python -m benchmarks.idle_site` runs one site under `fedlabel serve`, after a round. These runs had
quiet virtual machines of 4 cores. Their processors differ, so each row compares two runs on one machine.

| Change | Cores of the three etcd members | Wake-ups a second | Kept |
|---|---|---|---|
| Heartbeat of 100 ms instead of 50, with an election timeout of 500 ms | 0.097 to 0.083 | 2,320 to 2,000 | As 80 ms, which keeps the election timeout |
| Then a timer slack of 0.5 ms | 0.111 to 0.083 | 1,900 to 1,175 | Yes |
| Then `GOMAXPROCS=1` | 0.073 to 0.035 | 1,200 to 625 | No |
| `GOMAXPROCS=1` without the slack | 0.081 to 0.078 | 2,000 to 1,145 | No |

The slack's effect on latency is now established. In six pairs of runs, a read and a write took 5.4 to 9.5 ms without it and 4.6 to 7.8 ms with it, and 16 clients
or values of 500 KB showed no loss either. With one Go thread, such values took 70 to 89 ms instead of 40 to 54.

`serve` imported all kernels, and parsed each node's configuration twice a second: 94 MB and 0.018 cores, now 42 MB and 0.001. Trimming every heap each second saved
at most 30 MB, and `MALLOC_ARENA_MAX=2` nothing that stood out from the noise, so I kept neither. A first start, which compiles the kernels, leaves about 100 MB more.

At the end, each of three machines ran the old code and then the new, which has other new features too:

| | Cores | Wake-ups a second | Anonymous MB |
|---|---|---|---|
| Before | 0.199, 0.188, 0.175 | 2,200, 2,400, 2,200 | 741, 744, 697 |
| After | 0.178, 0.124, 0.136 | 1,300, 1,420, 1,420 | 714, 705, 677 |

Mapped programs add 190 MB. Both targets are missed. etcd has 60% of the CPU time, and the two servers 30%.
What remains is failure detection: 19 store requests a second from ten loops, and 20 link messages a second at each server. One watch in
place of those loops is the next step. I had guessed that imports were the memory, but forked nodes already share them.
