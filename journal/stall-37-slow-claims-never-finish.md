# STALL-37: with a slow store, the labeling page never got a frame

**Found by** an independent tester of the clients, with 0.28 s of delay each way to the store (W3, Q1).

**Cause.** The server drops an abandoned claim. The page doubled its timeout only for the retry, which asks for an existing
claim, and began the next claim with 1.5 s again.

**Fix.** The claim after a failed one starts with the doubled timeout.

**Cost.** That one claim fails over from a hung server later.

**Test.** `test_a_claim_that_needs_longer_than_the_first_timeout_succeeds` in `tests/web/test_pages.py` failed without the fix.
