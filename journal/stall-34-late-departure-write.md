# STALL-34: a paused server stopped labeling at a resumed site

- **Found by** an independent tester of the core, by reading. It was then shown in process.
- **Symptom.** A server that was paused in a suspended site's last label step woke after the site had resumed. The site
  then refused labels and imports until the next round.
- **Cause.** The step wrote `DEPARTURE_KEY` without a comparison.
- **Fix.** The write compares the head of the site's log, like the step's own record. It costs no further request.
- **Test.** `test_paused_replica_does_not_stop_labeling_at_a_resumed_site`.
