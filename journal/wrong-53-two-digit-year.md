# WRONG-53: the date `27-03-14` was read as 2014

- **Found by** an independent tester of the clients.
- **Symptom.** A `captured_at` of March 14, 2027 was stored as March 27, 2014.
- **Cause.** Three numbers of two digits were always read with the year last.
- **Fix.** With hyphens, a date that is valid in both orders refuses the file. With other separators the year
  usually comes last, so the file is refused only if that gives a year before 2021 and the other order does not.
- **Second fix.** `27/03/25` was still read as a date in 2025. The file is now also refused if the year first gives
  the more recent date that is not in the future.
- **Open.** An old year-first date such as `25/03/26` is read as 2026. It has the bytes of a more recent date in the
  default format of many spreadsheets, so refusing it would refuse those files on about six days of each month.
- **Cost.** Files with DD-MM-YY dates need a year of four digits. So do those with `27.03.25` from March 2027 on.
- **Test.** `test_date_that_may_start_with_a_two_digit_year_is_refused` and
  `test_date_that_starts_with_a_recent_year_is_refused`, whose last case is expected to fail.
