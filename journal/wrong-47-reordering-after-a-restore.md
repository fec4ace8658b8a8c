# WRONG-47: a reordering after a restore changed the class of labels

An independent tester of the label budgets restored a backup from before a reordering, after a round had fixed the
new order. `federation install --reorder-classes` then reported success, and 20 labels had another class. The
command converts only indexes that no round has fixed, and the rejoin had fixed them all.

A site now converts its labels before it installs a snapshot (`adopt_class_order`), and the recovered ledger takes
the converted indexes. Converting in the command would be too late: the ledger would have the old indexes, and new
labels would mix with old ones. The command refuses labels whose fixed index has another class. A server whose
federation file orders the fixed classes differently refuses labels of those classes.

Such a rejoin scans all assignments once. Since WRONG-49, it also converts the test file.

Limits: a backup names the classes of its labels only if this release saved them. The same holds for its test file.

Tests in `tests/site/test_pending_classes.py`:
`test_restore_of_a_backup_from_before_a_reordering_keeps_the_class_of_its_labels` and
`test_reordering_refuses_labels_whose_index_a_round_has_given_another_class`.
