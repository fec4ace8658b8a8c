# Staged rounds

## Questions for lent machines

The development machine has a load average near 100, where every hold of 0.2 s overruns.

1. Do the short holds after the tick hide a full import and an erasure? That takes hundreds of rounds of 22 s on idle hosts, and as many on overloaded ones.
2. How long does a round take at 360M frames? One machine has too little disk for them, and its 85 nodes all work at the same instant.
