# WRONG-9: later models got much worse (partly fixed)

The quality suite recorded that `shuttle_rare` and `fashion` fall far below an earlier version.

**One cause.** A class with too few units never gets a confirmed component. Its candidate kept decaying, and
took the noise of every sum, after the last of those units was labeled. In one run of `shuttle`, the AP of
a class with 35 units fell from 0.89 to 0.02.

**Fix.** The more confident a candidate is, the less weight a sum without labels gets, and the slower it
decays while its class has no confirmed component. With sittings, the mean largest fall below a run's peak
went from 0.21 to 0.04 on `shuttle`, from 0.21 to 0.09 on `shuttle_rare`, and from 0.12 to 0.05 on
`letter_rare`. These are three seeds before and two after.

**Failed attempt.** The bound of [WRONG-8](wrong-8-unbounded-gradient-step.md) alone left the fall of
`shuttle` at 0.21.

**Regression.** That fix also kept directions of pure noise, which caused
[WRONG-50](wrong-50-site-model-misses-clear-defect.md). It now depends on a direction's significance.

**Second cause.** A class with few units has a weak confirmed component. Its next candidate holds only noise, and
from version to version ranked other frames above the class's own. Without such candidates, a run's fall from 0.96
to 0.83 disappeared. An insignificant candidate of a known class now has a tenth of its odds, except when labels are
assigned to components. With four classes of about 24 units, ten seeds and the fixes of WRONG-50, the largest
fall went from 0.13 to 0.05, and the mean from 0.064 to 0.027.

**Failed attempts.** Confirming only significant candidates raised the mean fall to 0.058. Decoding without gradient
steps, or without the negatives' mean, halved the AP of `shuttle_rare`. With that penalty and WRONG-50's minimum
weight at every width, `heating` ended at 0.77 to 0.78 over three seeds. Both now apply only up to 24 features, and
it ends at 0.79 to 0.82. Before all these changes, two seeds gave 0.81 and 0.88.

**Cost.** Neither fix raises a label's privacy budget. A significant candidate follows later labels more slowly. With up to 24
features, a new mode of a known class has a tenth of its odds until its direction is significant. Neither delay was measured.

**Still open.** With about 12 units in a class, its signal is near the privacy noise. Over six seeds, the final AP
rose from 0.65 to 0.73, but the mean largest fall also rose, from 0.14 to 0.18. `shuttle`, which has such classes,
fell by 0.15. `fashion` and the fall after an upgrade from 0.2.0 were not measured again.

**Tests.** In `tests/training/test_label_regimes.py`:
`test_class_with_too_few_units_for_a_confirmed_component_is_not_forgotten`,
`test_precision_of_rare_classes_in_a_small_pool_stays_near_its_peak`, and the expected failure
`test_precision_of_classes_with_twelve_units_stays_near_its_peak`.

**Attempts at the open part.** In that test, wrong labels outnumber a class's own by about two to one, and each class
gets a second confirmed component or a confident candidate. These are means of four seeds; the test's limit is 0.05.

| Variant | Largest fall | Final AP |
|---|--:|--:|
| Unchanged | 0.20 | 0.72 |
| No wrong labels | 0.12 | 0.80 |
| ε = 30 | 0.15 | 0.84 |
| `candidate_decay` of 0.1 | 0.10 | 0.84 |
| A moving average of the probabilities of about five versions | 0.07 | 0.82 |

So neither correct labels nor much less noise removes the fall. The last two variants still fail the test's seed, with 0.10
and 0.16. Together they stayed within 0.04, but the published model would then be an ensemble that follows new labels
several versions late, and the decay applies to every pool. Neither was adopted.

**Four features.** A tester saw AP alternate between 1.00 and 0.30. Twelve runs of 30 versions in process did not
reproduce that. The largest fall between versions was from 0.86 to 0.51, once, with about eight units of a class in the pool.

## The published weights are a moving average

Every sum moves a weak component by its noise: a candidate's negatives are renewed twice in an epoch, and gradient steps are a random walk.
An average of the weights removes that, and unlike one of the probabilities it is a model of the same form. Picks still use the latest
weights. The figures are the mean largest fall, the final AP and the AP after three batches, in percent, for classes of 12 units:

| Variant | Seeds | Fall | Final | Third batch |
|---|--:|--:|--:|--:|
| Before | 10 | 13.5 | 71.7 | 55.9 |
| `candidate_decay` of 0.1 | 10 | 16.2 | 71.6 | 54.5 |
| An average over one epoch, which follows new precision at once | 10 | 2.1 | 81.4 | 50.1 |
| It also follows the growth of the label count, which is noisy | 10 | 6.9 | 74.7 | 54.8 |
| It follows new peaks of the confidence instead, and is shorter from 15 labels on | 10 | 5.0 | 77.2 | 48.7 |
| **It follows new precision, and is shorter from 35 labels on** | 20 others | 3.8 | 80.1 | 55.2 |

A whole epoch for all components cost `manifold` 1.1 ± 0.2 and `heating` 1.9 ± 0.5 over days 7 to 14 (at a rate of 1.5), and kept the weights of a poor first
embedding for 20 rounds after its replacement. The earlier gain of a slower decay did not repeat with ten seeds.

**The two tests that slots loosened** are strict for each seed again, and have 12 and 6 seeds instead of 3. The claim that they had passed by
chance holds: without the average, 2 of 10 seeds forgot the class of 12 imported units, by 0.28 and 0.39. With it, and the limits of WRONG-40, the
largest fall in 10 seeds was 0.01 in both tests' settings.

**Still open.** With classes of 12 units and wrong labels, 2 of those 20 seeds fell by more than 0.1, and one by 0.22.
