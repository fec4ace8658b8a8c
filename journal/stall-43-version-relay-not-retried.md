# STALL-43: a failed relay of model versions waited for the next round

**Found by** a tester's reading of the relay, and reproduced in one process. If a site was unavailable during the
transfer, a restored site gave 404 for those versions for as long as rounds were manual or paused (V1).

**Cause.** Only the site's next reply started another attempt.

**Fix.** The coordinator retries after 30 s, unless every other member has said that it lacks the version.

**Cost.** Requests every 30 s while a version is missing and a site that may hold it does not answer.

**Test.** `test_failed_transfer_is_retried_without_a_round` failed without the fix.
