# 1,004 nodes on 28 machines

## Questions

Written before the cluster was started.

1. With 106 workers a site, one request to every worker took 78 ms on a single 32-core machine
   (`round-time.md`). Is that the site server's fan-out, or 954 workers competing for 32 cores? On
   separate machines, fan-out would still take about as long, with the sender's CPU busy throughout.
2. What does a training round cost with 100 ms round trips and 0.1% loss? A delaying proxy on
   loopback has no congestion window, and sites now receive all nine vectors of each sum.
3. A destroyed host takes a server, a store member and a third of the workers at once, and resets no
   connection. Do the promises hold, how long does labeling stop, and can a new host join?

## Found while preparing

- Placement ignored hosts. With 6 workers on 3 hosts, a quarter of the shards had both replicas on one
  host. Separate hosts now take precedence over equal loads.
- A destroyed host refuses no connection, so the Python client waited its whole 5 s timeout. Claims and
  saves now try the other server after 1.5 s, as the page does.

## Fan-out or contention

One empty request to each of 106 workers, median of 50:

| Setting | Elapsed | Sender's CPU time |
|---|---|---|
| 28 machines, each of nine sites | 28 to 39 ms | 27 to 34 ms |
| One 32-core machine, one site at a time | 37 ms | 33 ms |
| One 32-core machine, nine sites at once | 86 ms | 38 ms |

It is both. The site server's event loop needs 0.3 ms for each worker, on any number of machines.
Contention caused the other 50 ms. Few workers with several threads each are therefore better.

## Round time

50 training rounds had a p50 of 3.37 s and a p99 of 6.62 s, against a target of 3 s. I had estimated 1.8 s.
Twelve exchanges cost 1.2 s in round trips, the same round on one machine 0.54 s, and four fan-outs about
0.2 s. That leaves 1.4 s, probably in TCP: each site received 39.7 MB in 51 rounds, or 65 KB an exchange,
and seven of the nine links in use had a congestion window of 4 to 14 packets some minutes later. Each
had 29 to 58 retransmissions, so a round had about six, and every exchange waits for the slowest site.
Rounds also slowed from 2.8 to 3.7 s during the run, which is not explained.

Not tried: sending each site the total with a proof instead of nine vectors, 32-bit vectors, and running
the histogram together with the last gradient step.

## Loss of three hosts

Three sites lost their first, second and third host within seconds, 110 s into a workload of 200 s.

| Lost host | Slowest claim | Slowest save | Slowest upload |
|---|---|---|---|
| With the server that labels and answers rounds | 1.33 s | 1.56 s | 3.0 s |
| With the server that takes uploads | 1.40 s | 0.09 s | 37 s, the client's upload timeout |
| With no server | 1.19 s | 0.09 s | 2.2 s |

All rounds committed: in 1.9 to 3.5 s just before, and in 2.8 to 8.4 s afterwards. Every shard had two
replicas again on the remaining hosts. Only the first host was replaced, and not under load.

`benchmarks.hosts.host_loss` then failed to read the alliance store, which listens only on loopback when
the coordinator has one host. **Run it on the coordinator's host.** The check was instead made with one
site's copy of the public log in place of the coordinator's, and found no violation.

# 360M float32 frames on 28 machines

## Questions

Written before the cluster was started.

1. 360M float32 frames need 260 GB with their replicas and codes, which no single machine here holds.
   Does a scheduled round stay within 5 s at p50 and 10 s at p99 when each host has only its own cores,
   memory and disk, and the links are real TCP with 100 ms and 0.1% loss?
2. A destroyed host takes a third of a site's cached scores. How long is the next round, and how long do
   uploads and experts wait?

The smallest cluster that answers them has three hosts of 4 cores for each site, because a host's disk has
32 GB, and one for the coordinator. The timing audit needs 1,500 rounds of about 6 s, so it runs a dozen
small alliances on one machine of 32 cores.

## Results

`docs/performance.md` has the figures: 5.0 s at p50 and 9.0 s at worst for 43 rounds that trained and picked,
and 18.5 s after the loss of three hosts. Ordinary rounds meet the target, at 4.6 s. One round in three has a new
scorer and a sixth exchange, which moves the median to the limit.

What went wrong:

- Loading took 8 minutes, at 80,000 frames a second on the slowest hosts, which left time for 113 rounds.
- 36 of 79 rounds did not train. The simulated clock ran through a period in 1.5 s, probably too fast for the
  experts' idle claims to cover the barrier's wait, and late batches were then lengthened. The script now takes
  4 s for it, which has not been run.
- The first six rounds showed a fault of the backoff (`reply-holds.md`).
- The hosts were partitioned at a fixed time instead of destroyed in a scan, so that their outbound logs could
  be read. The second scan ran on those hosts too, and then differed in 56 of 717 picks. I did not confirm that
  all 56 were on their shards.
- One upload took 5.4 s, at the site that lost its first server. The one that lost its upload server needed
  4.8 s, against 37 s before the client probed `/health`. I rejected `TCP_USER_TIMEOUT` for that, because it can
  also end an upload that the server is merely pausing, and it misses a frozen process.
- One server answered eight experts' requests with an internal error while it was being stopped.

## The earlier slowdown

Rounds with five exchanges took 4.3 s at the start and 4.4 to 4.5 s some 45 rounds later, with congestion windows
of 54 to 264 packets early in the run. So the rise from 2.8 to 3.7 s did not recur. Forty-five bursts over
emulated links showed no steady rise either (`sum-traffic.md`). Its cause remains unknown.
