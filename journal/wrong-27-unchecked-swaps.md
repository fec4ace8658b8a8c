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
- **Second fix.** After the shortlist, workers score every frame, in chunks of 8,192 rows, and keep only the best units.
  Each worker uses one separate thread, which pauses during a scan's requests and stops when its own request ends.
- **Cost.** `benchmarks.lifecycle.defect_latency` with 10 million frames and two workers takes 7 to 10 s and 11 to 15 s of
  CPU time (32 cores, load average 130). The shortlist alone took 0.6 s. A request reads all features, and a fit of the
  site model waits for it. During a ranking, a count, scan and histogram of 1 million frames took a median of 69 ms
  instead of 45 ms (32 runs each, overloaded host).
  With all nodes on one overloaded host, alternate rounds without and with continuous listings took 7.3/8.3, 4.2/4.1,
  4.4/4.7 and 3.9/4.8 s on 32 cores, and 15/24, 15/16 and 15/28 s on 8 cores. No idle host was measured.
- **Open.** The pass ends 40 s after the request arrives, because the dashboard waits for 60 s. Unfinished shards give
  only their shortlist, and the count says "at least". By extrapolation, that begins at 20 million frames per worker.
- **Tests.** `tests/worker/test_defect_search.py` and `test_suspect_count_of_a_large_pool_is_exact`. The expected failure
  in `test_defect_search_finds_the_best_frame_of_the_best_groups` shows the shortlist's omission.

## Sites can order positional features differently

This part is open. A list has no names to compare, and swapping two features with equal distributions changes no
statistic of the pool. For unequal ones, a swap looks like a camera's offset, which sites must accept. See
[feature order](feature-order.md). `test_sites_share_the_order_of_numbered_columns` is an expected failure.

No fix is possible while positional files are accepted. Site A has the frames X and writes their columns in reverse. Site B
has the frames reverse(X) and writes them correctly. Both upload the same bytes with the same configuration, so any reader
treats them alike: if it reorders or refuses A's file, it corrupts or refuses B's. Only the operator knows the difference,
and can state it with `feature_names` and named columns. Requiring names would break every documented program that sends a
list column.
