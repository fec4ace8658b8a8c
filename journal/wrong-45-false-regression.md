# WRONG-45: an intact site reported that a store had regressed

- **Found by** a run of `tests/web/test_dashboards.py` on an overloaded machine. Earlier logs had shown it too.
- **Symptom.** The site's dashboard kept the alarm "this site has 65 log entries, and the coordinator claims 64".
- **Cause.** A coordinator's request was overtaken by the log. The site answered that its head differed, and the
  coordinator then sent its outdated state as a snapshot.
- **Fix.** A coordinator sends no snapshot to a site that is ahead of the request but not of the stored log.
- **Cost.** One read of the log in that case.
- **Test.** `test_a_request_from_before_the_last_round_is_no_regression`.
