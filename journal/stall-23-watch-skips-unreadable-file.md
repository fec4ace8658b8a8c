# STALL-23: `ingest --watch` never retried a file that was unreadable once

- **Found by** an independent tester of the clients.
- **Symptom.** The file was uploaded only after a restart.
- **Cause.** A failed file counted as finished until its size or time changed.
- **Fix.** It is retried after 1, 2, 4 and more intervals, whatever the error was.
- **Cost.** An invalid file is sent about 15 times on its first day.
- **Test.** `test_failed_upload_is_retried`.
