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

**Still open.** `shuttle_rare` still falls by 0.09, and its confirmed classes also vary between versions.
`fashion` and the fall after an upgrade from 0.2.0 were not measured again. The expected failure
`test_precision_of_rare_classes_in_a_small_pool_stays_near_its_peak` shows such a fall on synthetic data: with
four classes of about 24 units and correct labels, mean AP went from 0.94 to 0.87 with one seed, and from 0.96
to 0.83 with another. Its cause is not diagnosed.

**Test.** `test_class_with_too_few_units_for_a_confirmed_component_is_not_forgotten` in
`tests/training/test_label_regimes.py`.

**Effect on a check.** In the fault checker's short run, the largest spend of a label fell from 84% to 14% of its
budget, which was not diagnosed. The alteration that exceeds that budget now repeats the run's records 11 times.
