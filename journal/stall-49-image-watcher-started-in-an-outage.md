# STALL-49: `ingest --watch --extractor` exited if it started during an outage

- **Found by** a tester of the clients.
- **Symptom.** With both servers down, the command exited with status 1 after 30 s, and uploaded nothing.
- **Cause.** It read the site's settings once, before the loop that retries.
- **Fix.** With `--watch`, that request is retried at each interval.
- **Cost.** A wrong URL now gives a message at each retry instead of an exit, as it does for tables.
- **Test.** `test_image_watcher_that_starts_during_an_outage_uploads_afterwards`.
