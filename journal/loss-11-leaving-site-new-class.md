# LOSS-11: a leaving site's labels of a new class never trained

An independent tester of deployments added a class during a leaving site's last round. The site acknowledged
labels of that class. `LabelReader` deferred them to the next round, in which the site was no member.

A label of a class that is not in force now registers that class in the site store (`pending_classes.py`). In
the prepare phase, a site refuses a round that lacks a registered class, and a leaving site also stores the
round's number of classes. It answers 409 to a label of a later class. Both write one record by comparison, so
the order holds across servers with different files.

Cost: one store read in each prepare phase, and one for each label of a class that is not in force.

Tests: `test_leaving_site_refuses_a_class_that_its_open_round_lacks` and
`test_leaving_site_waits_for_a_class_that_only_its_other_server_has_installed` in
`tests/site/test_pending_classes.py`.
