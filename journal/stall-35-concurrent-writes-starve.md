# STALL-35: the threads of one `Client` made each other's writes fail

**Found by** an independent tester of the clients. Of 600 corrections of different labels from 64 threads, 86 to 150 failed
with "another write came first" (C1).

**Cause.** The order of writes (LOSS-1) gives all of an operator's label changes one revision. Each commit got every other
request in flight a 412, so the work was quadratic, and unlucky calls reached `retry_seconds`.

**Fix.** A `Client` sends its short conditional writes one at a time, in the order of the calls. The tester's script now has
no failure, and takes 38 s instead of 158 s, both on a busy machine. A plain lock was rejected because it is unfair.

**Cost.** A call can wait up to `retry_seconds` before its first attempt. Separate processes still compete.

**Test.** `test_threads_of_one_client_do_not_make_each_other_retry` in `tests/web/test_write_order.py`. Without the fix,
32 calls got 345 responses of 412.
