# One order of feature columns for all sites

## Problem

Features were positional, and only a site compared a file with its own earlier ones. In
`tests/cli/test_feature_order.py`, a second site uploaded the same eight columns in reverse: all eight
values of a claimed frame were misplaced, without an error. `predict` gave other probabilities for a
reordered file.

Three constraints pull apart. `cluster up --feature-count N` followed by a CSV with any numeric columns
must work. Only masked vectors may leave a site. And a list column has no names.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Always sort columns by name | Needs no coordination, but moves the silent error: a site that sends the same features as a list, or a program that feeds the ONNX model in file order, is now wrong. |
| The first upload sends its names to the coordinator | Tells the coordinator a site's schema and upload time, and a cut-off site could not upload. |
| Compare a hash of the order in a private sum | Detects the mismatch after the frames are stored, when the only remedy is to delete a pool. |
| Always require declared names | Breaks the plain `cluster up`. |
| **Declared names, with a default where one operator owns all sites** | Chosen. |

`feature_names` is public and reviewed, like the classes. Files are matched to it by name, and the ONNX
metadata carries it to `predict` and `evaluate`. A deployment without it refuses freely named columns.
The sites of a local cluster already share a directory, so the first upload records its order there.
A scenario takes it from its table or its first file.

I first meant to write that order into the cluster's federation file. A change of that file during a
roll call then turned out to block the log ([fault schedules](fault-schedules.md)), and the file is
the operator's, so the order has its own file.

## What remains

A list column and numbered columns are positional, so nothing can check what their elements mean.
A local cluster also takes a wholly different set of names as a new positional order.
