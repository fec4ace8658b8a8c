# WRONG-80: an upload counted frames of an expired group as accepted

- **Found by** an independent tester of the core.
- **Symptom.** Ten new frames of a pack from 33 days earlier gave `accepted_count` 10. `defects list` had none of them.
- **Cause.** The rows get their unit's expired sequence, so no query sees them and a compaction deletes them. The reply
  counted every written row.
- **Fix.** They count as duplicates, like the rows of an erased group. The unit stays expired, as documented.
- **Cost.** One comparison for each row.
- **Test.** `test_new_frames_of_expired_units_count_as_duplicates`
