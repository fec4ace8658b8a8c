# WRONG-28: an approval discarded the previous version's threshold

An independent tester of races approved version 1 with 0.0013 and then version 2. The export of version 1 had
an estimate of 0.19, because the store held only the current approval.

Each version now keeps its last approval under a key of its own. An approval that an earlier release stored is
copied there when it is replaced. Approving a version again without a threshold still estimates one, as the API
documents.

Test: `test_a_version_keeps_its_threshold_after_another_is_approved` in `tests/web/test_write_order.py`.
