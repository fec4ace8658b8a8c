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
