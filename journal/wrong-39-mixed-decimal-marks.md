# WRONG-39: one column with decimal points was multiplied by 1,000

- **Found by** an independent tester of the clients.
- **Symptom.** pandas keeps points in a column with a text cell, also with `decimal=","`. 35.198 was stored as 35198.
- **Cause.** The other columns outvoted that column's own unambiguous values.
- **Fix.** The file is refused, and the message names the column.
- **Cost.** None.
- **Test.** `test_column_with_another_decimal_mark_refuses_the_file`.
