# WRONG-27: Swapped classes and features can go unnoticed

Found by a review of the journal and the manual. Three of its four parts are partly fixed.

## The import guard missed class swaps

- **Cause.** The [guard](import-guard.md) needed both classes to rank first in the whole file. A third class that the
  model takes for one of them prevented that.
- **Fix.** It also tests each pair of defects among the normal rows alone. A class needs 10 rows for that, and the file
  twice as many normal rows, since two unlearned classes can look swapped if they are compared only with each other.
- **Result.** `benchmarks.lifecycle.import_guard` on new runs of letter, letter_rare, nonlinear, shuttle and time_zones:
  the missed swaps fell from 72 to 15 of 2,112. None of 320 correct files was refused, before or after.
- **Open.** 14 of the 15 are one pair in early versions of shuttle. One class's probability ranks the other class's rows
  above its own there, so the model agrees with half of the swap.
- **Cost.** One median for each class of a file, and a ranking for each suspect pair.
- **Test.** `test_guard_finds_a_swap_of_two_learned_classes_beside_an_unlearned_one`.
  `test_guard_finds_a_swap_of_two_classes_that_the_model_confuses` is an expected failure.

## A label file's features bypassed the extractor check

- **Cause.** An import names no extractor.
- **Fix.** With a pinned extractor, the file's features for stored frames are compared with the site's. If most differ by
  over 20% of their norm, and the file adds frames, it needs `confirm`.
- **Open.** A file without any stored frame gives no evidence, and test files are not compared. Requiring the extractor's
  settings would refuse the documented import of `labels export`, and every existing program that imports features.
- **Tried.** A file's distance to its nearest pool frames, relative to their norm, for ten random one-layer extractors on
  rendered images. An unrelated extractor gave 0.93 to 1.16. One whose weights had changed by 30% gave only 0.20 to 0.26,
  less than correct features of hot spots (0.33 to 0.43) or of a camera with an offset of 8 K (0.37 to 0.42). So a
  threshold finds only unrelated extractors, and needs a pool. None was added, because these data cannot show how
  many correct files from real cameras it would refuse.
- **Test.** `test_label_file_with_features_of_another_extractor_is_refused`, whose second case is an expected failure.

## `defects list` can omit suspect packs above about 300,000 frames

- **Cause.** A linear scan selects the frames that the model sees. See [the defect list](defect-list.md).
- **Fix.** The count of suspects was shown as exact also for a shortlist, or with missing shards. `has_more_suspects` is
  now set in both cases, so the command and the dashboard say "at least".
- **Open.** The omission itself. An exact list of 40 million frames takes minutes of the workers' CPU time for each
  request, which rounds need for their scans.
- **Tests.** `test_suspect_count_of_a_shortlist_is_a_lower_bound`, and an expected failure in
  `test_defect_search_finds_the_best_frame_of_the_best_groups`.

## Sites can order positional features differently

This part is open. A list has no names to compare, and swapping two features with equal distributions changes no
statistic of the pool. For unequal ones, a swap looks like a camera's offset, which sites must accept. See
[feature order](feature-order.md). `test_sites_share_the_order_of_numbered_columns` is an expected failure.
