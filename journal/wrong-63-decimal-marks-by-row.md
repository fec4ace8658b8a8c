# WRONG-63: 42.503 was stored as 42503 below rows with decimal commas

- **Found by** an independent tester of the clients.
- **Symptom.** A logger appended 100 rows with `%.3f` to a spreadsheet's file. They were stored 1,000 times too large.
- **Cause.** Once a file had proved its decimal mark, the other mark separated thousands in every cell.
- **Fix.** Such a value refuses the file, in any row, if the first 200 rows of its column have decimals and none
  proves a thousands separator, as `1.234,5` does.
- **Second fix.** That left files in which each column has such a proof or only integers. A writer uses one mark
  for a whole row, so in a column with decimals, `42.503` now means 42503 only if its row has a decimal comma.
- **Cost.** A column with `950,5` and `1.234` and no such proof is refused. So is a row of integers with `1.234`
  in a column that has decimals elsewhere.
- **Test.** `test_rows_with_another_decimal_mark_refuse_the_file` and
  `test_appended_decimal_points_below_grouped_numbers_refuse_the_file`.
