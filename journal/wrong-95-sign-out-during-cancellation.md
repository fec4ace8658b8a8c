# WRONG-95: signing out of the dashboard dropped a pending cancellation

- **Found by** a review of the code, and reproduced in a test.
- **Cause.** The page ended its session without waiting.
- **Fix.** It waits, and asks if the cancellation failed.
- **Cost.** Signing out lasts until that request ends.
- **Test.** The sign-out step in `tests/web/test_scheduled_pages.py`.
