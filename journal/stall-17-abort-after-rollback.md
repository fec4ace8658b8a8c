# STALL-17: a rolled-back coordinator that aborted split the sites' logs

- **Found by** the developers of [the rebuild](alliance-rebuild.md), by reading.
- **Symptom.** Some sites held the abort, and others the lost entry with the same index. `alliance rebuild` refused
  the checkpoints, and one side had to be evicted.
- **Cause.** Every other entry needs all sites' replies to its predecessor. An abort needs none.
- **Fix.** `services/coordinator/abort_guard.py`. The abort is logged and reported as before. It is sent at once by
  the process that appended the preceding step, whose log would have noticed a rollback. Any other process first
  asks each site for its position, unless one already holds the abort. A site that is ahead shows as `diverged_log`,
  and a rebuild resumes the round.
- **Rejected.** Always asking. A restored site could then not rejoin while another site is absent.
- **Cost.** One more request to each site after such an abort. If the process that wrote the step has stopped and a site
  is absent, the others keep the round open until its return or eviction, and a restored one waits too.
- **Limit.** A fork remains possible if the other coordinator's entry is rolled back before the first has polled
  it, or is still in transit to a site that has already reported its position.
- **Tests.** `test_rolled_back_coordinator_that_aborts_can_be_rebuilt` and
  `test_restarted_coordinator_delivers_its_abort_after_a_return_or_eviction`.
