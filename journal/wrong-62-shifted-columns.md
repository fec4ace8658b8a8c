# WRONG-62: rows with an extra field and an empty last column were stored shifted

- **Found by** an independent tester of the clients. The fix of WRONG-54 caused it, and no release has it.
- **Symptom.** In a file from R's `write.table`, the row name became the `frame_id`, and the id the first feature.
- **Cause.** The empty last cell was taken for a trailing delimiter.
- **Fix.** Rows may be wider than the header only if a shift is ruled out: the last column is required, or it
  follows a feature and holds no number. Any other such file is refused.
- **Cost.** Real trailing delimiters after two optional columns refuse the file, unless the header has them too.
- **Test.** `test_extra_field_before_an_empty_last_column_is_refused`.
