# The default alarm threshold

## Problem

On real solar cell images the model ranked well, but `predict` flagged 3 of 134 defects, because it
took the likeliest class. The learner sees picked labels through noisy sums, so its probabilities have
no fixed meaning. The default must work without a random sample, and a frame's prediction must not
depend on the other rows of its file. Any threshold learned across sites would cost privacy, so only
rules that a site can compute alone were tried.

## Rules

`experiments/pages/threshold_rules.py` takes seven simulated days of a scenario (three for the solar
cells). Each site sets a threshold from its own labels. The table gives F1 on the test set as a share of
the best threshold's: the median site, and the worst in brackets. One seed, with the first version of
the learner of running means.

| Rule | nonlinear | letter_rare | glitches | fashion | solar cells | heating | garments |
|---|---|---|---|---|---|---|---|
| Fixed at 0.5 | 0.97 | 0.99 | 0.98 | 0.99 | 0.92 | 1.00 | 0.86 |
| Fixed at 0.2 | 0.96 | 0.94 | 0.97 | 0.95 | 0.96 | 0.94 | 0.93 |
| Fixed at 0.1 | 0.85 | 0.75 | 0.91 | 0.90 | 0.92 | 0.85 | 0.96 |
| The top 1% of the pool | 0.96 (0.89) | 0.94 (0.45) | 0.97 (0.45) | 0.92 (0.55) | 0.11 (0.06) | 0.91 (0.73) | 0.85 (0.77) |
| The best F1 on the labels | 0.96 (0.89) | 0.86 (0.40) | 0.98 (0.82) | 0.92 (0.73) | 0.96 (0.95) | 1.00 (0.91) | 0.80 (0.58) |
| Where a Platt curve reaches 0.4 | 0.98 (0.82) | 0.98 (0.81) | 0.96 (0.75) | 0.98 (0.92) | 0.87 (0.87) | 0.96 (0.84) | 0.87 (0.67) |
| Platt curve, best expected F1 on the pool | 0.93 (0.72) | 0.96 (0.45) | 0.28 (0.10) | 0.89 (0.70) | 0.97 (0.88) | 0.61 (0.53) | 0.92 (0.73) |
| The same with an isotonic curve | 0.99 (0.74) | 0.82 (0.40) | 0.18 (0.05) | 0.92 (0.73) | 0.98 (0.95) | 0.79 (0.36) | 0.84 (0.61) |
| Curve with label errors at 0.3, wide prior | 0.99 (0.76) | 0.97 (0.88) | 0.97 (0.64) | 0.96 (0.89) | 0.98 (0.95) | 0.92 (0.71) | 0.86 (0.73) |
| **The same at 0.35, narrow heavy-tailed prior** | 0.98 (0.87) | 0.97 (0.92) | 0.98 (0.94) | 0.96 (0.93) | 0.98 (0.98) | 0.95 (0.84) | 0.89 (0.74) |

The wrong guess was that the textbook rule would win: calibrate on the labels, and maximize the expected
F1 on the pool. But 2% to 10% of the labels are wrong, so the curve gives every ordinary frame that
chance of a defect, which is more than all true defects together. The curve needs an error rate of its
own, and the pool then adds little.

The second surprise is that a fixed 0.2 is as good as any fitted rule on these runs. It is the fallback,
and the centre of the prior. It is not the rule, because it fails without any sign when a learner's
calibration shifts, which is how this problem began, and because sites differ. With the earlier learner,
it gave one site 0.50 of the best F1 on its own pool, where the fitted curve gave 0.88.

## The prior

Over both learners, 14 runs and 114 sites:

| Prior on the threshold's log odds | Break-even share | Mean | Sites below 0.8 |
|---|---|---|---|
| Normal, deviation 3 | 0.3 | 0.924 | 10 |
| Normal, deviation 3 | 0.35 | 0.932 | 9 |
| Normal, deviation 3 | Half of the best F1 on the labels | 0.929 | 10 |
| Normal, deviation 1 | 0.35 | 0.943 | 3 |
| Normal, deviation 0.5 | 0.35 | 0.951 | 2 |
| **Student's t, scale 0.5** | 0.35 | 0.946 | 4 |

A narrow normal prior charges 200 nats for a model that is off by 10 in its log odds, so few labels
could not correct it. Student's t charges 12. The unit tests hold such models. These constants were
chosen on the runs above, so those figures are slightly optimistic.

## A threshold for a recall

The threshold that finds exactly 90% of 100 defects has a true recall below 90% more than half of the
time. `evaluate --recall` takes the order statistic that reaches the recall with 80% confidence. In 500
simulated files of 100 defects, the true recall was then at least 85% in over 98%, and below 94% on
average.

## Where it is stored

The plain ONNX download stays the same at every site, and is covered by the privacy guarantee. The
threshold is a function of one site's labels, so it is added only on request, which `model export` makes.

## Few labels, and a new camera

An independent tester found two failures. With two defect labels, a weak model gave every frame a low probability,
the prior kept the threshold near 0.2, and it found 1 of 78 defects. After a new camera's normal frames had been
labeled, the fit rose to 0.99999, above all scores of another class. `tests/model/test_evidence.py` rebuilds both.

Two guards follow the fit. A **class limit** caps it where a class has under 5 labels, where the fit on that class's
rows is lower, or where it would miss half of them. A **label threshold** applies if the result misses most labeled
defects, and the best F1 on the labels has a precision of 0.35. Their cost on ordinary runs: six synthetic pools of
8 to 64 features, 2% label errors, 198 pairs of a site and a version.

| Rule | F1 as a share of the best | Recall below 0.1 | Over 2% false alarms |
|---|--:|--:|--:|
| The fit alone | 0.819 | 2 | 44 |
| Class limit from 0.2 up | 0.772 | 2 | 44 |
| **Class limit from 0.5 up** | 0.814 | 2 | 44 |
| Class limit from 0.8 up | 0.819 | 2 | 44 |
| **Label threshold** | 0.814 | 2 | 47 |
| The same, only with a significant enrichment | 0.814 | 2 | 47 |

The wrong guess was that a limit at 0.2 is free, because a fixed 0.2 did well above. The two cases with almost no
recall remain. Both have under 10 labeled defects, so they get the warning on too little evidence. With a new
camera, the limit turns silent misses into false alarms, which also get a warning. Only a threshold for each class
can avoid both.

## Draw probabilities, and a threshold for each class

F1 on the site's whole pool as a share of the best single threshold's, on the runs of journal/quality-estimates.md (97 pairs of a site and a day, and 92 in the first row):

| Rule | Mean | `heating`, two runs | `glitches` |
|---|--:|--:|--:|
| The former rule | 0.919 | 0.90, 0.93 | 0.86 |
| **Weighted labels, and its own threshold for a class that gains 2 nats** | 0.934 | 0.89, 0.94 | 0.94 |
| The same without weights | 0.927 | 0.85, 0.90 | 0.95 |
| The same with one threshold | 0.933 | 0.89, 0.94 | 0.94 |
| Its own threshold for every class | 0.942 | 0.90, 0.94 | 0.95 |
| The label threshold also with over 30 defect labels | 0.928 | 0.89, 0.94 | 0.90 |

A threshold for every class is best, but programs that apply the exported `threshold` themselves would then always differ from `predict`. With the test, 11% of the
fits have any exception. The gain is in the case of a new camera: in `tests/model/test_evidence.py`, its false alarms fall from over 50% to under 5%, and both classes keep 90% recall.

## The price of a high recall

Before the index, `--recall 0.9` had a precision of 0.42 on the solar cells, 0.05 on `fashion` and 0.03 on `heating`, with simulated experts (`benchmarks.lifecycle.alarms`).
