# LOSS-31: rows above a second, wider header were dropped

- **Found by** an independent tester of the clients.
- **Symptom.** Of two concatenated files with 60 rows, `ingest` and `labels import` stored 20 and reported no error.
- **Cause.** The line with the most names among the first 50 is the header, and all lines above it were titles.
- **Fix.** The file is refused if a title line is a header too, and text follows it. Such a line shares two names
  with the header, or has `frame_id` and two other names.
- **Cost.** A title that lists the columns as separate fields refuses the file, unless it is the last title.
- **Test.** `test_rows_above_a_second_header_refuse_the_file`.
- **The same mistake.** A later header with the same columns in another order was one rejected row, and the rows below it
  were read in the first order. It now refuses the file (`test_second_header_with_another_order_refuses_the_file`).
- **Regression.** An independent tester found that numbers in a title matched columns named `0`, `1`, and refused the file.
  Numbers no longer count as names (`test_numbers_in_a_title_are_not_the_names_of_numbered_columns`).
- **Second regression.** Another tester then found that headers with only numbered columns and `label` went unnoticed again.
  Numbers count beside a shared name (`test_rows_above_a_second_header_with_numbered_columns_refuse_the_file`).

## A second header with other names

- **Symptom.** A second header with other or numeric names was missed, and the rows below it got shifted features.
- **Cause.** Only the first header's exact names were recognized, and only in the columns that were read.
- **Fix.** A line is a header if any cell of any column is `frame_id` (or, without that column, `features` or `label`),
  or if all cells that are read are words. It refuses the file, unless it has the first names at the same indices, in
  which case it is dropped. Lines with another field count are checked too, because rows with a trailing delimiter are
  wider than their header.
- **Rejected without trying.** A search of the raw bytes needs no parsing, but reads every feature a second time. The
  check reads a feature column only if one of its cells is not a number.
- **Limit.** A header with neither that name nor only words, such as `id,camera,0,1`, is one rejected row.
- **Test.** `tests/tables/test_second_headers.py`
