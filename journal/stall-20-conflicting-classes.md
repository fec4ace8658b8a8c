# STALL-20: conflicting new classes

An independent tester of the operator's tools let two sites install different new classes. Each merged order was
then refused by one site, and rounds waited with `unapproved_federation` (2 of 2 runs). `install_federation`
compared with an installed file that never came into force, and labels hold class indexes.

`federation install --reorder-classes` now compares with the classes in force, which it reads from the log, and
converts the labels of the others. It first blocks labels of those classes, also from requests that are under way.
It then stores the new indexes as a plan, so that a repeat after a crash moves no label twice. A site whose file
and labels disagree refuses rounds and such labels, and names the command.

The conversion needs the running store, so it is an option of `install`. Since WRONG-49, it also converts
the test file.

Tests: those on reordering in `tests/site/test_pending_classes.py`.
