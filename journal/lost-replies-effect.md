# `lost-replies` did not notice its own effect

`test_a_bug_against_each_promise_is_detected` failed now and then on a loaded machine. The fault lasts until a site
has sent a vector twice, and it counted only retries with equal bytes. The test's deliberate bug against P3 changes
the bytes of a retry, so only a second retry of one step counted. In the failed run, 27 steps were retried once, and
the fault timed out after 120 s. The standby coordinator's repeats had usually supplied the second retry, until the
fix of STALL-17. Retries are now counted by site and entry. No limit, workload or assertion has changed.
