# WRONG-83: An abandoned upload went on reading its file

- **Found by** a tester of the clients, who paused one server.
- **Symptom.** An upload failed over and succeeded, and the caller wrote its next batch to the same path. Once the
  server resumed, the first attempt sent the new content up to the old size. Its last row was stored with a truncated
  value, and the real upload counted that row as a duplicate. `ingest --watch` did the same.
- **Cause.** The transport stopped waiting for the attempt's thread, but did not stop the thread.
- **Fix.** An abandoned attempt sends no chunk that was read afterwards, and closes its connection instead. This
  covers imports and test files too, and a caller that is interrupted.
- **Limit.** Chunks that were read during the call can still arrive late. They hold the content that the caller sent.
- **Cost.** None.
- **Test.** `test_abandoned_upload_reads_and_sends_no_further_chunk`.
