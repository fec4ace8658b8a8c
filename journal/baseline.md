# The baseline

The tag `baseline` is commit `cab022d221e74b4fcdea3b441694bca5183c568e`, the first at which the round
ran end to end and all 325 tests passed in a fresh clone. It scores with NumPy, trains a simple
first learner, and searches for the threshold by interpolation. Speed is measured against it.

These figures are from single runs on the commits just before it, on 8 oversubscribed cores.

| Measurement | Result |
|---|---|
| Demo: 48 rounds on nine sites | 114 s, 1,827 frames assigned |
| Macro AP on Statlog Shuttle (NASA, Jason Catlett; UCI), on the cluster | 0.489, against 0.327 for random |
| Picks in the central top of the same size | 93% by float scores, 100% by the 8-bit scores in use |
| A round over 36M frames | 14.2 s for the first, then 5.1 s and 2.9 s |
