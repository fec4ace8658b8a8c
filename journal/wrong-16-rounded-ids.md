# WRONG-16: rounded ids

Found by an independent tester of the clients. Group ids of 17 digits in a float64 column turned 101 units
into 27.

**Cause.** Floats were cast to integers at any size.

**Fix.** Rows are rejected from 2**53, or 2**24 in float32. The CSV form of such a float is rejected from
9e15. No cost for valid files.

**Test.** `tests/tables/test_misread_files.py::test_rounded_float_id_is_rejected`.
