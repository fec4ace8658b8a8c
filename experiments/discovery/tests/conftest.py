import numpy as np
import pytest

from experiments.discovery.harness.sums import NOISE_STD, Aggregator
from fedlabel.learning.index import cells as cell_fit
from fedlabel.learning.model.embedding import Embedding

WIDTH = 16
DEFECT_COUNT = 300


@pytest.fixture
def open_sum():
    """Return a function that gives the noisy sum of blocks, in noise standard deviations."""
    aggregator = Aggregator(np.random.default_rng(1))

    def open_blocks(compute_vectors, unit_count, rho):
        total, _ = aggregator.open_sum("test", compute_vectors, np.full(unit_count, rho))
        return total / NOISE_STD

    return open_blocks


@pytest.fixture(scope="session")
def points():
    """Four anisotropic clusters with heavy tails. The first rows are shifted along column 0."""
    rng = np.random.default_rng(0)
    rows = rng.standard_normal((60_000, WIDTH)) * rng.lognormal(0, 0.25, (60_000, 1))
    rows[:DEFECT_COUNT] = 0.8 * rng.standard_normal((DEFECT_COUNT, WIDTH)) + 7 * np.eye(WIDTH)[0]
    rows *= np.geomspace(0.5, 1.5, WIDTH)
    rows[:, -2:] += 8 * rng.choice([-1, 1], (len(rows), 2))
    return np.float32(rows / 12)


@pytest.fixture
def is_defect(points):
    return np.arange(len(points)) < DEFECT_COUNT


@pytest.fixture
def cells(points, open_sum):
    ones = np.ones(WIDTH, np.float32)
    embedding = Embedding(0 * ones, 100 * ones, 100 * np.diag(ones), 0 * ones)
    fitted = cell_fit.create_cells(embedding, 20_000)
    for step, share in cell_fit.STEPS:

        def compute_vectors(rows, fitted=fitted, step=step, rho=0.05 * share):
            return [cell_fit.compute_vectors(fitted, step, (2 * rho) ** 0.5, points[rows])]

        total = open_sum(compute_vectors, len(points), 0.05 * share)
        fitted = cell_fit.apply_sum(fitted, step, total)
    return fitted
