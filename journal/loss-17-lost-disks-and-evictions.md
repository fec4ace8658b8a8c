# LOSS-17: Labels that are lost with a store, or never trained on

Found by a review of the documented exceptions. It is open, and no fix was tried.

| Case | Cause |
|---|---|
| Labels saved since the backup are lost with all three store disks. | A label is acknowledged once the store has it. No other node has a copy. |
| An evicted site's untrained labels enter no version. | Labels leave a site only in its sums, and it takes part in none after its eviction. |
| A unit for which the learner raises an error does not train. | It is left out, so that it cannot stop the round. |
| About one new frame in a billion is a false duplicate, after 5 billion frames. | Hashes have 64 bits. |

**A leaver's labels.** They stay in the model only through the running means, so that was checked once in
process. One of four sites imported the only 300 defect labels, and left after version 2. The others kept
labeling normal frames. Held-out AP was 0.56 at version 2, and 1.00 at versions 14 and 26. Without the import,
it was 0.40 and 0.61 there. Retirement after 20,000 later labels was not measured.

**Test.** `tests/backup/test_lost_answers.py` shows the first two cases, as expected failures.
