# WRONG-43: `remove-site --evict` accepted a mistyped site name

A tester evicted a misspelled name. The command reported success, and the real site stayed a member.

**Cause.** Eviction skipped the membership check, because it must also work for a site that an earlier file
removed and that missed its last round. The file does not record such sites.

**Fix.** A name that the file does not list is refused. That one case now needs `--already-removed`.

**Test.** `tests/deployment/test_commands.py::test_mistake_is_refused_and_changes_no_file`
