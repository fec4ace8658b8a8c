# WRONG-71: unlabeled rows, as R writes them, refused a label file

- **Found by** an independent tester of the clients.
- **Symptom.** The error was `label 'NA' is not one of ...`, though rows without a label are skipped.
- **Cause.** Markers of missing values were cleared in every text column but the label.
- **Fix.** They mean no label unless they name a class. `None` and `N/A` still refuse the file: a person may mean
  "no defect", and skipping those rows would lose labels.
- **Cost.** `scenario from-table` makes no class of such a marker.
- **Test.** `test_missing_value_marker_is_no_label_unless_it_names_a_class`.
