# Round time at 360M frames

Current figures are in `docs/performance.md`. This is how they moved, on 32 cores.

| State | Round without reply delays |
|---|---|
| SIMD kernel, first learner (at most 8 outputs) | 0.47 to 0.54 s |
| Final learner | about 0.69 s, with 6 to 14 histograms |
| Threshold search adapted to plateaus | 0.60 s |

## The miss with default delays

The target was 1 s at p50, and the result is 1.15 s. Fixed reply intervals account for about 1 s of
it. Shortening the 25 ms interval to 17.5 ms would save about 0.13 s by arithmetic, but steps would
cross their interval more often, and each crossing reveals something about a site's load. The
intervals were kept. Only the unit count moved from the 500 ms interval to the 100 ms one, since it
takes 23 ms.

## Mistakes in measuring

- Pacing skips selection in about one round in eight. Those rounds take 0.13 s and lowered the
  median, so the percentiles now omit them. That left 177 and 180 of 205 rounds.
- The 5,000-round run stopped picking after round 1,440, because its frames expired after 30 days.
  It was stopped at round 1,610. The benchmark now extends the lifetime; the run was not repeated.
- With `--round-trip-ms 100`, the 360M run failed while loading (a store had no quorum for 5 s), and
  a 36M run hit its 80 s timeout before the first round ended. The only figure is 2.8 to 3.9 s, for
  three sites on an overloaded 8-core machine.
- Timeouts were too short for the 512-feature run (first round 48 s at 16M frames, no timed round),
  the `baseline` runs, the fault checker at 1,004 nodes and ingestion over two connections. For the
  `baseline` comparison and at 1,004 nodes, the wait for idle workers was cut to 6 and 3 s.

## Open questions

- The first round takes 48 s at 36M frames with 2 workers a site, as long as at 360M frames, but took
  12 s with 22 workers a site. The cause is unknown.
- At 360M frames, the largest difference between a top unit's quantized and float32 score was 0.2 in
  one run and 1.04 in another. Recall against float32 scores was measured only on small pools.

## Quantization and model quality

Macro AP at 6,000 labels, mean of 6 seeds, from `experiments/scan/float_scoring.py`:

| Scenario | 8-bit | float32 | Difference and standard error |
|---|---|---|---|
| nonlinear | 0.668 | 0.680 | -0.011 ± 0.030 |
| glitches | 0.641 | 0.655 | -0.014 ± 0.046 |
| shuttle | 0.713 | 0.645 | +0.068 ± 0.030 |
| letter_rare | 0.443 | 0.437 | +0.006 ± 0.013 |
