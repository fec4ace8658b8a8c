# WRONG-66: a correction missed the next version

An independent tester of the core corrected 20 of 2,000 imported labels while a round trained on them. The next
round started at once, and its version had none of the corrections.

A version with over 500 new labels is recorded in them after the commit. That rewrites a corrected record, to set
the version of its former answer. If the rewrite followed the next prepare phase, `select_cutoff_labels` took its
revision for the correction's, and left the correction out as late. A restore made the same comparison.

The rewrite now keeps the correction's revision in `FormerAnswer.replaced_revision`, which older records lack and
do not need. Finishing the publication before the prepare phase was rejected: that reply's delay would name the
importing site. The cost is about 20 bytes for each correction.

Test: `tests/site/test_label_publication.py`.
