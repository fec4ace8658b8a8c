# WRONG-30: missing markers

Found by an independent tester of files as other programs save them. With R's `NA` in `group_id`, 21 of 200
labels were stored.

**Cause.** Only empty text counted as missing.

**Fix.** The markers of R, pandas, spreadsheets and databases are empty values in ids, times and image URIs,
in Parquet too, where `astype(str)` leaves `nan`. A label `NA` still refuses the file, since a class may have
that name. Cost: no frame or group can be named `NA`.

**Test.** `tests/tables/test_misread_files.py::test_missing_value_marker_is_no_group`.
