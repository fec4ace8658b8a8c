# The index in the default learner

## Problem

With rationed experts, the learner found no defect that is not an outlier: its AP was 0 on `clusters_22m`.
[The prototype](discovery-parts.md) had 79, but it ran beside the learner, without sites or slots, and gave its tests 200 picks of every batch.

## Decision

- **The index is off by default, because the attribution audit does not pass,** and because no hold covers its work.
- `limited_test_share` = 0.5 keeps all of a batch's tests inside half of the class limit. That is about four regions a batch. It is the candidate for the default.
- `region_test_share` = 0.4 tests about 70, and fails the audit by far.
- The split of the budget stays 12, 11, 11 and 66%, so no ledger needs a migration.
- The search from known examples is not adopted, and `learning_rate` stays 1.

## Results

AP in percent after 14 working days, one value for each seed, with rationed simulated experts and no absences. The runs used the suite's scenarios and the
in-process engine, from a script that evaluates each day's model. "Limited" is `limited_test_share` = 0.5, and the next column has 0.9. The last column had slightly earlier code.

| Scenario | No index | Limited | Tests at 90% | `region_test_share` = 0.4 | Target |
|---|---|---|---|---|--:|
| `clusters_22m` | 0 | 32 | 33 | 64 | 80 |
| `faint` | 2 | 30, 40 | 30, 43 | 43, 45, 45, 45 | 60 |
| `attributes` | 15 | 14 | 27 | – | 60 |
| `clusters` | 15 | 0 | 30 | 49, 49 | – |
| `manifold` | 38, 38, 42, 43 | 43, 45 | 37, 39, 39, 42, 44, 45 | 41 | No loss |
| `heating` | 75, 75, 76, 78 | 64, 69, 72, 80 | 70, 74, 75 | 79 | No loss |

- One class moves a run by about 16, so the single runs of `attributes` and `clusters` show neither a gain nor a loss.
- **`heating` may lose 4 ± 3,** and 6 on day 7. Its tests take only about two picks a batch, so the suspect is the encoder's budget, which falls to 30%.
  Twice the encoder's sample would restore its precision, and gave 52 ± 5 on day 7, against 48 with the usual sample and 54 without the index. It was not adopted, as the holds assume that sample.
- No late defect of `faint` or `attributes` was detected.
- `sixty_days`, with tests at 90%, had 66 on day 44, as without the index. It started new cells on day 36. No finished run spent more than ε = 7.97.
- The cluster engine ran a fit, a survey and tests on 1.2M units at three sites. On `cluster up` with its holds, 29 rounds on request over 330,000 units paid for a fit, and `fedlabel audit` found no violation.

## Design

| Part | Choice | Rejected |
|---|---|---|
| Pseudo-labels | One `TailQuery` surveys up to 240 regions *before* their tests, and gives each one's count and mean. Naming a region adds that mean to the class's candidate. It needs no label account, no discard and no further step. | Label accounts without a slot. A sum after the naming, which costs a batch. |
| Telling a test's labels from others | Only a test may pick in a region under test. Far more labels than picks count as an import, and give no evidence. | A column in `LabelBatch` |
| The tests' counts | One more block in a round's first label sum, with a higher `max_share` | A second label step |
| The class limit | The strategy gets the limits that the tests leave | A further strategy group, whose calibration cannot resolve three picks |
| Regions at workers | 2 bytes for each frame, from the raw features, in the background. `Tails` lists regions beside strata. | 2,560 strata, which need another kernel |
| Rounding | Cells and leaves are compared as integers below 2^24, so float32 products are exact on every machine | Float64, at twice the arithmetic |
| A fit's sample | All unread units, up to 2^29 feature values | A filter by novelty band at the workers. It would read a fifth of the units. |

## Attribution

`audit location` with 33,000 ordinary frames a site and 200 defects. In `rationed-clusters`, a third of one site's frames form 100 harmless clusters, and the defect is
one more. Each value is one trial's ρ over 3 days, and the goal is 0.02.

| Tests | Setting | ρ |
|---|---|--:|
| None | The clusters, with an outlying defect | 0.03 |
| 40% of the picks, at the top rank, counting normal labels | The same | 47 |
| 40%, cut before the strategy's picks, without normal labels | The same | 0.37, 0.11 |
| The same | `rationed-clusters` | 24 |
| One class limit, beside the strategy's own | `rationed-clusters` | 0.56 |

Limited tests, over 5 days, by seed. The defect's cluster was moved out by a factor of 1.3, so that so few tests can reach it.

| Setting, seed | No index | Limited | Tests at 90% |
|---|--:|--:|--:|
| `rationed`, 0 | – | – | 0 |
| `rationed-pools`, 0 | 0.43 | – | 0.000, and 3.9 before groups of picks had limits |
| `rationed-pools`, 1 | 0.04 | 0.002 | – |
| `rationed-clusters`, 0 | – | 0.61 | 0.000 |
| `rationed-clusters`, 2 | 0.68 | 0.000 | 0.13 |
| `on-call-clusters`, 0 | 5.4 | – | 0.15 |

Tests of one site's clusters fill its slots. What it cuts then depends on whether it also holds the defect. No ranking helps a defect that only a
test finds, since its first test looks like any other. A private measure of the overflow would need a noise of about 30 picks to hide the defect's share, which is as large as the spare slots.

**The limited tests do not reach the goal in every setting, and neither does the learner without them.** The strategy's own picks fill a site's slots
if it has harmless outliers or clusters: `rationed-outliers` has ρ = 2.1 without any index. Any further pick there, also a test's, then displaces another. That is LEAK-41.
The paired runs show no larger leak with the index, but they are too few to exclude one. Up to 0.16 came from the sums that count the tests' labels, and 1.1 in the run with 3.9.

### What blocks the default

1. LEAK-41. Until the strategy's picks fit every site's slots, no setting with a site's own frames can pass. Then those settings need eight trials each, with and without the index.
2. A fit's sum takes seconds, and overruns its hold if the prefetch was voided.
3. A draw with tests assigns regions to all candidates three times. A review measured 0.17 s for 40,000 of them, which its hold does not include.
4. The possible loss on `heating`, and the scenarios that were not measured.

## Other options

| Option | Result |
|---|---|
| Statistics 21% or 24% instead of 12%, with `region_test_share` | `faint` 44, 46, 54, 56, 57 against 42, 43, 45, 45, 45. `clusters` 47, 48 against 49, 49. `clusters_22m` 47 against 64. Labels would lose 12% of their budget in every federation. |
| `learning_rate` = 2, six seeds, without the index | `manifold` 45.2 ± 0.9 against 43.7 ± 1.4, and `heating` 72.8 ± 0.9 against 72.0 ± 1.5 |
| Leaves in single fits of 1.5M units, four seeds | Classes found at ρ = 0.08, 0.16 and 0.3: `faint` 2, 3.25 and 4, `clusters` 1.25, 2.75 and 3. Dropping the inner band, six steps and a lower contrast changed at most 0.5. |
| Whitening a named mean by the cells' covariance | AP +5 to +23 on `assemblies`, and down to −5 on `clusters` |

## Failures and wrong guesses

- **Tests at 90% of the class limit** until a first confirmation also limited the outliers and the candidates. `sixty_days` had 6 on its third day, against 34 without
  the index and 30 with half of the limit.
- **Without normal labels, a test that drew no unit looks like a failed one.** Retests then take much of the capacity, which may be why `region_test_share`
  stays below the prototype on `clusters_22m`.
- **A survey divided by the last histogram's pool size,** which can predate an admission. Tests got half of their picks. Each survey now counts the pool.
- **Regions of 40% purity were tested for days** and never named. They are now named with a lower weight. One such component went from an AP of 8 to 89 within six working days.
- **A defect at about 2e-4 can take over part of a cell.** Its residuals are then ordinary, and the cell is not isolated, so it ranks near 400 or has no region.

## Not done

- **The search from five examples.** They add 5 deviations to a sum, so a direction's energy detects them in about half of the cases, with a false start for every
  60 classes and batches, by calculation. The prototype therefore needed a public request, a mark on imports and the whole cap for them. Its 300 picks a batch also
  exceed what any one site has slots for.
- **A late defect within seven working days.** At 1e-4 of `faint`'s arrivals, it has about 200 units by then, in two fits.
- **Full size.** A fit's sum takes about 3 µs for each unit of 48 features, at the site server, and only the prefetch hides that. Workers assign all frames again after
  each fit. A cache of residuals would remove most of both. At 360M frames on 28 machines, the first round took 52.6 s with the index and 53 s
  without it, and seven later ones 1.5 to 2.2 s. That run reached only the steps that fit cells. In the timing audit, with three sites on four cores, the fits'
  median work was 6 s at the site that received uploads and 0.8 s at the others, against a hold of 5.9 s. The pool's steps alone named that site in 61% of 126 trials (LEAK-5).
- `assemblies` has no complete run. With `region_test_share`, it had 30 after five working days. The embedding scenarios and absences were not measured.
