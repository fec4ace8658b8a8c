# WRONG-76: in 16-bit units, a hot spot of two pixels did not set the range

- **Found by** an independent tester of the clients.
- **Symptom.** Two pixels of 120 and 118 °C in centikelvin had the color of the pack at 30 °C, and the extractor clipped them.
- **Cause.** The hotter pixel counted as dead, because it was the maximum and far from the scene. The other was then single.
- **Fix.** An extreme is not dead if only one pixel has it, and an adjacent one is over three quarters as far from the scene.
- **Regression.** The first fix unmasked any extreme beside a pixel half as far. An independent tester found that a dead
  column beside one weak pixel then set the range (`test_dead_pixels_beside_weak_ones_do_not_set_the_range`).
- **Cost.** Such images get other features. Adjacent pixels with exactly the extreme value still count as dead unless
  they fill 3×3, because a cluster of dead pixels has the same values.
- **Test.** `test_spot_of_two_pixels_sets_the_range_in_any_unit`.
- **Second regression.** Another tester found the same for a single dead pixel. A minimum below half of the scene's level stays dead.
