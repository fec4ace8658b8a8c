# STALL-31: A backup from a suspension suspended the site again

Suspected in a review, and reproduced in process by a developer. A resumed site restored a backup
from its suspension and rejoined. Its label writes then got 409 until the next round.

**Cause.** The backup holds the key that blocks a departed site's labels. Only an opening deleted it, and the
snapshot skips that opening.

**Fix.** Installing a snapshot deletes the key if the site is a member that is not leaving. It costs nothing.

**Test.** `tests/backup/test_rejoin.py::test_resumed_site_saves_labels_after_restoring_a_backup_from_its_suspension`
