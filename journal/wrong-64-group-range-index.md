# WRONG-64: a `group_id` in a pandas range index was lost

- **Found by** an independent tester of the clients.
- **Symptom.** The frames were stored without groups, and the erasure of a group found 3 of its 4 frames.
- **Cause.** pandas writes evenly spaced integers of an index as metadata, which was read only for `frame_id`.
- **Fix.** It is also read for `group_id` and `captured_at`.
- **Cost.** A part of such a file is refused. Frames that are already stored keep their units, so they must be
  erased by `frame_id`.
- **Test.** `test_group_id_is_read_from_a_range_index`.
