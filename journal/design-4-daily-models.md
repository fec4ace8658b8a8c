# DESIGN-4: Models come about daily

Found by a comparison of the manual with the requirements. The system should decide and retrain every 30
minutes. Without experts on call it does so about daily, and with unequal pools hourly. Uploads wait up to a
week, and a leaving site stops picks.

**Cause.** A batch has a public deadline that every site can meet. An earlier model would show which site was
busy.

**Fix.** Open, and no new fix was tried. [Cadence](cadence.md) has the earlier work.

**Test.** `tests/protocol/test_design_shortfalls.py` has the expected failure. With the default calendar, all
queues are finished and the next scheduled round publishes nothing.
