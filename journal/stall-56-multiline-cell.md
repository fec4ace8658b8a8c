# STALL-56: a multi-line CSV cell over 1 MiB in the first row rejected every row

- **Found by** a review of the code, and reproduced in a test.
- **Cause.** The sample had line endings, but no complete row.
- **Fix.** The sample is extended if it has no row.
- **Cost.** One more block is read for such a file.
- **Test.** `test_first_row_may_start_with_a_multiline_cell_that_exceeds_the_sample`
