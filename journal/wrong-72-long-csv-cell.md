# WRONG-72: a CSV cell over 128 KiB refused the file, with a wrong cause

- **Found by** an independent tester of the clients.
- **Symptom.** An ignored column of long texts gave "look for a quote that is not closed", though a row may have 4 MiB.
- **Cause.** Python's `csv` module, which analyzes the first rows, has its own field limit. And the sample of 1 MiB
  could end before the first row did.
- **Fix.** The field limit is raised to the row limit, and the sample is extended if it ends in a long row.
- **Cost.** That limit is global to the process. It is never lowered.
- **Test.** `test_ignored_cell_may_be_as_long_as_a_row`.
