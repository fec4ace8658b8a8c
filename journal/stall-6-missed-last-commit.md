# STALL-6: a suspended site that missed its last commit could not resume

- **Found by** an independent tester of deployments.
- **Symptom.** After `resume-site`, every round waited for the site with `diverged_log`.
- **Cause.** The next round may start before a commit has reached a leaving site. That site never learned that
  it had left, so it refused the snapshot.
- **Fix.** A leaving site also accepts a snapshot that another member has signed, if its absence starts exactly
  one entry after its own log. That entry closed the round, so the site has lost no answer. It closes the
  round in its ledger and records the version of its labels. A site that is already blocked needs only the upgrade.
- **Rejected.** Delaying the next round until delivery would stall the alliance for a site that it no longer
  needs, and would not repair a blocked site.
- **Cost.** The site does not get the version of the missed commit if a later one exists, as with the other
  versions of its absence.
- **Test.** `tests/protocol/test_missed_last_commit.py` compares the ledger with that of a site that got the commit.
