# WRONG-27: Swapped classes and features can go unnoticed

Found by a review of the journal and the manual. It is open, and no new fix was tried.

| Case | Cause |
|---|---|
| The [import guard](import-guard.md) missed 46 of 296 class swaps. | It needs both classes to rank first in the file. A third class that the model takes for one of them prevents that. The test confirms this on constructed probabilities, but not for those 46 files. |
| Sites can order positional features differently. | A list has no names to compare. See [feature order](feature-order.md). |
| A label file's features bypass the extractor check. | An import names no extractor. |
| `defects list` can omit suspect packs above about 300,000 frames. | A linear scan selects the frames that the model sees. See [the defect list](defect-list.md). |

**Test.** `tests/lifecycle/test_known_issues.py` shows the first case, as an expected failure. The guard finds
the same swap in a file without the third class.
