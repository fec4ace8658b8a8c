# Measuring against full supervision, in several staffings

## Problem

The headline of 0.2.0, "8.3 times fewer labels", was the count for matching random sampling at 6,000
labels, which is AP 0.17 in the large tier. The demo's "20.4 times random sampling" divided by a private
baseline that had learned nothing. Neither said whether the model was usable. The simulator also knew
only experts who label at an even pace, so it could not show a version in every round.

## Decisions

- **Targets are shares of full supervision's AP.** They were written down before the new learner had a
  result. The margin baseline and the old targets were deleted.
- **Random sampling runs to 450,000 labels.** fedlabel uses at most 28,000, so a tenfold saving is decided
  at 280,000. In 7 of the 9 large scenarios random sampling never reaches 80% of full supervision. Its
  last count is then used, which understates the saving.
- **A baseline's best candidate is chosen for each seed,** no longer on the mean over seeds. That favours
  the baseline, and lets the large fits keep only three candidates.
- **Not every version is evaluated.** A run on call can have 224. Each day's last one and each 15% growth
  of the labels are.
- **`wardrobe`** has the outside workload's sizes. Fashion-MNIST has only 24,000 training images of its
  four normal classes, so each yields 11 separately encoded poses. Full supervision has 0.62 (0.56 on the
  outside workload), and 0.2.0 has 0.22 when rationed (0.14), so it is somewhat easier.
- **Experts are a discrete-event simulation.** Every claim and label has a time, and a frame can stay open
  during a round. Random draws are keyed by round or frame id, so an audit's two worlds get the same experts.
  In the first version, an expert in a sitting left at the first empty claim. The barrier waits for idle
  expert time, so experts now leave the page open. Results for sittings depend on that habit.
- **The report's baselines reuse the site model's fit** with a constant prior. The alternative, the
  benchmark's candidates, would have made scikit-learn a runtime dependency. The cost is a weaker reference:

| AP: report, benchmark | `letter_rare` | `fashion` | `nonlinear` | `glitches` |
|---|--:|--:|--:|--:|
| Full supervision | 0.72, 0.88 | 0.81, 0.85 | 0.72, 0.78 | 0.85, 0.88 |
| Random sampling, 14 days | 0.67, 0.71 | 0.80, 0.82 | 0.57, 0.50 | 0.51, 0.49 |

## Where 0.2.0 lost

Large tier, medians of one seed with uneven teams: raw features 0.92, private embedding 0.92, a fit
without noise on its labels 0.55, its model 0.46. So selection was the largest loss, not training as on
the outside workload. On `wardrobe` the steps are 0.62, 0.58, 0.49 and 0.35. Only at 512 features does the
encoder matter, and there the loss is that of keeping 127 directions, not of the noise: on `thermal_raw`,
0.45 raw, 0.34 on exact directions and 0.36 on the private ones.

The breakdown's sample of 200,000 normal units lowers its first column: 0.45 against 0.52 for the whole
pool on `thermal_raw`, and by at most 0.04 elsewhere.

## Wrong guesses

- The baselines were expected to fit three seeds into 16 core-hours. One seed took about 9: random sampling
  on `thermal_raw` took 29 CPU-minutes, and its sites alone had not finished after 38 minutes.
- The transcript's JSON and the simulated experts were expected to slow the in-process engine. In a profile
  of three days of `heating` on call they took 1% and 3% of the samples. Sums over pool units took 25%, and
  the first compilation of the kernels 29%.
- Simulated pages stopped polling after the number of slots that any wait needs, to save time. That number
  assumed the declared slot, but a site lengthens its slot when experts are slow. In the first run with uneven
  teams, day shifts therefore closed few batches: `combined` (unseen) published nothing, and `nonlinear` had 3
  versions and AP 0.14 after six days. Polling four times as long gave 7 versions and 0.52. The manual's pages
  stay open until the next release, so this was the simulator's fault. The uneven and rationed runs were
  repeated at 4d963aa, which also has two later changes to the barrier and its margin. The 24 runs on call
  precede those two changes, and were not repeated. The learner's defaults did not change in between.
- Full supervision was taken for a ceiling. On `thermal_raw` the new private embedding beats all five of its
  candidates, 0.61 against 0.52. The target's definition was kept, and docs/quality.md gives both figures.
