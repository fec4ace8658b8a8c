# STALL-33: listing the picks timed out at a site with many imported labels

**Found by** an independent tester of the clients. With 100,000 imported labels, `Client.list_assignments` failed (C1).

**Cause.** One request read records until it had 1,000 picks, which took longer than the client's 5 s.

**Fix.** A page reads at most five records for each pick that it may hold, and then returns its cursor.

**Cost.** A page before the last can be short or empty. The API's rule, to continue until `next_cursor` is null, covers that.

**Test.** `tests/site/test_listings.py` failed without the fix.
