# STALL-48: the round after a worker outage fetched a site's whole pool

- **Found by** an independent tester of the core.
- **Symptom.** The workers of the site with most frames were down for the day's first round. With 4 million frames,
  the next round took 128 s instead of 4 s, and each store file grew from 16 MB to 1,093 MB.
- **Cause.** The histogram saw a small pool, so every tail was a whole stratum. Later rounds reused those tails.
- **Fix.** If a histogram counts under half of the expected pool, and that pool is over twice the sample, each later
  round with picks repeats it. The repetition replaces the tails only if it counts twice as many units, because it has
  more noise. Each regular histogram halves the expectation, so a pool that really shrank ends the repetitions.
- **Rejected.** A limit at the site would let one unit displace another, which no sum pays for. Thinning a site's tails
  by its coverage would leave it without picks until the next histogram.
- **Cost.** A repetition takes one exchange and a share of the remaining statistics budget, from 0.1% after 30 minutes
  to 2.5% after 18 hours. No pool of up to 80,000 units is affected.
- **Limit.** The rule needs an earlier sum that saw the pool. An outage throughout the first round did not show the bug
  in process, with or without the fix.
- **Test.** `test_round_after_a_worker_outage_fetches_only_a_sample` fetched 41,478 units instead of 4,000 without the fix.
