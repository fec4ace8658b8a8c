# LOSS-21: the review page confirmed a correction, and then overwrote it

- **Found by** an independent tester of the clients.
- **Symptom.** Two corrections during an outage were stored in reverse order, in 9 of 16 trials.
- **Cause.** Each was retried by itself. The fence on revisions does not stop a request that its sender repeats.
- **Fix.** The page sends one correction at a time, as the labeling page does.
- **Cost.** None.
- **Test.** `test_corrections_during_an_outage_are_saved_in_order`.
