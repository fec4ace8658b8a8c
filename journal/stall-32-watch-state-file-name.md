# STALL-32: `ingest --watch --state-file` crashed on a file name that is not UTF-8

**Found by** an independent tester of the clients, with a Latin-1 name. Every start ended with a traceback after that file,
so the files after it were never sent (C5).

**Cause.** Python represents such a name with lone surrogates, which msgspec cannot encode.

**Fix.** The state file goes through the standard `json` module, which escapes them. The format is the same, at no cost.

**Test.** `tests/cli/test_watch_state.py` failed without the fix.
