# LOSS-26: the only intact store member replaced itself with corrupt data

- **Found by** an independent tester of the fix of LOSS-13.
- **Symptom.** A bit flipped on the leader, and a member with an empty disk copied it. The third member was
  outvoted, and deleted the last good copy of a label.
- **Cause.** A copy of a database counted as an independent vote.
- **Fix.** An outvoted member first verifies the checksums of the majority's values, and stays if one fails.
  Servers then read that value from it.
- **Cost.** One scan of a peer before a replacement. The two corrupt members need an operator, and a value that an
  earlier release wrote has no checksum to decide by.
- **Test.** `test_an_intact_member_does_not_yield_to_two_equally_corrupt_ones`.
