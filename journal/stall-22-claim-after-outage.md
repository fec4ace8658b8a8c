# STALL-22: the page claimed a frame for an expert who had left during an outage

- **Found by** an independent tester of the clients.
- **Symptom.** The frame stayed open, and blocked every site's model.
- **Cause.** The page checked for its expert once, and then retried the claim without limit.
- **Fix.** Once every replica has failed, the retries only resume an existing claim.
- **Cost.** The next frame comes up to 2 s later after an outage.
- **Test.** `test_a_claim_is_not_repeated_for_an_expert_who_stopped_during_an_outage`.
