"""Print the CPU seconds of each part for a million units, and those of a leaf step's noise.

Set OPENBLAS_NUM_THREADS=1. The values are random, since no time depends on them.
"""

import time
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from experiments.discovery.harness.sums import Aggregator
from experiments.discovery.parts import cells as cell_fit
from experiments.discovery.parts import kernel_features, leaves, regions
from experiments.discovery.parts.vectors import create_directions
from fedlabel.core.contribution import sum_contributions
from fedlabel.core.noise import ExactNoise
from fedlabel.learning.training.encoder_fitting import create_encoder_fit

ROW_COUNT = 4096
REPEAT_COUNT = 12
LEAF_COUNT = 512


def measure_seconds(function: Callable[[], object], repeat_count: int = REPEAT_COUNT) -> float:
    start_time = time.process_time()
    for _ in range(repeat_count):
        function()
    return (time.process_time() - start_time) / repeat_count


def print_times(width: int) -> None:
    rng = np.random.default_rng(0)
    points = rng.standard_normal((ROW_COUNT, width), np.float32) / width**0.5
    cells, axes = cell_fit.create_cells(width, 1e7), leaves.create_axes(width)
    residuals = cell_fit.compute_residuals(cells, points)
    shares = 1 - np.array(cell_fit.BAND_SHARES)
    cells = replace(cells, band_edges=np.quantile(residuals.novelties, shares))
    table = replace(
        regions.create_regions(cells, 7),
        directions=create_directions(LEAF_COUNT, width, 3),
        bands=leaves.AXIS_BANDS,
        min_scores=np.full(LEAF_COUNT, 4.0),
    )
    features = kernel_features.create_feature_map(create_encoder_fit(width).draft, cells, 64)
    step = leaves.compute_step_vectors(cells, axes, 5, 0.02, residuals)
    functions = {
        "residuals": lambda: cell_fit.compute_residuals(cells, points),
        "leaf step, vectors": lambda: leaves.compute_step_vectors(cells, axes, 5, 0.02, residuals),
        "leaf step, sum by index": lambda: Aggregator(rng).open_sum(
            "", lambda _: step, np.ones(ROW_COUNT)
        ),
        "leaf step, exact one-hot sum": lambda: sum_contributions(
            [step[0].to_outer_product()], np.full(ROW_COUNT, 2**50)
        ),
        "regions": lambda: regions.assign_regions(table, cells, residuals),
        "feature map": lambda: kernel_features.map_features(features, points),
    }
    for name, function in functions.items():
        print(f"{width} directions, {name}: {measure_seconds(function) * 1e6 / ROW_COUNT:.2f} s")
    seconds = measure_seconds(lambda: ExactNoise().draw_gaussian(axes.sums.size, 7), 1)
    print(f"{width} directions, noise of {axes.sums.size} values: {seconds:.2f} s")


if __name__ == "__main__":
    print_times(64)
    print_times(127)
