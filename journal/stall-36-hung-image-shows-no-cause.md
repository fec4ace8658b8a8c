# STALL-36: with a hung image share, the page said "Loading the image…" for ever

**Found by** an independent tester of the clients, in Chromium (W6).

**Cause.** The server names the cause after 30 s, but the page abandons each attempt after at most 12 s, and retried silently.

**Fix.** Once every replica has failed, the page says that the site or its image directory does not respond, and keeps
retrying. The classes stay disabled: the image exists, and a label given without it would be worth little.

**Cost.** None.

**Test.** `test_an_image_that_no_replica_delivers_shows_a_cause_and_is_retried` in `tests/web/test_pages.py` failed without
the fix.
