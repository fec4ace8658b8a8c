# STALL-20: conflicting new classes

An independent tester of the operator's tools let two sites install different new classes. Each merged order is
then refused by one site, and rounds wait with `unapproved_federation` (2 of 2 runs). `install_federation` compares
with an installed file that never came into force, and labels hold class indexes. Open; no fix has been tried.
