# STALL-55: `worker remove` blocked on a hung disk

- **Found by** a review of the code, and reproduced in a test.
- **Cause.** The read of the ledger replica had no timeout.
- **Fix.** It ends after 30 s. Deleting the worker's files still has no timeout.
- **Cost.** That disk's replica is not copied.
- **Test.** `test_transfer_ends_although_a_read_of_the_removed_workers_disk_blocks`
