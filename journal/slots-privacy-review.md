# A review of the privacy argument for slots

A model that had not written slots checked docs/privacy.md against the code. The new parts were the staged search for fillers,
and blanks with a noisy daily count. This is no external review, and no formal proof.

## What holds

- **The staged search.** Treat each noisy count as an output. Given those, the stages, T and the set of other drawn units are equal
  with and without a unit. The weights differ by at most 1 + r for a pick and 2r for a filler, in every case of rank and cutoff.
  The length margin is a union bound over the stages, so adaptive stopping is covered.
- **Blanks.** Given min(n − Z, M), one more pick turns exactly one blank into a frame.
- **P2.** A site's claims of a day are at most the largest allowance among its slots, and the public bound adds those up.
- The pace, the barrier, unweighted charges, permanent and replicated discards, erased slots and the shuffle are as required.
- The changes to holds read only public values. Timelines and timings go to the node's own log. The learner's probe row is public.
  The new checkpoints are those of the pool's manifest, and stay in the site's store.

## Findings

| | Severity | Problem | Outcome |
|---|---|---|---|
| 1 | Medium | A leaving or unstaffed site tested "no queued frame". With blanks, that separates 0 picks from 1 without noise. | Fixed: it tests its turns, and a cancellation drops the slots. |
| 2 | Low | A backlog of blanks, followed by fillers on the same day, let the allowance bind at an exact count. | Fixed: the plan reserves the backlog. |
| 3 | Low | A later, smaller allowance lowered the public bound on claims. Only the repetition of the plan kept P2. | Fixed. |
| 4 | Low | A draw has no negative frame count, so the day's error grows by max(Z, −M), not by Z. With M = 1 throughout, the margin fails with 0.62, 1.7 and 3.2 times its δ at ε = 8, 2 and 0.5 (numerical convolution). | Fixed: no draw below M = σ/2. The defaults are unchanged. |
| 5 | Low | Imports skip the units of a pending draw, and an abort leaves its noisy counts uncharged. | Documented at first, because refusing imports during a draw stops them while the coordinator is down. [Since fixed](leak-38-import-during-a-draw.md). |
| 6 | Medium | Hiding a defect's site is exact only between sites of equal volume and alike ordinary frames. | Documented. |
| 7 | Medium | With fillers, a site with fewer than about 22 candidates discards all of them. | Documented. |
| 8 | High | With pools of 10:1, only the small site cuts the picks of a class that exceeds its limit. | Fixed for blanks, and open for fillers. |

In finding 8, the limit was 24, and one class got 28, 32, 32 and 47 picks in 24 batches. The small site had 43 full-weight slots on average.
In the last case, 9 labels lost their weight, and ρ rose by 16. Without such a cut, ρ was 0.04 to 0.16 after 3.5 days, mostly from the
histogram. On call, the small site had 9 such slots and the large one 21, and the three trials that were examined all had a cut.
With blanks, all sites now get the largest site's slots, which cost only turns. That took ρ from 1.7 ± 1.2 to 0 in the same four trials.
With fillers, a floor of twice the class limit for each site's slots is untested. It would use up a small pool faster.

## The audits

The earlier location audit moved only the defect. With fillers, the two worlds then draw different ordinary units, and the exact ρ
describes an observer who knows the secret hashes. The options were:

| Design | Result |
|---|---|
| A classifier on independent runs | Not built. It needs hundreds of trials of 5 minutes each. |
| Exchange the sites' whole pools and noise | Exact, with one trial. It needs equal volumes, and cannot see a difference between the sites' ordinary frames. |
| The product of two independent pairs' differences | Unbiased for the ρ of the mean difference. Its error was about 0.1 with four trials. It ignores that the draws' randomness also hides, and any difference of variances. |

The audit uses the second where it can, and otherwise the third. At first it failed only if the estimate exceeded the limit by two
standard errors. That passed 4.4 ± 3.9, since one leaking trial inflates the error. It now passes only if the estimate is below the limit by that much.

The removal audit applies the argument's own coupling, so a count that is read without noise, or a missing shuffle, makes it fail.
