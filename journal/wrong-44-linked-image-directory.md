# WRONG-44: images behind a link got absolute ids

- **Found by** an independent tester of the clients.
- **Symptom.** A label that named an image by its path through the link was "not in the pool".
- **Cause.** The fix of WRONG-14 follows links, and the id was that of the resolved path, also outside the image
  root.
- **Fix.** The `frame_id` keeps the part of the path from the link that leaves the root. The `group_id` is still the
  resolved directory, because another id would give stored groups a second privacy budget. `ingest` names each such
  link.
- **Cost.** Stored images keep their absolute ids, and count as duplicates by their features if they are ingested
  again. A link that is later pointed at other images with the same names repeats their ids.
- **Test.** `test_image_behind_a_link_has_the_id_of_its_path_in_the_root` and
  `test_links_never_change_the_group_of_an_image`.
- **Regression.** An independent tester of this fix found that a repeated shutter frame behind a link refused its label
  file, because its directory was no longer its group's id. The import now takes that id from another image of the
  directory (`tests/site/test_import_rows.py`).
