# STALL-52: one server's full disk failed and stalled erasures

- **Found by** an independent tester of the operator's tools.
- **Symptom.** `frames erase` gave HTTP 500, and the erasure stayed at the stage `workers` with no error.
- **Cause.** The `OSError` from writing the server's own `erased-*.bin` ended the request and every pass.
- **Fix.** The server's copy is treated like a worker's: its error is collected, the erasure continues, and each pass
  repeats the write. The server logs the cause.
- **Cost.** Until space is freed, that server lacks its copy, and sends the erased hashes to the workers every 2 s.
- **Test.** `test_erasure_continues_while_the_disk_of_its_server_is_full`
