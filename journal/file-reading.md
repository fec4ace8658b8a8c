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
| Freely named feature columns in another order | Features swapped | See [feature order](feature-order.md) |

Accounting notation (`(3)`, `3-`) and full-width digits are rejected by row; cameras do not write them.

## Metadata columns

The first rule, "every numeric column is a feature", failed on ordinary files. One
`ambient_temperature` column rejected every row. Worse, a labeling tool's export had exactly four
numeric columns, which became the features of an unknown frame and the model's `feature_names`.

| Option | Result |
|---|---|
| Only a list, numbered or declared columns | Safe, but a first CSV with free names no longer works in a local cluster. |
| Take the first `feature_count` numeric columns | `f0,f1,f2,ambient` passes for four features. |
| A list of known metadata names | Never complete: `left,top,width,height` passes. |
| In `from-table`, always prefer numbered columns | Drops real features of tables such as `Time,V1..V28,Amount`. |
| **Rank the evidence in the header, refuse a tie, and name the ignored columns** | Chosen. `docs/files.md` has the order. |

A label file may introduce free names only at a site without frames. One case cannot be told from a
real table: a local cluster's very first file, with exactly `feature_count` numeric metadata columns
that are not named like ids.

Numbers in `captured_at` were classified by magnitude alone, so 20200301083000 was milliseconds in the
year 2610. Between 1990 and 2099, Unix time in each unit and compact dates of 8, 12, 14, 17 or 20 digits
have disjoint ranges, so one function now serves CSV and Parquet. Two forms were still misread:
`YYYYMMDDHH` is a valid Unix time in 2034, and `YYMMDD` looks like the seconds of an unset clock.
The column now decides, not the value. Only 0.9% of those Unix times are valid dates, so a majority of
valid dates means YYYYMMDDHH. Six digits could also be DDMMYY, so a majority of valid YYMMDD dates is
refused. Rejecting times in the future would have been simpler, but makes the result depend on the day.

Of 74 rewritten forms of one sample, none changed an accepted value in `ingest`, `labels import`,
`predict` or `evaluate`. `from-table` made two classes of a composed and a decomposed accent. Names are
now compared in NFC, and it prints each class with its row count, which also shows typing errors.

## Small files that decode to gigabytes

| File | Cause | Now |
|---|---|---|
| 20M labels in a gzip of about 1 MB | The row limit was checked after reading. | Rows and bytes are checked at each chunk. |
| An ignored 80 kB text in each Parquet row | All columns were decoded. | Columns are chosen from the schema. |
| The same text in `image_uri` | Chunks had a fixed row count, and the metadata gives only the dictionary-encoded size. | One row read as a dictionary gives the longest entry, which sets the chunk's row count. |
| Millions of lines with a wrong field count | Arrow yields no batch for them, so their records piled up. | 100,000 between two chunks end the file. |
| 1M empty lines under 200 columns | Arrow expands each to 200 cells. | A second stream counts each block's lines first. |

The tests bound the growth of the servers' peak memory to 600 MiB. List lengths are estimated by their
mean in a row group, so one huge list among many short ones was decoded whole (STALL-17). A file is now
refused before any decoding if the metadata of a row group shows 16 million values more than its rows have
features (`test_huge_feature_list_refuses_the_file_before_it_is_decoded`). The cost is that its valid rows are
refused too. Many rows that are too short can still hide a huge list, and so can valid rows if the reader does
not know the feature count. An exact bound needs the repetition levels, which pyarrow does not expose.

## Several rows for one group

An import kept each group's first row. A pack that warms up is normal in its first frame, so it was
stored as normal, with exit status 0.

| Case | Chosen | Rejected, and why |
|---|---|---|
| Normal and defect rows | The first defective frame | The majority: a defect may show in one frame. A refusal: every clip of a warming pack has this form. |
| A row for a frame that ingestion dropped as a duplicate | It joins the group that its `group_id` or directory names, if another row identifies that group | Skipping all unknown ids: a wrong path prefix would lose labels. Storing the ids of dropped frames: it does not help frames that are already ingested, and repeated uploads would write. Frames without a group are therefore still refused. |
| One directory for each class | `ingest` refuses it until `--group-by` is set | Ungrouping by itself: in `pack-1/hot_spot/1.tif` that splits a privacy unit. A message at the import alone: by then the groups cannot be changed. |

Four samples were rewritten in 256 ways again. One changed a result silently: a NUL after a `group_id`
made a second group. It is now trimmed.
