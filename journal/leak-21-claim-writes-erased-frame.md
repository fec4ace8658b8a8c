# LEAK-21: a claim wrote an erased frame back to the store's disks

**Found by** an independent tester of the core. An expert labeled one frame, the operator erased a queued one, and the
erasure ended. The expert's next claim put the frame's ids and features into the log of all three store members (E3).

**Cause.** `LabelingQueue` caches the next 32 queued records and each expert's open one. It sends them in transactions
that compare their revision. That keeps the stored values right, but etcd also logs a transaction whose comparison fails.

**Fix.** The erasure's "servers" stage, which already dropped the round's cached frames, also drops these two caches.
The store's files are cleaned after that stage.

**Cost.** One more read for the next claim and answer after an erasure.

**Test.** `test_queue_sends_no_erased_frame_to_the_store` in `tests/lifecycle/test_erasure.py` failed without the fix.
