# WRONG-13: watched file

Found by an independent tester of the clients. After an outage, `ingest --watch` stored 8 for a value that
became 87.25.

**Cause.** Versions were compared once for the whole list of pending files, however long the earlier uploads
took.

**Fix.** The version is compared after each chunk is read and before it is sent, so that the request of a
changed file never completes. A batch of images is compared after it is read. Cost: one `stat` for each chunk.

**Test.** `tests/cli/test_watcher.py::test_no_file_is_sent_that_changed_during_an_earlier_request`.
