# STALL-54 (open): a site that is restored before the first round refuses imports until that round

- **Found by** an independent tester of the clients, as a lead.
- **Symptom.** Label imports get 503 until a round starts. `fedlabel rounds start` ends the wait.
- **Cause.** `check_site` skips a log without a federation. The members sign a snapshot for the roster of the log or of
  a round's opening, and before the first round there is neither.
- **Failed attempt.** With the roster of the coordinator's file in `check_site`, the site still did not rejoin. A fix
  needs a new kind of attestation, and STALL-41 shows that attesting an empty log wrongly repeats picks.
- **Cost.** None, since nothing changed.
- **Test.** `test_restored_site_rejoins_when_it_connects`, expected to fail with no earlier round.
