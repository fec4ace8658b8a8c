# Skipping blocks that cannot reach the threshold

## Problem

With 32 cores the scan is near the memory bandwidth limit (`scan-kernel.md`), and a round needs only
about 42 of 360M frames. Only reading less can make it much faster.

## Experiment

`experiments/scan/block_bounds.py` summarizes each block by the centre and radius of its encoded
frames, and bounds the scorer over that ball with interval arithmetic. It uses the last 16 scorers
of a simulated day with the default strategy, on 40,000 clips of 16 frames on average. The threshold
is the true top 0.2%, which a real round would have to guess. Cost is the rows scored, centres
included, relative to a full scan.

| Block | Best round | Mean | Worst round |
|---|---|---|---|
| 64 stored rows, ungrouped frames | 1.02 | 1.02 | 1.02 |
| 64 stored rows, clips | 1.01 | 1.02 | 1.02 |
| One of 1,000 k-means clusters | 1.00 | 1.00 | 1.00 |
| One clip | 0.92 | 1.05 | 1.06 |

Storage blocks were expected to fail, since rows are in hash order. The wrong guess was that one
ball for each clip would skip most frames, because a clip's frames are nearly equal. Two effects
probably explain it. In 64 dimensions a ball's bound is about 8 times the typical deviation along a
weight vector. And whitening amplifies the directions that hold only sensor noise, which are the
ones in which a clip's frames differ.

A pool of 360M frames has a higher threshold, but only up to the scorers' cap, beyond which the
jitter alone ranks units. That size was not tested.

## The accounting forbids most of it

The first histogram of a round counts every unit. A unit in a skipped block would have to be counted
at its block's bound, and that bound depends on the other units of the block. One unit could then
move many others between bins, so the per-unit charge would no longer cover its influence. Only the
ball of a single clip is free of this.

## Decision

Not adopted. One exact shortcut is in the product: a scorer whose weights use only the two float32
columns does not read the 8-bit codes, which are 64 of a frame's 76 bytes.

Not built: when a scorer's plateau holds far more units than a round needs, only units with a high
jitter can win, and the jitter is known without reading any frame. It would gain nothing visible by
default, because the reply delay already hides the scan's duration.
