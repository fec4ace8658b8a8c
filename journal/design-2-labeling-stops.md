# DESIGN-2: Maintenance stops labeling

Found by a comparison of the manual with the requirements. Labeling of assigned frames should continue
locally. It stops during an upgrade, a restore, a checkpoint export, a key rotation and a detected rollback.

**Cause.** These stop the site's servers or block its store. A restore also cancels open frames, because an
expert may have labeled them after the backup.

**Fix.** Open, and no new fix was tried. The labeling page cannot confirm a label without a store.

**Test.** `tests/protocol/test_design_shortfalls.py` has the expected failure. A claimed frame cannot be
labeled after the restore of an intact store.
