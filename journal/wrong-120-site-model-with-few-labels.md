# WRONG-120: a site model with few defect labels missed a clear defect

`test_simulate_writes_consistent_outputs[cluster]` failed now and then. Its scenario has three features, and a defect at
six deviations in 5% of the frames. In process, some site model missed that defect with 5 of 176 seeds. It now does with
none, and the lowest probability is 0.98.

## Causes

1. **Only normal rows had a likelihood.** A pool row with an alarm may be of either class, so it pulls nowhere. If the shared
   model also has false alarms, the normal rows lower the whole logit, and the next pass takes the lost alarms for normal.
   With three right labels and two wrong ones, 83 of 165 recorded fits lost a defect that the shared model had mostly found.
2. **The pool still outweighed the labels.** In the preliminary pass it had the weight of all 80 labels, so its 150 defects
   weighed 4, against 3 to 6 defect labels.
3. **The pool hid the shift.** Two labels rank in the middle of the class's own 5%, which is not significant.

The first guess was that only the first cause mattered. But in all five failing seeds the shared model had missed the defect
too. It does so with 8 of the 176 seeds: about a dozen defect labels give each sum a signal of one or two deviations of its noise.

## Fix

- The likelier half of a class's alarms in the pool completes its labels to a weight of 20, as "some defect".
  Labels that contradict such alarms reduce that weight. After the preliminary pass, its alarms do the same for separated classes.
- In the preliminary pass, the pool has 0.3 times the weight of the smallest separated class.
- The normal labels are a second reference for the shift.

Misses among 45 recorded sites, with a shared model that misses the defect, and with their defect labels cut down:

| Each row adds to the one above | 2 labels | 3 | 4 | 6 |
|---|--:|--:|--:|--:|
| Pseudo-labels from the shared model | 45 | 31 | 28 | 21 |
| A pool with the weight of the class's labels | 38 | 8 | 6 | 3 |
| Pseudo-labels from the preliminary pass | 30 | 4 | 1 | 2 |
| Normal labels as a reference | 9 | 1 | 1 | 2 |
| **A pool with 0.3 of that weight** | 4 | 0 | 0 | 0 |

The first cause's 83 misses fell to 3. On six simulations with four sites each (four generated, and UCI's Statlog Shuttle and
Letter Recognition), the site models' mean AP went from 0.547 to 0.548, and their F1 from 0.607 to 0.638.

## Options that lost

| Option | Result |
|---|---|
| Pseudo-labels for every row above 0.8 | They keep the shared model's false alarms: 0.64% instead of 0.10%. |
| Pseudo-labels of the predicted class | They keep its confusions: AP on Shuttle fell from 0.763 to 0.729. |
| All alarms of the preliminary pass | AP on Shuttle fell to 0.716. |
| A total weight of 5 | 16 of 60 fits still missed, with three right labels and two wrong ones. |
| Pseudo-labels without an error rate | No change. |
| Two preliminary passes instead of the factor 0.3 | As good, for a fourth fit. |

## Cost and limit

In 1 of 40 fits, three labels of a class that the features do not separate pass for a shift, as before. That fit's false
alarms rose from 0.2% to 1.1%, or from 0.8% to 3.1% without normal labels.

A site with one defect label or none cannot learn a class that the shared model misses. The cluster's noise has no seed,
so the test can still fail that way. With the smaller on-call draws that followed, 2 of 360 seeds had both conditions.

**Test.** `test_site_model_with_few_labels_finds_a_clear_defect`.
