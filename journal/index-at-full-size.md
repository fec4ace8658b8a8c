# The default index at 360M frames

## Question for lent machines

The index has become the default, and the round times at nine sites precede that. What do rounds cost at 360M frames while it is fitted, and afterwards,
when they survey and test regions? One machine has too little disk for the pool. The smallest cluster has three hosts of 4 cores for each site, and one for the coordinator.
