# WRONG-33: an untrained version 2 was presented as trained

An independent tester of the pages let the first scheduled round pass with empty pools, and then
uploaded. Version 2 had no label, but only version 1 is marked as possibly untrained.

**Cause.** The round on the empty pools published version 1, before any fit or pick.

**Fix and cost.** Those of [LOSS-5](loss-5-labels-before-first-fit.md): empty pools get no version.

**Test.** `test_empty_pool_commits_without_a_model_or_picks` and
`test_first_version_follows_the_first_admitted_uploads` in `tests/protocol/test_rounds.py`.
