# WRONG-61: `evaluate` treated the frames of a clip as independent

- **Found by** a tester who read the code.
- **Symptom.** On 50 files of 20 clips with 50 nearly equal frames each, `--recall 0.9` and the 95% bound each held
  in 25 files. The manual promises 80% and 95%.
- **Cause.** Both used the number of frames as the sample size.
- **Fix.** The sample size is divided by the mean size of a defective frame's group, which is Kish's design effect
  for equal frames.
- **Cost.** Thresholds and bounds are lower than necessary if the frames of a group differ much.
- **Test.** `test_recall_and_its_bound_hold_for_clips`.
- **Regression.** An independent tester of this fix found that 1,000 images in one subdirectory counted as one sample, and
  precision fell from 1.0 to 0.23. Without `--group-by`, a directory with the whole set or a class's name is no group
  (`test_evaluation_does_not_take_a_class_or_the_whole_set_for_a_pack`).
- **Second regression.** Another tester found that one directory named `normal` ungrouped all packs: the recall held for
  12 of 20 test sets. Each directory is now judged by itself, and a class's name that several have marks packs
  (`test_directory_of_normal_images_leaves_the_packs_grouped`). A layout such as `site/class/` needs `--group-by none`,
  or it gets a threshold that is too low.
