# WRONG-40: a refit on one site's upload ruins the model at the others (open)

An independent tester of the core trained a model on 6,000 frames of two sites. A third site, whose features
had an offset of 3 deviations, then uploaded 14,000. When the refit was installed, AP at the first site fell
from 1.00 to 0.06, and nearly all of its normal frames became alarms.

**Cause.** Each unit pays for one fit, so a refit reads only the units that were admitted since the last one.
Its embedding describes only them, and the components are transferred on synthetic frames of that embedding.

**Test.** The expected failure `test_refit_on_an_upload_with_an_offset_keeps_the_model_for_earlier_frames` in
`tests/training/test_refits.py`.
