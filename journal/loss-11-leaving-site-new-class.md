# LOSS-11: a leaving site's labels of a new class never train (open)

An independent tester of deployments added a class during a leaving site's last round. The site acknowledged
labels of that class. `LabelReader` defers them to the next round, in which the site is no member.

No fix has been tried. A leaving site could refuse a class that the open round lacks.

Test: `test_leaving_site_trains_a_label_of_a_class_that_was_added_during_its_last_round` in
`tests/site/test_label_budgets.py`.
