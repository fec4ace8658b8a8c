# WRONG-63: 42.503 was stored as 42503 below rows with decimal commas

- **Found by** an independent tester of the clients.
- **Symptom.** A logger appended 100 rows with `%.3f` to a spreadsheet's file. They were stored 1,000 times too large.
- **Cause.** Once a file had proved its decimal mark, the other mark separated thousands in every cell.
- **Fix.** Such a value refuses the file, in any row, if the first 200 rows of its column have decimals and none
  proves a thousands separator, as `1.234,5` does.
- **Limit.** If each column has such a proof or only integers, `42.503` still means 42503.
- **Cost.** A column with `950,5` and `1.234` and no such proof is refused.
- **Test.** `test_rows_with_another_decimal_mark_refuse_the_file`.
