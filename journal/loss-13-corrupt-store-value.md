# LOSS-13: a flipped bit on one store member changed a label

- **Found by** an independent tester of deployments.
- **Symptom.** A label saved as `hot_spot` was listed as `normal`, and every node was healthy.
- **Cause.** etcd has no checksum for database pages, and a read is answered by one member.
- **Fix.** Each value ends with a marker and a CRC-32 of key and value. A server that receives a corrupt one
  asks another member. Each member compares etcd's `hashkv` with the other two at its start and every ten
  minutes, and replaces itself if it is outvoted twice. etcd's own start-up check was rejected without a trial:
  it stops whichever member starts later, which can be the intact one.
- **Cost.** 12 bytes a value, and three passes over each database every ten minutes. Earlier releases cannot
  read the values. A value that an earlier release wrote has no checksum until it is rewritten. For it, and for
  a flipped bit in a key that is read by name, only the comparison helps, so a wrong answer remains possible
  until the next one.
- **Tests.** `tests/store/test_recovery.py`: both tests failed without the fix.
- **Open.** Nothing in a value without a checksum shows the flip.
  `test_a_flipped_bit_in_a_value_without_a_checksum_is_never_returned` is an expected failure.
