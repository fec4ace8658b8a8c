# WRONG-75: an aborted round had no note

A tester's checker flagged a round 0 that was aborted on request and had no `note`, although the API promises one for
each round that publishes nothing. Only a planning error and an upgrade stored one.

**Fix.** The API supplies a note for every aborted round without one, also for stored and rebuilt rounds. It causes no
warning.

**Cost.** None.

**Test.** `tests/web/test_warnings.py::test_aborted_round_has_a_note_but_only_an_error_causes_a_warning`
