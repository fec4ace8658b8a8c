# LEAK-5: reply times named the site that had imported labels

- **Found by** an independent privacy tester, in 6 of 6 rounds after an import of 10,000 labels.
- **Symptom.** The importer alone was awaited for about 3 s. The next version holds the import's classes.
- **Cause.** Holds covered only the planned picks. Without holds, on a shared 32-core machine, a site with 50,000
  imported labels of 192 features took 2.1 s for the first label step, 0.3 s for each of 8 more, and 3.1 s for
  the commit. The other sites took at most 0.04 s.

## Fix

| Work that grows with private data | Now |
|---|---|
| Reading imports and corrections, or all active labels after an erasure | The first label step is held 15 s longer. |
| Summing them | Each label step is held 3 s longer. |
| Writing the version into each label | The commit is held 1 s longer, for 500 labels. More are written after its record, by a background task that the next label step awaits. |
| A scan whose prefetch an erasure or a late upload has voided | Each step that reads the pool is held 1 s longer. |
| An erasure's release of the caches, which the purge of the store follows | It waits until no round is running or due, for at most 90 s. |

Half of a hold is for computing, so these times are four to five times the measured ones. They grow with the
feature count up to threefold, and with the backoff only twofold, since later picks would make short batches late.

## Rejected, without building them

- **Prefetching the unpublished labels.** An import can commit just before the round, so the hold is needed anyway.
- **A masked poll until all sites are ready.** A deviating coordinator can skip it, or repeat it at the other replica.
- **Opening the size of the import, to fit the hold.** That is another sum, for which the labels would have to pay.
- **Spreading an import over versions, or refusing it.** The next version must include every saved label.

## Cost

A round that trains and picks is held for about 21 s longer, and 3 s more for each further label step. After a
version with over 500 labels of one site, their `first_model_version` appears some seconds after the round.

## Still open

No fixed hold covers unlimited work. A site whose active labels take longer than half of the hold to read and sum
still overruns: several full label files, or one on an overloaded host.

**Tests.** `tests/site/test_reply_times.py`, in virtual time. The open case is an expected failure there.
