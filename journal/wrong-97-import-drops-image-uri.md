# WRONG-97: `labels import` drops the `image_uri` of a frame that is not in the pool

Found by an independent tester of the clients. A label file with features and `image_uri` was imported before any
upload. The import named no ignored column, but `GET /v1/assignments/ID/image` returned 404, also after an upload and
a second import with `--replace`. With the upload first, it returned 200.

**Cause.** `_RowResolver.resolve_row` in `services/site/import_rows.py` builds the `Frame` without `batch.image_uris`.

**Fix.** It passes the URI. A transaction that exceeds its byte bound is already split. The test is
`test_frame_that_is_not_in_the_pool_keeps_its_image_uri`.
