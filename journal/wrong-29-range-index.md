# WRONG-29: range index

Found by an independent tester of files as other programs save them. The labels of frames 200 to 399 were
stored for frames 0 to 199.

**Cause.** pandas stores an evenly spaced index as metadata, which Arrow keeps in a slice.

**Fix.** The file is refused unless the range has as many ids as the file has rows. A table that Arrow has
only reordered still matches its range. Such a file holds no trace of the former ids, and pandas reads the
same ids from it as we do.

**Test.** `tests/tables/test_misread_files.py::test_part_of_a_file_with_a_range_index_is_refused`.
