# The scan kernel

## Problem

At the `baseline` tag, workers dequantized int8 features and called the NumPy reference scorer. In
`benchmark round` at 36M frames, on a loaded 8-core machine, that gave 0.8M frames per core-second,
and the scan was most of the round.

## Limits

A cached frame is 76 bytes: 64 codes, a scale and two float32 columns. The 32-core machine read 95
GB/s in one measurement, so 360M frames need at least 0.29 s. The default scorer has 8 to 32 outputs,
which is 512 to 2,048 multiply-adds for each frame.

The first wrong guess was the hardware. Development was on Zen 5 with AVX-512 VNNI, and the plan
allowed the learner 96 outputs. The 32-core machine turned out to be Zen 3 with AVX2 only. That cut
the allowance to about 40, and moved the codebook distances from the scorer into the encoder, which
runs once for each frame instead of in every round.

## Multiplication without VNNI

| Option | Multiply-adds for each cycle of Zen 3, by instruction count | Verdict |
|---|---|---|
| Convert to float32, then FMA | 16 | Too slow at 32 outputs. Not built. |
| `vpmaddubsw`, `vpmaddwd`, `vpaddd` | 32 | The usual emulation of VNNI. Not built. |
| `vpmaddubsw`, `vpaddw`, widening once at the end | 64 | Chosen. |

The last one accumulates in 16 bits. Wrapping sums are exact if the final value fits, and the
Cauchy-Schwarz inequality guarantees that when both vectors have a norm of at most 181. So vectors
are scaled by their norm as well as by their largest element. A Gaussian frame's codes then have an
RMS of about 30 instead of 48, and an output's error is about 1.4% of its standard deviation. VNNI,
AVX2 and the portable path give identical keys, which a test checks by compiling for each. The
portable path was run only as generic x86-64, not on Arm hardware.

## Each change

Nanoseconds for each frame or unit, on one core of the shared Zen 5 machine, best of 9. Its load
varied, so differences below 30% mean little.

| Change | Case | Before | After |
|---|---|---|---|
| No reference counting in the block loop, no unrolling of the product loop, `vpmaddwd` to widen (made together) | AVX2, 8 outputs | 12.9 | 6.0 |
| | AVX2, 32 outputs | 26.0 | 17.0 |
| | AVX2, 64 outputs | 46.5 | 32.7 |
| | VNNI, 32 outputs | 9.8 to 10.1 | 8.5 to 15.3 |
| Histogram: a table on the top 16 bits of the rank, instead of bisection | 250 close edges | 53 | 60 |
| Histogram: a table that spans only the edges' range | 250 close edges | 60 | 2.7 |

The assembly showed the first problem. Numba called `NRT_incref` and `NRT_decref` about 20 times for
each 16 frames, and LLVM unrolled the product loop and then spilled its accumulators. The first
histogram table gained nothing, because close edges share a prefix and fell back to bisection.

Software prefetch, in M frames/s on Zen 3 with 32 outputs, one run each:

| Variant | 1 core | Each of 4 cores |
|---|---|---|
| None | 16 | 26 |
| One block ahead | 49 | 46 |
| Two blocks ahead (kept) | 46 | 40 |
| Nine blocks ahead, into L2 | 44 | 33 |
| Two blocks ahead, non-temporal | 46 | 42 |

Prefetching appears to matter, since the kernel reads a block with a stride. The variants cannot be
told apart: the measured memory limit itself moved between 43M and 186M frames/s in these runs, and
was lowest in the run without prefetch. The benchmark now takes the best of three trials.

## From 13 times scikit-learn towards 20

Twenty times `decision_function` is 195M frames/s, or 16.4 cycles a frame at 3.2 GHz. The whole scan
took 25. I guessed that memory was the limit, and that was wrong: every design below runs equally fast
from the L3 cache and from DRAM, and one core can read 25 GB/s with two streams.

`experiments/scan/tile_shapes.py` times the inner loop alone. Zen 3 does 65 multiply-adds a cycle
without the additions, but only 53 with them, even with no loads. None of about 40 combinations of tile shape,
instruction order and kind of broadcast exceeded that (45 to 52). So 7 outputs cost at least 8.6 cycles,
and the rest has to come from the work around the products.

M frames/s on one Zen 3 core for scores and clip maxima, from DRAM, best of 7 to 20. "Margin" is the
product's 8-class model, whose normal class has no weights. Repeats of one design differ by about 3%.

| Design | Margin | 8 dense outputs | 32 outputs |
|---|---|---|---|
| Before: 16 frames by 4 outputs, then one pass for scaling and heads | 143 | 144 | 53 |
| A: 32 frames by 2 outputs; outputs and the novelty column with zero weights are skipped | 176 | 161 | 48 |
| A, with the float terms added in registers instead of in an earlier pass | 184 | 166 | 50 |
| B: heads and margin folded in after each output, 16 by 4 | 163 | 149 | 42 |
| B, 8 by 8 | 132 | 123 | 32 |
| B, 32 by 2 (`experiments/scan/fused_heads.py`) | 171 | 154 | 44 |
| B, 16 by 4, with the quad count as a constant | 185 | 165 | 44 |
| C: A, with only the head maximum folded in, a constant quad count and a simpler loop over clips | 183, 189 | 171, 177 | 50, 51 |
| C, with scaling in a pass of its own | 182 | 168 | 48 |
| The same, storing the 16-bit sums | 184 | 170 | 49 |
| The same, with the frames' factors in registers, and unrolled twice | 191 | 179 | 53 |
| C, multiplying the two scales first, which shortens the dependency chain (kept) | 191 | 173 | 51 |

Full fusion was the second wrong guess. Its totals spill, and narrow vectors pay the scalar
instructions more often. Unrolling 2, 4 or 16 times, the prefetch distance and hint, and the chunk size
gained nothing. Without the margin's comparisons the kept design reaches only 208, so little is left
outside the products. Scorers with 32 outputs gained nothing. The constant applies to 61 to 64
features; other counts lose about 10%.

Hashing the encoder once for each scan instead of for each segment, and allocating inside the kernel,
removed about 3% in a profile. At 32 cores none of this shows, because memory is the limit there.

The whole scan went from 129M to 182M frames/s. That is 17 times `decision_function`, which ran at 10.9
in that run and at 9.7 in the one before, so the target is missed. Even the memory limit is 23 times.

Not built: 4-bit or 6-bit codes, which cost ranking precision and no fewer multiplications; Winograd's
inner product, whose sums do not fit in a byte; and compiling for each scorer's shape, which would
stall a round for seconds whenever a component is added.

## What is kept between steps

Only a 4-byte rank for each unit, and a maximum for each 64 units. The tie-breaking half of a key is
hashed when a query reaches it, and a picked unit's best frame is found by scoring that unit again.
The histogram is not fused into the scan: it is a pass over 4 bytes for each unit, and later
histograms need the ranks anyway.

## Quantization and ranking

With the first margin strategy, top-k recall against float32 scores was 0.85 on generated data and
0.70 on the shuttle table, although it was 1.00 against quantized scores. The 40 smallest margins
differ by less than the quantization error. Exact rescoring of the tail does not scale, because the
number of units inside the error band grows with the pool. Two changes were made instead:

- Scorers have a cap, `max_score`. Margins below 0.5 are all equal, and the per-unit jitter decides.
- The norm and novelty columns stay float32, since some rounds rank by novelty alone. That takes 4
  more bytes than a 17th group of codes, and avoids a second 16-bit accumulation.

## Tried and not adopted

- Exponential instead of uniform jitter, to give the threshold search an unbounded tail. On 1M
  units over 48 rounds, histograms fell from 6.1 to 5.3 a round, but the standard deviation of the
  number of picks rose from 15 to 20, and empty rounds from 1 to 3.
- Other chunk sizes for encoding: 1.31, 0.96, 0.93 and 1.16 µs a frame at 256, 512, 1,024 and 2,048
  rows. The profile is flat, with no function above 20%. Encoding was compiled later for another
  reason: `first-round.md`.
- Bounds that skip blocks: `block-skipping.md`.
