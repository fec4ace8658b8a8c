# WRONG-53: the date `27-03-14` was read as 2014

- **Found by** an independent tester of the clients.
- **Symptom.** A `captured_at` of March 14, 2027 was stored as March 27, 2014.
- **Cause.** Three numbers of two digits were always read with the year last.
- **Fix.** With hyphens, a date that is valid in both orders refuses the file. With other separators the year
  usually comes last, so the file is refused only if that gives a year before 2021 and the other order does not.
- **Limit.** `27/03/25` is still read as a date in 2025. Refusing it would refuse the default format of many
  spreadsheets.
- **Cost.** Files with DD-MM-YY dates need a year of four digits.
- **Test.** `test_date_that_may_start_with_a_two_digit_year_is_refused`.
