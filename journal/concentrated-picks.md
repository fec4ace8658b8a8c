# Picks that are concentrated at one site (LEAK-41)

## Problem

Harmless outliers or clusters that only one site has can take most of a batch's picks. That site then cuts picks, and the others do not.
A defect there loses first labels, which look like any other pick, and its later picks displace harmless ones. Both show in the label sums.

## Options, by argument

| Option | Verdict |
|---|---|
| Cut only picks that add nothing to any sum | A defect's first picks cannot be told from harmless ones, so they are cut at the same rate. One label fewer is ρ ≈ 0.5. |
| Raise the weight of the picks that a full site keeps | The same as lowering all other sites' weights, and the variance still differs. |
| Let a full site take longer | The barrier then shows the 25 slots that the defect adds. |
| Never direct more picks than one site has slots for | Safe for any data, but 63 picks a batch instead of 458, in every federation |
| Measure the concentration on the pool, before the draw | The pool includes the defect. At 1e-3 beside 1e-2 of harmless outliers, the noise that hides it also hides them. |
| Open each site's count of normal labels, or a sketch of them | It shows a site's count. A sketch's sum of squares rises by only 12% when one of nine sites doubles. |
| **Open one sum of the sites' excess of normal labels, and size the next batch by it** | Only a label tells a harmless pick from a defect, so this signal does not move with the defect. |

Hiding needs a defect's picks to be as likely at the full site as at any other. So either no site cuts, or all thin alike, which needs a public rate.

## The privacy argument

- **ε.** A normal label of a drawn unit adds a constant to one value of the label sum, and pays for it like for any other value. Before the noise, the site replaces that value x
  by max(0, x − t), with a public t. That map is 1-Lipschitz in each value, so no difference between two runs grows, and the couplings of the slots hold unchanged.
- **The site of a defect.** On one public log, the chances of harmless units do not depend on where the defect is. Their counts do only if a site cuts them, which the limit prevents.
  Ordinary frames are not counted, because they rank last and are often displaced. Imports are not counted, because their size would show the importer's threshold.
  Defects that an expert calls normal are counted, but move the sum only at a site that is above its threshold, and by a small part of the noise.
- **What is newly opened** is one total over all sites for the strategy's picks, and one for the tests. It shows that some sites have more harmless picks than their share, and not which.
- **Before the first measurement,** any one site has slots for all directed picks. The tests start in the same way, since they pick other units.

## The controller

`learning/selection/concentration.py` keeps decayed sums of the excess and of the picks, for the strategy and for the tests. The next batch has the size at which the
smallest site would be full if it had all of the excess. It is never below the size that any one site has slots for: 63 of 458 picks with rationed teams.

ρ of `rationed-outliers` after 4 or 5 days, one value for each seed. It was 2.1 before.

| Step | ρ | What the trials showed |
|---|---|---|
| Thresholds relative to all picks | 8.9, 20 | Ordinary frames that filled the first batch raised the thresholds above the excess. |
| Relative to the directed picks | 7.1, 1.9 | The second batch was already full size, and a full site's count saturates. A cut removed defects as often as other picks. |
| Growth by at most 2.2, a gain of up to 2.2, and cuts by the lowest logit | 0, 0, 0, 0, 1.3, 0 | The first batch had only the outlier group, of which a third was at one site. The candidates' picks of the second were nearly all there. |
| The first batch has all groups | Eight of nine below 0.005, and 0.05 | Ordinary frames still filled batches after an excess had shown. |
| They no longer do | 3.1, and four below 0.001 | A candidate of 85 picks became pure, and its group's limit cut it at the site that also had its harmless members. |
| With an excess, no group exceeds 1.5 class limits | Eight between −0.004 and 0.001 | |

`rationed-clusters` had one more cause. With a moderate excess, a defect displaced about 7 ordinary frames at one site only, and each had counted for the rate of
wrong labels: ρ = 0.16, all in that one value. Picks along no component now count a tenth there, which gave 0.003 on the same seed. Its earlier trials never found the
defect, so its cluster now lies 1.3 times as far out.

## What it costs

| Macro AP in percent, on 60,000 units, four seeds | Before | After | Without ordinary frames in the first batches |
|---|---|---|---|
| On call, after one day | 20, 22, 29, 34 | 6, 41, 21, 32 | 29, 3, 19, 28 |
| Rationed, after four batches | 47, 44, 34, 50 | 49, 49, 46, 54 | 50, 49, 24, 41 |

- On call, a first version measured after four rounds and grew over four more. It had 13, 9, 15 and 16.
- An unscaled excess let the largest site's chance excess count against the smallest site's capacity, and kept `attributes` at a third of its picks.
- Noise of 3% of the earlier picks kept a reduced batch reduced, because its relative error never fell.
- Counting every label in a tested region as a test's gave `heating` a false excess of 230, from the strategy's picks in named regions.
- **A federation in which one site has most of the unusual harmless frames now gets 63 to 170 picks a batch.** Hiding requires that of any design, since a defect at that site could get no more.

## Why it fails with blanks

In `on-call-clusters`, a site's allowance holds 176 picks beside the margin, of which its usual share takes 124. A trace of every draw showed four causes.

1. **Ordinary picks use the allowance, and also raise the thresholds.** With fillers, a site cuts them first. With blanks, those of earlier draws are already spent.
   The thresholds follow the allowed picks, but only directed ones are counted. On day 2 of seed 101, `site_0` had about 1.7 times its share, and the excess was −2 to 14, with a noise of 6 to 8.
2. **A site that has reached its allowance draws nothing, so its excess falls.** In that seed, the draws then grew from 61 to 88 picks.
3. **Omitted picks are drawn later.** `_plan_blank_draw` spreads them over the day's remaining rounds, and ordinary frames replace them while no class is confirmed.
4. **The reaction takes up to four draws,** and what they spent is not deducted from the rest of the day.

An attempt (experiments/discovery/on_call_thresholds.patch) lowered the thresholds to the planned directed picks, but to no less than 35% of all picks. While an excess exceeded its tolerance, it added no ordinary frames and no omitted picks.
These are three days with 33,000 frames a site and 200 defect units, without the index's tests. Seeds 101 to 403 also guided the attempt.

| Seed | 101 | 103 | 401 | 403 | 600 | 601 | 602 |
|---|--:|--:|--:|--:|--:|--:|--:|
| ρ before | 0.68 | 0.004 | 0.03 | 0.53 | 8.4 | 0 | −0.01 |
| ρ with the attempt | 0 | 1.8 | 0 | 0 | The barrier differed on day 1 | 0 | 0 |
| Draws with a cutoff of 0 in any copy of `site_0`, before | 8 | 0 | 3 | 6 | 4 | 0 | 8 |
| With the attempt | 0 | 2 | 2 | 2 | | 0 | 3 |

Without seed 600, `site_0` cut 30 picks instead of 153, and the federation had 570 picks a day instead of 970. Sites that are alike lost under 1% with the default strategy, and up to 9% with `margin`.
**It was not adopted,** because ρ did not improve overall, and seeds 101, 403 and 602 hardly picked the defect. In seed 103, the excess fell below its tolerance, and the day's last draws had 94 picks instead of 70.
A floor of 35% of the allowed picks, instead of all picks, gave `random` and `margin` a false excess, which cost them 13% to 54% of the first day.
Not tried: never drawing omitted picks later, and a public estimate of the fullest site's spent allowance.

## What remains

- With blanks, [a margin in the allowance](allowance-with-blanks.md) has since fixed it. With fillers, eight fresh seeds gave −0.008 ± 0.010 for outliers and −0.002 ± 0.002 for clusters.
- A jump of the concentration overflows one batch, and so do several classes of one site that reach their limits together (LEAK-130).
  Later audits [found more cuts](open-attribution-leaks.md), and that the figures above had little power.
- A class still exceeds its limit when a candidate becomes pure (LEAK-36). Repeating the calibration until under 10 picks had an imprecise threshold changed the
  first pure batch's deviation from 9 to 7.5 in six seeds, which is no evidence, so it was dropped. A group's coherence could be measured before the draw, by calculation
  at 7 deviations for 56 defects, but needs a further step and 30% of those units' tail budget.
- `admission_hours` stays unset by default. No public value tells when a site uploads, and a wrong guess would cost the hiding ([admission.md](admission.md)).
