# WRONG-99: hyphens in times

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** A time with hyphens, such as `2026-12-14 18-17`, is stored hours wrong.
- **Cause.** dateutil reads `-17` as an offset.
- **The same mistake.** Arrow reads `18-05` as an hour and an offset. dateutil takes a range such as `18:00-19:00` for an
  offset, reads `2026-14-12` with the day first, and completes `December 2026`.
- **Fix.** `time_notation.py` lists the notations that have one reading, and only those reach either parser. Any other
  text rejects its row. `18-17-05` and Exif dates have one reading, and are rewritten first. One more special case in
  front of dateutil would have left its other guesses.
- **Result.** Of 900 sampled combinations of date, separator, time and zone, 26 were read wrongly, and now none. 337
  instead of 269 are read rightly. 36 that were right are now rejected, mostly like `2026-11-24-18:05`, which may be a date
  with an offset. The first list of notations rejected 101, because it lacked `18h05` and `-18:05:07`.
- **Test.** `tests/tables/test_time_notations.py`
