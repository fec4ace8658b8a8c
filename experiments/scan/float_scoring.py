"""Model quality when the pool scores float32 features instead of 8-bit codes.

    python -m experiments.scan.float_scoring DATA_DIRECTORY rare nonlinear shuttle letter

Both variants run the quality benchmark on the same scenarios and seeds. See journal/scan-kernel.md.
It uses the maxout scorer that strata replaced, and last ran at commit 3f85cf3.
"""

import contextlib
import itertools
import multiprocessing
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import click
import numpy as np
from benchmarks.quality.private import PrivateMethod
from benchmarks.quality.suite import write_benchmark_scenario

from benchmarks.quality.measurement import LABEL_COUNTS
from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.scorer import score_encoded
from fedlabel.storage.pool import cache, scan
from fedlabel.storage.pool.quantization import QuantizedFrames

REPORTED_LABEL_COUNTS = (1200, 6000)


@contextlib.contextmanager
def use_float_scores() -> Iterator[None]:
    def encode_frames(encoder, features):
        return QuantizedFrames(encode_features(encoder, features), np.empty(0))

    def score_rows(scorer, frames, start, stop):
        return score_encoded(scorer, frames.codes[start:stop])

    def score_runs(scorer, frames, run_offsets):
        return np.maximum.reduceat(score_encoded(scorer, frames.codes), run_offsets[:-1])

    with (
        mock.patch.object(cache, "quantize_frames", encode_frames),
        mock.patch.multiple(
            scan, compile_scorer=lambda scorer: scorer, score_rows=score_rows, score_runs=score_runs
        ),
    ):
        yield


def measure_run(data_directory: Path, scenario: str, seed: int, is_float: bool) -> list[float]:
    """Return macro AP at each of `REPORTED_LABEL_COUNTS`, and top-k recall against float scores."""
    variant = use_float_scores() if is_float else contextlib.nullcontext()
    with variant, tempfile.TemporaryDirectory() as directory:
        write_benchmark_scenario(scenario, seed, data_directory, Path(directory))
        measurement = PrivateMethod().measure_quality(Path(directory), seed)
    curve = dict(zip(LABEL_COUNTS, np.nanmean(measurement.curves["default"], axis=1), strict=True))
    return [*(curve[count] for count in REPORTED_LABEL_COUNTS), measurement.operations.mean_recall]


def print_comparison(name: str, pairs: np.ndarray) -> None:
    """Print int8 mean / float mean (paired difference +- its standard error) of each figure."""
    differences = pairs[:, 0] - pairs[:, 1]
    errors = differences.std(axis=0, ddof=1) / np.sqrt(len(pairs))
    columns = zip(*pairs.mean(axis=0), differences.mean(axis=0), errors, strict=True)
    print(name, *("| {:.3f} / {:.3f} ({:+.3f} +- {:.3f})".format(*column) for column in columns))


@click.command()
@click.argument("data_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("scenarios", nargs=-1, required=True)
@click.option("--seeds", "seed_count", default=8)
@click.option("--processes", "process_count", default=8)
def main(
    data_directory: Path, scenarios: tuple[str, ...], seed_count: int, process_count: int
) -> None:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    jobs = itertools.product([data_directory], scenarios, range(seed_count), (False, True))
    with multiprocessing.get_context("spawn").Pool(process_count) as pool:
        pairs = np.reshape(pool.starmap(measure_run, jobs, 1), (len(scenarios), seed_count, 2, -1))
    for name, scenario_pairs in zip(scenarios, pairs, strict=True):
        print_comparison(name, scenario_pairs)
    print_comparison("all", np.concatenate(pairs))


if __name__ == "__main__":
    main()
