# WRONG-19: drift warnings were missed, or erased by an outage

- **Found by** an independent tester of the clients.
- **Symptom.** A shift of 10 standard deviations in three small files gave a distance of 0.10. A worker outage removed
  a warning until the next upload.
- **Cause.** The window of recent uploads doubled until it was large enough, and so took in a large old upload.
  Counts and samples omitted unreachable shards, and that result was cached.
- **Fix.** A bisection finds the window whose size is nearest to the target by ratio. The smallest sufficient window
  would still miss two files of 500 after one of 15,000. Drift and the site model now read every shard or
  fail, and the report keeps its former drift meanwhile.
- **Cost.** `model export` of a site model fails while a shard is unreachable.
- **Tests.** `test_drift_of_small_uploads_is_not_diluted_by_a_large_one`, `test_an_outage_does_not_erase_drift`.
