# Verifying a sum with a third of the traffic

## Problem

Each site received every member's vector and added them itself. A learner step now has about 10,000
values, so nine sites would each receive 720 KB beside the 80 KB total, and 32 sites 2.6 MB each, or 82 MB
from one coordinator process.

## What bytes cost

`experiments/links/congestion.py` runs the kernel's TCP over a TUN device with 100 ms round trips and 0.1%
loss. Nine links carry a heartbeat every 0.2 s and a burst every 4 s. The table has the time until the last
of nine has acknowledged: medians of the three thirds of 45 bursts, and the slowest. The machine was
overloaded, which may have slowed the largest bursts.

| Burst | BBR | BBR, new connections | CUBIC | CUBIC, new connections |
|---|---|---|---|---|
| 65 KB | 0.18, 0.25, 0.23; 0.84 s | 0.30, 0.30, 0.33; 0.72 s | 0.33, 0.42, 0.34; 0.57 s | 0.35, 0.32, 0.35; 0.93 s |
| 350 KB | 0.46, 0.42, 0.49; 3.74 s | 0.65, 0.63, 0.65; 0.88 s | 1.38, 1.28, 0.99; 2.31 s | 1.21, 0.84, 0.98; 2.93 s |
| 850 KB | 1.29, 1.14, 1.34; 4.88 s | 1.16, 1.02, 1.05; 3.37 s | 2.53, 2.88, 2.68; 5.71 s | 1.63, 1.70, 2.22; 5.32 s |

Heartbeats keep a link from being idle, but they do not keep its window open. Linux shrinks an unused window
within a few timeouts, so 4 s stand in for 30 minutes. I expected new connections to win, since they forget
earlier losses. They gain little under CUBIC and lose at the median under BBR, so links stay open. The
deployment guide recommends BBR; a process may not select it unless the host allows that.

## Options

| Option | A site receives | Verdict |
|---|---|---|
| All vectors | n + 1 vectors | The old design |
| 32-bit values | Half of that | Sums reach 2^40, and coarser noise needs a new privacy argument |
| A random linear check of the total | 1 vector | The challenge must follow the total, so it costs an exchange, or one sum is opened on an unverified model. It would also be our own construction. |
| Each value is verified by `max_colluder_count` + 1 members | 4 vectors, for any n | Chosen |
| Omit the learner's arrays, which sites recompute | Less by those arrays | BLAS builds differ in the last bit, so mixed hardware would need a further exchange in every round |

Tags were already made for each recipient. Each now covers only that recipient's window of the vector. The
total is in the entry, whose digest keys the next masks, so all members have the same one. A false value lies
in the window of at least one honest member, who refuses. Its masks with the other honest members then stay
in the next sum, and no commit has its tag. So the coordinator opens and releases exactly what it could
before. What differs is that the other members answer that next step and pay for it, which they also did when
the step came with an abort. Vectors of up to 64 values, which include the barrier and the budget, are still
verified by everyone.

I first concluded that nothing else changes. A review corrected that: the other members also *run* that step, on
tails that the false sum chose, and their reply times are their own. With short holds, that is a timing probe
which full verification did not allow. It costs the coordinator a visible refusal. The learner that followed has
only 1,000 to 2,000 values in a step, so nine sites could afford full verification again (140 KB).

**Partial verification was therefore removed,** since speed may not be bought with privacy. Commit 93ffe37
has its code. The run on 28 machines still used it, so the traffic goal is open again.

## The same probe through an abort

One path still skipped the check. A step that came with an abort was evaluated, to charge its units, without the
replies behind its sum, because a rebuilt alliance log did not have them. A forged histogram thus chose the tails
that a site read.

| Option | Verdict |
|---|---|
| Neither evaluate nor charge an unverified step | The coordinator would give one site the replies and withhold them from the others, and so drain one site's units alone. |
| Charge a public maximum instead | The sites that answered pay less than the others, which is the same asymmetry. |
| Always verify, and keep the replies in each site's record | Chosen. A learner step's record grows by one vector for each member. A rebuild no longer aborts a round. |

An entry whose replies do not verify can now be passed only by rebuilding the alliance store.

Signatures and verifiers later removed that limit and met the traffic goal: see `linear-traffic.md`.
