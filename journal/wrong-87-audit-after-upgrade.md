# WRONG-87: `audit` reported violations at honest sites after an upgrade from 0.3.0

- **Found by** an independent tester of the operator's tools, in 3 of 3 runs.
- **Cause.** The upgrade keeps the log, and the audit recomputed its label sums with the new learner.
- **Fix.** Each record names its learner version. A sum of another version is checked against the norm that its charges
  allow, as are sums whose features were erased.
- **Cost.** 17 bytes for each record. Earlier sums are no longer recomputed exactly, so run `audit` before an upgrade.
- **Test.** `test_label_sums_are_recomputed_only_by_their_own_learner`.
