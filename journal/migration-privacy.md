# Privacy across an upgrade

This is the argument that a unit stays within its cap over an earlier release and 0.4.0 together. `operations/migration` implements it.
[migration.md](migration.md) and [slots-migration.md](slots-migration.md) have the options that lost.

The sites' logs may be up to two entries apart, and all must continue from identical bytes. So each site
installs the coordinator's migrated state, after comparing it with its own: the roster and the fixed
settings, every cohort's charges, the day's picks, the barrier, the version and the length of the log. A
site that lacks an entry that it must have answered stops with `diverged_log`. The model's weights and
the open batch's deadline are taken on trust. All members sign the same state before any of them sends
a vector, and no site answers an entry of the old log again.

**From 0.2.0 and 0.3.0**, the cap is the same. Their split was statistics 12%, tails 22%, counts 4%, barrier 5% and training 57%.

| What a unit had | After the migration |
|---|---|
| Charges for counts and the barrier, and tails beyond 11% | They are reported as slots, and then as training. The unit is never drawn. |
| A pick without a trained label, or more than 22% in those charges and tails | Its label has a weight of at most 0.93, and so spends at most 57%. |
| Any of these, if it has expired | The ledger no longer knows, so an import of any expired unit has that weight. |
| Smaller tail charges | They may include refused counts, which used up to 0.06δ. They rise by 4.6%, and the ρ that this leaves unspent pays for that δ. |
| A label's account | It keeps its limit. That is reported at once. |
| A restore's lost tail charge above 11% | That restore's pool is retired. |

**The open batch.** The length q of a site's queue is private, and the barrier has no noise any more. So the site appends
a Gaussian number of blanks, with σ = 4.6. One more pick changes q by at most 1. The old deadline still hides which site holds a
defect, but no longer allows for absent experts. The day's earlier claims count against the site's
allowance with a second such noise. Both cost 4.6% of the cap and 0.01δ, which each pick pays with its label's weight.
As with slots, [a condition on timing](../docs/privacy.md#the-condition-on-timing) applies: every frame of the batch is answered before the last blank.

**The day's budget.** A site's old queue gets an allowance by its declared volume, and the allowances add up to the budget. The old
releases limited picks and not claims, so the claims of the upgrade's day can exceed the budget if a site had already exceeded its allowance.

**From 0.1.0**, the charges first move to the split of 0.3.0.

| Charge in 0.1.0, and its share of the cap | Counts against |
|---|---|
| Statistics 10%, broad search 2% | Statistics 12% |
| Narrow search 7% | Tails 22%, multiplied by 3.15, so that it pays for as much of δ as before |
| Capacity 2% | Tails |
| Budget 4% | Budget 4%. A new period starts, so no earlier pick is counted again. |
| Training 75% | Training 57%, and then tails. A label that has spent more gets nothing further. |

So no unit's ρ exceeds the cap. A frame that was queued at the upgrade may have used 0.2δ for counts,
where 0.15δ is now allowed, and also pays 0.05δ for the barrier. That needs a narrow search charge
above 4% of the cap, whose multiplication leaves over 8% of ρ unspent. This lowers ε by more than 0.3,
while the missing share of δ raises it by 0.02. A site that was restored under 0.1.0 reports the cap,
because that release omitted lost charges from its report.

## Model quality

From 0.2.0 to 0.3.0, the first new model was as good as the last old one, in three simulated scenarios with two seeds each.
With 9 features, AP then fell from about 0.95 to 0.82 within four days in one case. It was not measured from 0.3.0 to 0.4.0.
