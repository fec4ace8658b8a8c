# WRONG-1: decimal mark

Found by an independent tester of the clients. 35.198 was stored as 35198, with exit status 0, if the file had
an ignored date or address column, or one corrupt cell.

**Cause.** Any text with two dots voted for the decimal comma, ignored columns voted, and one vote decided.

**Fix.** Only feature cells that are valid numbers in a locale vote. Ambiguous cells need a margin of two
votes, and of 2% of their count. Without it, a comma-separated file has decimal points, and any other is
refused. Cost: a semicolon or tab file whose features all look like 35.198 is now refused even if another
column has 0.5.

**Test.** `tests/tables/test_misread_files.py::test_ignored_column_does_not_decide_the_decimal_mark` and
`test_corrupt_cell_does_not_decide_the_decimal_mark`.
