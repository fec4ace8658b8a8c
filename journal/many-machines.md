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

# The run with destroyed hosts

`docs/performance.md` has the figures. The clients now record the fault checker's events, so the whole checker
reads the 360M deployment itself. It gets each paying unit's upload from the workers, and one stand-in for all
other units of an upload, instead of reading 100 GB of segments.

## The 56 picks

They were a fault of the check. Each host scanned the shards whose first replica it held, and the hosts that were
cut off reported nothing. In the old logs, all 56 are at those three sites in rounds without that host's report,
and no pick of the second scan was missing from a round. Now every host scans each replica that it has complete.

The new run had no difference in rounds 1 to 139 and 158 to 170. Some picks of rounds 140 to 142 are unconfirmed,
because the destroyed hosts took their last output with them. After the loss, 21 of 471 picks were unconfirmed,
and again none was missing. That a survivor could not confirm them exposed the next fault.

## Two faults in uploads

Only 75% of the picks were confirmed by both replicas, even before the loss, so replicas often lacked a new
segment. From the code: a hedged read marks a worker as suspected, the upload process has no heartbeat that would
clear the mark, and a write to a suspected worker is cancelled almost at once. Writes now keep their own list of
stragglers. That was not measured again on separate hosts.

Two uploads took 37 and 62 s. The surviving replicas lacked a segment for a moment, so the probe went to the
destroyed worker and waited for its timeout. A read now asks the others again every 0.5 s while one replica is
silent. A test with a stopped worker reproduces the wait in release 0.2.0.

## The slowdown

It recurred: ordinary rounds went from 4.3 s to between 5 and 7 s within 50 rounds, with no overrun and an idle
coordinator. `ss -ti` showed the cause. On three of ten links, BBR estimated 0.2 to 0.3 Mbit/s with a window of
10 to 12 packets, against 2 to 18 Mbit/s on the others. Between rounds a link carries only heartbeats, the estimate
decays, and each exchange waits for the slowest site to receive 240 KB. The first run's windows of 4 to 14 packets
fit the same explanation. My emulation in `sum-traffic.md` had missed it, and had wrongly ruled out new connections.

A site now opens a new connection at the first step of each round, and closes the old one once it is idle. The
handshake fits in the barrier's hold. Ordinary rounds then took 4.6 to 4.9 s, of which about 0.3 s is slow start.
Only 13 such rounds ran. Compressing the entry would save 19 of the 242 KB, since masked vectors are random.

## Mistakes

I restarted both remaining store members of the three damaged sites at once, to install that change. As the
runbook says, they then wait for the third, so one round took 155 s until I used the override. The checker covers
that period too. The hosts' processes were frozen about 1.4 s after a tick and destroyed a second later. The scan
itself runs before the tick, so the loss hit the learner step instead.
