# WRONG-46: a suspension during a refit installed a fit of noise

An independent tester of the core suspended a site just after it had uploaded 25,000 frames. Sixteen rounds
later, AP at the other sites fell from 1.00 to 0.05, and did not recover.

**Cause.** The site's last round counted the new units and started a refit. Its sums then read no unit, and
nothing checked that.

**Fix.** That of WRONG-6: each sum of a fit counts its units, and is discarded if it finds less than a quarter
of them. With it, the tester's case keeps an AP of 1.00.

**Test.** `test_refit_whose_units_vanish_after_their_count_keeps_the_model` in `tests/training/test_refits.py`.
