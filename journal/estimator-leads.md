# Cheap changes to the estimator

## Problem

`shuttle` and `manifold` miss their targets, and a rationed daily round spends most of its time on further label sums.
[Kernel features and a gradient refit](discovery-parts.md#kernel-features-and-the-refit) gained nothing beyond seed noise in the loop, and were not run again.

## Decision

Nothing is adopted. Each change loses somewhere, or gains nothing by day 14. No unseen scenario was run.

## Other schedules

Macro AP in percent after 9 and 18 batches of 570 picks, with a class limit of 25 and simulated experts. The runs used the tests' `LearnerRun`, without slots or the index,
on at most 500,000 units. Means of six seeds, with standard errors of 1 to 3.

| Change | `heating` | `manifold` | `shuttle_rare` | `letter_rare` |
|---|---|---|---|---|
| None | 48, 69 | 26, 37 | 72, 82 | 38, 44 |
| Two label sums a batch instead of five | 49, 69 | 24, 36 | 66, 80 | 34, 44 |
| `learning_rate` = 2 | 52, 69 | 33, 38 (four seeds) | 78, 82 | 39, 41 |

Two sums would save three holds of 1.65 s, but cost about 3 in the first week. Faster spending gains about 4 there and nothing later. It is the best lead, and needs runs with teams on call and over 60 days.

## Post-processing

Changes of the AP when the logits of a finished run are altered, which costs no privacy. Means over the models of days 7 and 14 of one or two rationed runs, without the index.

| Added to each logit | `manifold` | `heating` | `shuttle_rare` | `letter_rare` | `nonlinear` | `rare` |
|---|--:|--:|--:|--:|--:|--:|
| The negative log novelty quantile, times 0.15 of the component's separation | +3.1 | +1.5 | +0.7 | −0.5 | +1.9 | +0.4 |
| Minus half of the logit of the frame's cell | +1.8 | −0.1 | +2.9 | −0.5 | −0.1 | −4.2 |
| That, and the negative log novelty quantile | +5.2 | +1.8 | +3.9 | −2.2 | +1.0 | −5.4 |
| A norm weight of −0.25 | −2.6 | −2.5 | +0.6 | 0 | – | – |
| −5 for the candidates of known classes | 0 | −0.3 | +1.8 | 0 | −0.3 | 0 |

Novelty gains a fifth of what `manifold` lacks. It would put the codebook into the ONNX export and the workers' score bounds, and was not measured on defects that are no outliers.
