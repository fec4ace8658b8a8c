# WRONG-86: a reduced preview lost a hot spot beside a dead pixel

- **Found by** an independent tester of the clients, by reading.
- **Symptom.** A sample of 31,000 beside a dead pixel, in a scene at 30,000, was missing from the reduced preview.
- **Cause.** Each block keeps the sample that is farthest from its mean, which was the dead one.
- **Fix.** Dead samples are masked first, and the mean omits them. A block with no other sample keeps its first.
- **Cost.** One more pass over a reduced image, in float32. Features are unchanged.
- **Test.** `test_reduction_keeps_a_spot_beside_a_dead_pixel`
- **Regression.** An independent tester found that a single very hot pixel counted as dead, and vanished. Only cold
  samples are masked now (`test_reduction_keeps_a_very_hot_pixel`), so a block with a stuck hot pixel shows that pixel.
- **The same tester** found that a hot spot which fills half of a block could vanish. Such a tie now goes to the maximum
  (`test_reduction_keeps_a_hot_spot_that_fills_half_of_two_blocks`), so a cold spot of that shape shows only unreduced.
