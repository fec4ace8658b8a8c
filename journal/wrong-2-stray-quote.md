# WRONG-2: stray quote

Found by an independent tester of the clients. A note that started with a quote left 10 of 1,000 rows, with
exit status 0.

**Cause.** Arrow lets a quoted value span lines and end with the file. Two stray quotes hid the rows between
them in the same way.

**Fix.** `QuoteChecker` reads ahead of Arrow. It refuses a value that spans lines if it never closes, if text
follows its closing quote, or if its first and last line both have a row's number of delimiters. Forbidding
line endings in values was no option: pandas wraps long lists over lines. Cost: one regular expression pass
over blocks that hold a quote, not measured. Blocks before the quote may have been stored when the file is
refused; sending the corrected file completes them.

**Test.** `tests/tables/test_misread_files.py::test_stray_quote_refuses_the_file`.
