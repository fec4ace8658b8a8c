# WRONG-31: lost groups

Found by an independent tester of files as other programs save them. A data set partitioned by `group_id`
turned 10 groups into 150 units, and `17` and `17.0` became two groups.

**Cause.** The partition column exists only in directory names, which a site never sees. Float ids were
recognized only if the first 200 rows held some, and nothing else.

**Fix.** `Client` and the local readers refuse a file without that column below such a directory. A plain HTTP
client sends no path, so the site cannot tell. A column's first decimal values now decide, wherever they are.
Stripping `.0` always was rejected, because it changes `17.0` beside `17.1`. Cost: such a data set must be
written again.

**Test.** `tests/tables/test_misread_files.py::test_partition_without_its_group_column_is_refused` and
`test_float_id_is_an_integer_after_any_rows`.
