# Measuring label efficiency

## Problem

Labels needed for a given quality is the headline figure, and it is easy to inflate: with a weak
baseline, a generator that suits the learner, or tuning on the reported data. docs/quality.md has
the final tables, measured at commit 164ecc5. The new-defect timing was measured again at a later
commit, because the first summary took version numbers for rounds, which daily training breaks.

## Decisions

- **Run the product.** The in-process engine runs the cluster's protocol, ledger, masks and scan,
  and quality is computed from the exported ONNX files. A run of 152 rounds takes 15 to 35 CPU
  seconds. Its profile is flat: contributions 31%, log appends 16%, noise and masks 14%, labeling 11%.
- **Tune the baselines on the test set.** On `time_zones`, non-private random has AP 0.51 at
  C = 0.1, 0.43 at scikit-learn's default and 0.26 at C = 1,000. The optimum was at an end of the
  first grid in four scenarios. Widening it for this baseline moved only `shuttle`, from 0.60 to 0.62.
- **Add kernel baselines.** Linear random reaches 0.06 on `nonlinear`, so matching it means little.
  RBF features raise that to 0.24, and `letter_rare` from 0.41 to 0.63. Both are reported.
- **Do not interpolate.** A label count is credited with the last model that includes at most that
  many labels. Interpolation would credit daily training with models that never existed.
- **Hold out two scenarios,** one of them from a domain that no tuning scenario resembles.
- **Compute recall independently,** from the scenario's files and in floating point.

## What the independent recall found

| Finding | Evidence | Change | After |
|---|---|---|---|
| 8-bit rounding decided the picks of margin rounds | Recall on `shuttle` was 1.00 against the pool's own scores and 0.70 against float scores | Score jitter | 0.86 at jitter 0.5, 0.94 at jitter 2 |
| A few dozen exhausted units stayed at the top for good | 0.98, 0.84, 0.69 on days 1 to 3 of `nonlinear`, with 42 such units | Exhausted units stay eligible | 0.93 to 0.96 throughout 60 days |

Reusing the pool's scan as the reference would have hidden the first, and a one-day test the second.

## History of the medians

| Version | Scenarios | Labels to match random at 6,000 | Share of non-private margin's AP |
|---|---|--:|--:|
| First learner | 10 tuning, 2 seeds | not reached | 56% |
| Pooled epochs | 10 tuning, 4 seeds | 1,250 | 96% |
| Final, with the capacity defence | 10 tuning, 5 seeds | 1,150 | 97% |
| Final | all 12 | 1,750 | 97% |

## Targets that were missed

- **Five times fewer labels (1,200).** It holds on the tuning scenarios, but not with the held-out
  ones. Three scenarios train daily, so their first model has 1,500 to 2,000 labels, whatever the
  learner. The others that miss are real data with at most a few hundred examples of a class.
- **`wordnet` reaches half of non-private margin's AP.** The likely cause, not isolated because the
  scenario is held out: its vectors have nearly equal norms and its rare categories are not outliers,
  so exploration by novelty finds nothing. The synthetic generator shares the assumption that
  defects are unusual, which is why real data had to be in the suite.
- **Half the labels of private margin with quotas.** That baseline shares our learner, and improved
  with it: on `rare` from 0.31 to 0.36 to 0.55. On the small tables it ends level with or above the
  default strategy, which never stops exploring.
- **Never below private random.** On `letter`, 26 balanced classes leave nothing to discover.
- **Wrong guess: that global allocation saves labels by itself.** The median ratio against the same
  strategy with quotas was 1.09 with quotas of 6 to 24 experts, and 0.96 with 12 to 15.
