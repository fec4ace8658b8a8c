# The link between sites and coordinators

## Problem

Sites may connect outbound only, but the coordinator starts every step. A round has many steps, so
the link must add no polling delay, and it must fail over between a site's two servers in about a
second. It is also the only path out of a site, so all of its traffic is part of the privacy
argument.

## Transport

Only the chosen option was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| The coordinator calls an HTTPS port at each site | Needs inbound firewall rules at nine companies. |
| Sites long-poll and post their replies | Two requests for each step, and a dead server is noticed only by a timeout. |
| A gRPC stream | The same behaviour as a WebSocket, with one more large dependency. |
| **A mutual TLS WebSocket from each site server to each coordinator** | One round trip for each step. A killed process closes its socket, so failover is immediate. |

## Failover

A server caches its scan, so the coordinator stays with the server that answered last. Ties break by
server name, so both coordinators start with the same one.

The first plan was to close a connection after 1.5 s without a heartbeat. It has a livelock: a
message that needs more than 1.5 s on a slow line holds back the heartbeats behind it, the retry on
the other server shares that line, and no attempt ever finishes. So after 1.5 s the coordinator
sends the request to the other server too, and takes the first answer. It closes a connection only
after 10 s of silence. A false alarm costs duplicate work and nothing else, because the servers
fence each other in their store. A single message must still cross the line within 10 s.

## The latest-version query leaked site activity

No client may see an older version after a newer one, even if it switches sites. So
`/v1/models/latest` must read the alliance store after the request has arrived. The obvious design
sends one query for each request. The coordinator could then count and time each site's requests,
and a production line that checks for a new model once for each pack would publish its throughput.

| Option | Linearizable | Coordinator sees |
|---|---|---|
| One query for each request | yes | every request |
| Answer from the site's own store, or cache for a second | no | nothing, or every active second |
| Leases, where a commit waits until they expire | only with bounded clock drift | nothing, but every round is slower by the lease time |
| **Confirm on every heartbeat** | yes | constant traffic |

The coordinator pings every 0.2 s, and the site echoes the sequence number. The coordinator then
reads the version and sends it with that number. A request waits for the confirmation of an echo
that was sent after the request arrived. This compares times on one process's monotonic clock only.
The cost is up to 0.2 s for this one endpoint. All connections ping on one time grid and share store
reads, so the read rate does not grow in proportion to the number of sites.

Putting the version in the ping would save a message, but is wrong: a paused server finds old pings
in its socket buffer when it resumes. A test pauses a server across a round and then asks it.

**A bug that this reasoning missed.** The fault tests rolled back all three members of the alliance
store. It then confirmed an older version, and sites served it. A site now also looks for the
next version in its own store. If it has that one and a second confirmation still lacks it, it
answers 503.

**A cost that grew with history.** Each confirmation listed the lineages with a limit of 1. etcd 3.4
visits every key of a range whatever the limit, so after a year each heartbeat would have walked
17,520 keys. It is now a point read of the current round, which changes with every publication.

**Still visible to the coordinator:** which of a site's servers are up, and the jitter of the echoes,
which grows when a server is busy with an upload. The jitter was not measured as a channel.
