# 100 sites on real processes

## Questions for lent machines

Written before the first cluster was started. 100 sites have over 800 nodes and need about 100 GB, and the development machine is shared.

1. How long does a scheduled round that trains and picks take at 100 sites, with default holds and 100 ms round trips? Where does the time go?
2. Do the holds double because one of 200 servers overruns them, and what else breaks that nine sites do not show?

The pool's size hardly matters after the tick, so 50M frames suffice. The smallest cluster has 25 hosts of 4 cores, which is one core and 4 GB for
each site, and one host of 8 cores for the coordinator.

Before the second cluster, which has the same machines:

3. Does a margin that grows with the members keep the holds from doubling? Do verifiers whose links are warm shorten the verification?
4. With 96 optional sites, what do rounds cost while ten of them are off, and do they rejoin?
