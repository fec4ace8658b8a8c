# WRONG-21: a removed worker counted as a replica

- **Found by** an independent tester of deployments.
- **Symptom.** With no worker running, 4 of 12 shards were reported unavailable.
- **Cause.** Only a failed heartbeat dropped a worker's last report, and a removed worker gets no heartbeat.
- **Fix.** Each pass drops the reports of workers that get none.
- **Cost.** None.
- **Tests.** `test_a_removed_worker_counts_as_no_replica`.
