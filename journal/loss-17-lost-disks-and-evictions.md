# LOSS-17: Labels that are lost with a store, or never trained on

Found by a review of the documented exceptions. It is open.

| Case | Cause | Why it stays |
|---|---|---|
| Labels saved since the backup are lost with all three store disks. | A label is acknowledged once the store has it. No other node has a copy. | A label may not leave its site, so the loss of every disk there has no fix. A copy on the workers would cover the loss of the store alone. But it would have to precede the acknowledgement, so a worker outage would stop labeling. It was not built. |
| An evicted site's untrained labels enter no version. | Labels leave a site only in its sums, and it takes part in none after its eviction. | Eviction is for a site that never answers again. Waiting for its sum would stop all versions. A site that still answers can be removed instead, which trains on its labels first. |
| A unit for which the learner raises an error does not train. | It is left out, so that it cannot stop the round. | The learner has no vector for it, and a failed round would disclose the unit without noise. |
| About one new frame in a billion is a false duplicate, after 5 billion frames. | Hashes have 64 bits. | Longer hashes would fix it for new frames, at twice the size of the index. Expired frames survive only as their hashes, which cannot be extended. It was not built. |

**Retired and leaving labels** stay in the model only through the running means. Two checks in process, with
simulated experts, show that they do:

- One of four sites imported the only 300 defect labels, and left after version 2. The others kept labeling normal
  frames. Held-out AP was 0.56 at version 2, and 1.00 at versions 14 and 26. Without the import, it was 0.40 and
  0.61 there.
- The only 100 labels of one synthetic class, with 32 features, were followed by about 40,000 correct labels of other classes
  in 40 versions, so all 100 retired. That class's AP was 1.00 before and after, in each of 3 seeds. With one seed,
  it was also 1.00 if they left the sums after their first version, and 0.08 without them. The features did not drift.

**Test.** `tests/backup/test_lost_answers.py` shows the first two cases, as expected failures.
