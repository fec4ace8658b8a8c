# WRONG-73: erasing a grouped frame by its id gave a false answer

- **Found by** independent testers of the clients and of the fixes, as leads.
- **Symptom.** `frames erase --frame-id` said that the site holds no such frame. If a test file had the id without its
  group, the command succeeded and removed only that row. The frame stayed in both cases.
- **Cause.** The id was hashed to a unit, and the frame was never looked up.
- **Fix.** The pool and the assignments are searched for the id. A frame of a group gets 409, which names the group.
- **Cost.** Each erasure by `frame_id` reads the pool's ids, and the assignments if the pool lacks it.
- **Second fix.** While both workers of a shard were down, the first fix skipped the pool and accepted the erasure. The
  reachable shards are now searched. An id that neither they, an assignment nor an earlier erasure has gets 503, so its
  erasure cannot start until the shard is back. Erasures by `group_id` are unchanged.
- **Tests.** `test_erasure_of_a_grouped_frame_names_its_group`,
  `test_erasure_by_frame_id_needs_the_shards_that_may_hold_it`

## The other frames of an imported group

- **Found by** an independent tester of the fix.
- **Symptom.** Erasing a group's second frame by its id ended as `done`, and a later import stored that frame.
- **Cause.** An import stores one frame of a group. The others are only in the frame index, which was not searched.
- **Fix.** The frame index is searched too, so such a frame gets 409.
- **Cost.** One read of the frame index if neither the pool nor an assignment has the id.
- **Test.** `test_erasure_of_an_imported_groups_second_frame_names_its_group`
