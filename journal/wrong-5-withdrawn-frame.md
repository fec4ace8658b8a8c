# WRONG-5: training used a withdrawn frame

Independent testers of the core and of request histories labeled one frame of a group as a defect, corrected it to
normal, and then labeled another frame as that defect. The model learned the first frame.

The ledger named an answer by its unit and class, so `find_frame` took the first frame with that class. Taking the
last would let a later correction change the features of a stored sum, which the audit recomputes. The ledger now
also holds each label's number of corrections, which selects the frame, the cached features and the answer that a
version is recorded for. Rows of earlier releases lack it and keep their first frame, so their sums still verify.

Cost: 8 bytes for each label in the ledger.

Test: `test_label_that_returns_to_its_class_is_trained_with_its_new_frame` in `tests/site/test_label_budgets.py`.
