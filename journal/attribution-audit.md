# What the attribution audit found

## Method

A generic classifier on raw sums would find nothing, because the learner's embedding differs in
every trial. So the adversary projects each label sum onto the vector that a typical frame of each
class would contribute, and gets running totals and burst sizes as features. Without masks the same
classifier is right in nearly every trial. `docs/audits.md` has the current results.

## Leak 1: a small site's labeling rate

With equal shifts, and 3 experts at one site against 57 at the other, the guess was right in 59 of 60
trials of 16 rounds. Selection finds a defect in a burst. The large site labels it in one round, and
the small one needs 16. We had expected the shift defence to be enough.

`python -m experiments.selection_control.capacity_leak`, 100 trials each, so ±10 points:

| Small site's experts | Defence | Correct |
|---|---|---|
| 3 | Train every 16 rounds | 77% |
| 3 | All sites withhold each assignment for a random time up to 8 hours | 63% |
| 3 | The same, up to 18 hours | 50% |
| 3 | **Train once in 24 hours** | 52% |
| 12 | None | 39% |
| 24 | None | 47% |

Any defence must slow all sites to the rate of the slowest. Withholding delays labels about as much
as the daily window, leaves experts idle, and needs new code. So the existing window now also applies
to a slow site.

The first limit was 5 rounds for one round's picks, chosen from the 39% above. That was wrong: 100
trials are too few to train the classifier. With more, and no window:

| Experts | Rounds for one round's picks | Trials | Correct |
|---|---|---|---|
| 10, 50 | 5.0 | 600 of 52 rounds | 65.3% (61.4 to 69.0) |
| 12, 48 | 4.2 | 400 of 24 rounds | 59.2% (54.4 to 64.0) |
| 17, 43 | 2.9 | 400 of 24 rounds | 50.7% (45.9 to 55.6) |
| 25, 35 | 2.0 | 400 of 24 rounds | 48.2% (43.4 to 53.1) |
| 12, 18 | 4.2 | 400 of 24 rounds | 55.2% (50.4 to 60.0) |
| 12, 15 | 4.2 | 400 of 24 rounds | 49.0% (44.1 to 53.9) |

The limit is now 3 rounds, or 5 if all rates are within a factor of 1.25. Similar teams of 10 or 11
experts were not audited. An adversary with more trials might still find a smaller leak.

The cost is the median macro AP over 10 benchmark scenarios with 3 seeds, for the learner of that
time:

| Training | 1,200 labels | 2,000 | 4,000 | 6,000 |
|---|---|---|---|---|
| Every round | 0.54 | 0.61 | 0.67 | 0.69 |
| Once in 24 hours | 0.01 | 0.58 | 0.68 | 0.71 |

We had expected a lasting loss. The cost is only that the first day has no trained model.

### A shorter window, which I adopted and then withdrew

A day is far longer than a site of 12 experts needs, and most real alliances have unequal teams. With
the [later strategy](discovery.md), and 400 trials of 52 rounds in each row:

| Small site's experts | Rounds for one round's picks | Defect frames | Window in rounds | Correct |
|---|---|---|---|---|
| 17 | 2.9 | 40 | None | 47.8% (42.9 to 52.6) |
| 12 | 4.1 | 40 | None | 57.2% (52.4 to 62.0) |
| 12 | 4.1 | 40 | 16 | 52.5% (47.6 to 57.3) |
| 12 | 4.1 | 200 | 16 | 50.0% (45.1 to 54.9) |
| 12 | 4.1 | 200 | 48 | 52.8% (47.9 to 57.6) |
| 8 | 6.2 | 40 | None | 67.5% (62.8 to 71.9) |
| 8 | 6.2 | 200 | None | 96.2% (93.9 to 97.7) |
| 8 | 6.2 | 40 | 24 | 53.5% (48.6 to 58.3) |
| 8 | 6.2 | 200 | 25 | **96.0%** (93.6 to 97.5) |
| 8 | 6.2 | 200 | 48 | 56.0% (51.1 to 60.8) |
| 8 | 6.2 | 400 | 25 | **99.5%** (98.2 to 99.9) |
| 8 | 6.2 | 400 | 48 | **100%** (99.0 to 100) |

On the strength of the first rows, I made the window four times the rounds that the slowest site
needs. That took the quality benchmark's median from 1,750 labels to 1,150, which met its target. Only
then did I run 200 defects at 8 experts: 96% against 56% with the daily window. A shorter window
lowers the number of defects that overloads a site. So the window is a day again.

That version also compared each site's lowest rate of the day, and gave no window to sites with equal
night shifts and unequal day shifts. Rates are now compared at each minute.

### A first day without bursts

The leak needs a burst, and bursts come from following a model or from exhausting a narrow novelty
band. The first day has no model to follow. If it samples every band at an even rate, a defect
arrives no faster than its whole count divided over the day, and a site that could label it in a day
never has a queue. So that day needs no window at all:

| Small site's experts | Defect frames | Correct, training in every round of day 1 |
|---|---|---|
| 8 | 200 | 49.5% (44.6 to 54.4) |
| 3 | 40 | 52.5% (47.6 to 57.3) |
| 3 | 80 | 49.5% (44.6 to 54.4) |

It does not hide when a site labels, so it requires nearly constant staffing. With 400 and 800 defects at
8 experts, 128 trials gave 56% and 84%. These runs end after day 1, before selection follows the model.

Sites in different time zones gave 99.2% without a window. With it, three runs of 400, 400 and 800
trials gave 58.2%, 51.5% and 52.1%. The likely cause, not isolated: a defect that is picked after one
site's shift misses the window only there.

### Overload

The rows with 400 defects are a leak that no window closes. A site of 8 experts cannot label 400 frames in a
day, so seeing 400 labels of a class rules that site out. Two defences would work in principle:

- All sites limit their picks to the smallest capacity. That is equal quotas, and with a site under 6
  experts it cannot assign the budget.
- The strategy asks for no more of one cluster than the smallest site can label. That needs diversity
  within a round, which one threshold cannot express, and wastes labels if there are few classes.

Neither was built. The second is the one to try next.

## Leak 2: reply times

Replies were already delayed to 25 ms times a power of two. On real processes the guess was still
right in 85% of 60 trials on a loaded machine, and in 62% of 100 on a quiet one. Without delays the
reservation, the commit and the scan each gave 78 to 90%.

With every interval raised to 150 ms it was 60% of 80 trials. That is not significant, but it
suggested differences below a millisecond after the timer. Two changes went in together and were not
measured apart: steps that read or write picks and labels wait four intervals, and every reply adds
up to 8 ms of random delay. The result was 54.3% of 600 trials, on a machine with several runnable
processes for each core. By calculation they add about 0.28 s to a round.

## Not covered

The defect is present from the first round, and fits in the small site's daily capacity. A defect
that is picked just before the window ends, or that exceeds a day's capacity, can still show the
site's rate. Only a window as long as the backlog would hide that.

## Membership

A distribution-free bound on ε is at most about ln(trials/4), so it cannot flag a faulty build at
ε = 8 with hundreds of trials. The audit therefore also reports the bound for a Gaussian trade-off
curve, and uses that for its verdict.

`experiments/selection_control/` is in commit 3739adc, with the design that it measured.
