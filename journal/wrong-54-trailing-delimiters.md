# WRONG-54: trailing delimiters on data rows alone rejected every row

- **Found by** an independent tester of the clients.
- **Symptom.** Each row was rejected with "has 4 fields, but the header has 3". A trailing delimiter on the header
  alone had the same effect.
- **Cause.** The header defined the field count.
- **Fix.** The most common field count of the first 200 rows applies, if the difference consists of empty fields. A
  row with a value beyond the header is still rejected. Two such rows in the sample keep the count of the header,
  because the unnamed column may be the first.
- **Cost.** None. Arrow needs one field count for a file, so in a mixed file the rows with the rarer count are
  rejected, with that reason.
- **Test.** `test_trailing_delimiters_may_differ_between_header_and_rows` and the two tests after it.
