# Reading users' files

## Problem

Ingestion must exceed 1M frames/s in bounded memory and reject bad rows one by one. The same files
come out of spreadsheets in nine countries. A misread is worse than a refusal: a wrong decimal mark
corrupts features silently, and a changed `group_id` gives one pack a second privacy budget.

## Decision

One reader (`tables/`) serves every command and endpoint.

- Python analyzes only the first 200 rows of a CSV file: header line, delimiter, numeric columns
  and decimal mark. Arrow parses the rest.
- Arrow reads every CSV column as text, and numeric columns are cast afterwards. Its own type
  inference would turn the id `007` into `7`, and one bad cell would fail the whole file. A regular
  expression path runs only for a column whose cast fails or that has decimal commas.
- Validation builds Boolean masks, and formats reasons only for the 100 rows that are reported.
- The decimal mark and the order of day and month come from values that allow one reading only. A
  file that has only ambiguous values is refused with the line and the value. Assuming decimal
  commas in every semicolon file was rejected, because Swiss files combine semicolons with points.
- Only UTF-8 is read. Guessing an encoding could change ids between two uploads.

## Measurements

The reader alone, 64 features, on a busy 8-core machine, so CPU time is given. Each file is about
800 MB, and the Parquet files are a single row group, the worst case for memory.

| File | Frames per CPU second | Peak resident memory |
|---|--:|--:|
| Parquet, `features` list | 1.76M | 377 MB |
| Parquet, 64 columns | 0.99M | 570 MB |
| CSV | 0.10M | 527 MB |

## What the first version misread

Two samples were rewritten in 147 ways, and 26 more variants, some written by pandas, Polars and
DuckDB, became tests. Delimiters, line endings, title rows, and the common number and date spellings
passed at once. These did not:

| Variant | Effect | Now |
|---|---|---|
| Ids written as `1001.0`, which pandas does if one `group_id` is missing | One group became two units | The suffix is dropped if every sampled value of the column has it |
| A `Total` row | Ingested as an extreme outlier | Rejected with a reason |
| `set_index("frame_id").to_parquet()` with consecutive ids | "No column frame_id": pandas stores a range in the metadata | The range is expanded |
| Freely named feature columns in another order | Features swapped | Not fixed: the federation file has no feature names. Numbered names are sorted, and the manual states the rule |

Accounting notation (`(3)`, `3-`) and full-width digits are rejected by row; cameras do not write them.
