# WRONG-17: quotes after space

Found by an independent tester of the clients. `"a", ""` put all ungrouped frames into the group `""`.

**Cause.** Arrow takes a quote as such only at the start of a field.

**Fix.** `trim_texts` removes those quotes from ids and numbers. A value after a space that holds the
delimiter is still rejected for its field count.

**Test.** `tests/tables/test_misread_files.py::test_quotes_after_a_space_are_removed`.
