# STALL-50: The review page stopped refreshing after a restore

- **Found by** a tester of the clients, in Chromium.
- **Symptom.** After a restore that lacked the opened label, new labels never appeared, and no error was shown.
- **Cause.** The label's 404 ended the refresh loop, as would any other refusal.
- **Fix.** A missing answer leaves the page like an erased one. Any other refusal is shown, and the loop continues.
- **Cost.** None.
- **Test.** `test_review_page_keeps_refreshing_after_a_refused_read`.
