# WRONG-23: captured at

Found by an independent tester of the clients. `UTC+01:00` was inverted, and `18:30 01.02.2027` became January
2.

**Cause.** dateutil reads `UTC+1` as POSIX does. The pattern that finds ambiguous dates matched only at the
start of a text.

**Fix.** The name before the offset is removed, another abbreviation before an offset is rejected, and the
pattern matches anywhere. Cost: `Mon 01/02/2027` is now refused as ambiguous.

**Test.** `tests/tables/test_misread_files.py::test_time_keeps_its_offset_and_day` and
`test_ambiguous_date_after_a_weekday_is_refused`.
