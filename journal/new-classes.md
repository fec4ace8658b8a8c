# Adding a class

## Problem

An expert who saw an unlisted defect could only discard the frame. The answer "other defect" now keeps
it out of training, so its whole budget is left when an operator names its class. Training on a
catch-all class would have spent that budget on the wrong target.

## Measurement

In `python -m benchmarks.lifecycle.new_class`, the first defect class is unlisted until noon of day 2.
The table is for the version after the one with its 30th label. The target is AP 0.5, and a loss of at
most 0.02 for the others since the last version before the addition.

| Scenario | Its labels | Its AP | After 6 days | Others, mean | Others, worst |
|---|---|---|---|---|---|
| rare | 81 | 0.91 | 0.92 | +0.009 | −0.001 |
| late_defect | 41 | 0.82 | 0.85 | +0.048 | −0.032 |
| glitches | 51 | 0.80 | 0.82 | +0.004 | −0.004 |
| shuttle_rare | 166 | 0.78 | 0.97 | +0.067 | −0.081 |
| fashion | 63 | 0.77 | 0.78 | +0.586 | +0.376 |
| letter_rare | 48 | 0.77 | 0.76 | +0.025 | −0.000 |
| nonlinear | 105 | **0.10** | 0.85 | +0.154 | −0.010 |

In nonlinear the class reaches 0.47 and 0.78 in the next two versions. Listed from the start, it has 0.54
at the same point. An added class starts as one linear component, and this one is not linear. The likely
remedy is to test the candidate clusters against the reviewed labels; it was not tried.

Single classes also dip without any addition: in shuttle_rare with all classes listed, one fell from
0.78 to 0.61 between two versions. In late_defect none did.
