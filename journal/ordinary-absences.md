# Ordinary absences in the simulator

## Problem

Every figure came from simulated teams that never missed a day. An independent workload with sickness
and leave ended at AP 0.10, against 0.67 to 0.83 without them. The simulator could only remove the first
experts of a team, so expert 0 would have taken every spell, and it could not leave a frame open.

## Choices

- Absences are drawn into `scenario.json`, and not at run time. They can be read, and two protocols get the
  same ones. The cost is that `simulate --rounds` past the scenario's end has none.
- An expert forgets the first frame that they claim after a random time. "The last frame of the day"
  is not known in advance, and "a frame at the end of the shift" rarely exists with daily batches.
- The rates in docs/simulation.md are assumptions. They were set before the first run, and not changed.

## The collapse on d5d9c2a

`python -m benchmarks.absences DIRECTORY --scenario manifold`, on that commit's protocol with the new
simulated experts: 250,000 units, 15 working days. Medians over seeds, with the range of the AP. Gaps are
in working days. Seeds are missing, and the other two scenarios were left out, for lack of CPU time.

| Profile | Absences | Seeds | Macro AP | Worst class | Days with a model | Longest gap | Budget used | Defect labels a day |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Rationed | None | 5 | 0.70 (0.70 to 0.70) | 0.58 | 100% | 1.0 | 31% | 126 |
| Rationed | Ordinary | 5 | **0.02** (0.02 to 0.04) | 0.00 | 7% | 8.8 | 33% | 14 |
| Rationed | One frame open for 72 hours | 2 | 0.64 (0.63 to 0.65) | 0.52 | 43% | 9.0 | 31% | 74 |
| Rationed | Half a team away for two days | 1 | 0.65 | 0.52 | 43% | 9.0 | 31% | 72 |
| Sittings | None | 2 | 0.72 (0.72 to 0.72) | 0.61 | 100% | 1.0 | 87% | 168 |
| Sittings | Ordinary | 2 | 0.40 (0.16 to 0.65) | 0.24 | 14% | 6.9 | 59% | 60 |
| On call | None | 2 | 0.72 (0.72 to 0.73) | 0.62 | 100% | 0.5 | 95% | 176 |
| On call | Ordinary | 2 | 0.60 (0.51 to 0.69) | 0.30 | 39% | 7.8 | 74% | 82 |

On call, 44% of the rounds in common hours pick and publish without absences, and 11% with them. The pools
of `manifold` differ 2.5-fold, which probably makes a batch take two rounds. The benchmark's `clusters` has
equal pools for this measure, and has not been run with them.

The use of the budget did not fall when rationed, unlike on the independent workload: labels continue, but
few are defects, and no model follows. With seed 0, both incidents gave identical figures.

The AP depends on the data. With pools that differed 2.5-fold, one seed of `clusters` had 0.55 with absences
and 0.60 without, although it published on the same 7% of the days.
