# WRONG-38: `ingest --watch` stored the cut-off last value of a log

- **Found by** an independent tester of the clients.
- **Symptom.** A logger with a buffer paused within a value, and 55.1221 was stored as 5.
- **Cause.** A last line without a line ending counted as a row.
- **Fix.** The watcher sends a copy without that line, and names the file.
- **Cost.** A complete file without a final line ending needs one, or an upload without `--watch`.

## Other suffixes

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** `ingest --watch` stores a half-written value from a CSV file whose suffix is not `.csv` or `.tsv`.
- **Cause.** `_has_unfinished_line` decides by the suffix.
- **Fix.** The first bytes decide, and gzip is decompressed.
- **Test.** `test_unfinished_line_is_withheld_whatever_the_suffix`.
