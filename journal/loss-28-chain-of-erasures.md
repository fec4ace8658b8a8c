# LOSS-28: erasing one pack erased a chain of others

- **Found by** an independent tester of the fixes of imports and restores.
- **Symptom.** After a label file whose group boundaries were off by one frame, one erasure removed 12 of 12 labels.
- **Cause.** The fix of LEAK-17 links groups that share a frame, and each linked erasure followed its own links.
- **Fix.** A linked erasure follows none. A group that holds a frame of the requested one is still erased whole.
- **Cost.** None.
- **Test.** `test_erasure_follows_no_chain_of_overlapping_groups`.
