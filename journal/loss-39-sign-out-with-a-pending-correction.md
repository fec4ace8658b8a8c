# LOSS-39: Signing out of the review page discarded a pending correction

- **Found by** a tester of the clients, in Chromium.
- **Symptom.** During a 3 s outage, an operator saved a correction and signed out. The label stayed unchanged, without
  a warning. The correction had not been confirmed yet.
- **Cause.** Only the labeling page made the sign-out wait for its requests.
- **Fix.** The sign-out waits for every pending correction, and asks if one is refused. The browser asks before a
  reload or a link leaves the page.
- **Cost.** With a pending correction, the sign-out lasts until a server answers. The page's data is hidden meanwhile.
- **Test.** `test_leaving_the_review_page_waits_for_a_pending_correction`.
