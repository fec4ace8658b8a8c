# WRONG-15: escaped ids

Found by an independent tester of the clients. Importing a CSV export made a second unit of an id that starts
with `-`.

**Cause.** The export put an apostrophe before it, and no reader removed that.

**Fix.** The reader removes one apostrophe, and the writer also escapes ids that already have one, so the
round trip is exact. Cost: an id such as `'-a` in another program's CSV file is read as `-a`.

**Test.** `tests/tables/test_misread_files.py::test_exported_ids_are_read_back_exactly`.
