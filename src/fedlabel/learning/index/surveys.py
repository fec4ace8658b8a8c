"""Measures the regions that are next in line for a test: their unexplained units, and their mean.

The count gives a test's pick rate. The mean later stands in for the labels of a named region, so
that no label has to carry a whole direction through the noise.
"""

import math

import msgspec
import numpy as np

from fedlabel.core.contribution import IndexedRows
from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import normalize_rows
from fedlabel.learning.selection.public_model import MIN_DEFECT_LOGIT

SAMPLE_COUNT = 200
"""The units that a survey reads in each region."""
TAIL_SHARE = 0.4
"""Of those units' tail budget."""
MIN_UNIT_COUNT = 15
"""About two deviations of the count's noise."""
_COUNT_SHARE = 0.22
_MAX_REGION_COUNT = 240
_MAX_VALUE_COUNT = 60_000
_CLAIMED_PROJECTION = 5.0
_COVERAGE_STDS = 4


class Surveys(msgspec.Struct, frozen=True):
    """One row or element for each surveyed region."""

    regions: np.ndarray
    shares: np.ndarray
    """Of the pool, for the units that no confirmed component explained."""
    means: np.ndarray
    """Of those units' embeddings, each with a norm of 1."""
    signals: np.ndarray
    """The inverse of the noise's standard deviation in `means`."""


def compute_capacity(column_count: int) -> int:
    """Return how many surveys the state holds, for an embedding of `column_count` outputs."""
    return min(_MAX_REGION_COUNT, _MAX_VALUE_COUNT // (column_count + 1))


def compute_sample_rates(shares: np.ndarray, pool_count: float, count: float) -> np.ndarray:
    return np.asarray(count / np.maximum(shares * pool_count, count))


def mark_explained_rows(components: Components, embedded: np.ndarray) -> np.ndarray:
    """A young component's logits are low, but the units along it are mostly of its class."""
    logits = components.compute_logits(embedded)
    is_claimed = components.standardize_logits(logits) > _CLAIMED_PROJECTION
    return np.asarray(
        (((logits >= MIN_DEFECT_LOGIT) | is_claimed) & components.is_confirmed).any(1)
    )


def _compute_amplitudes(rho: float) -> tuple[float, float]:
    return math.sqrt(2 * rho * (1 - _COUNT_SHARE)), math.sqrt(2 * rho * _COUNT_SHARE)


def compute_vectors(
    rho: float, positions: np.ndarray, region_count: int, embedded: np.ndarray
) -> IndexedRows:
    """A unit whose position among the regions is -1 adds nothing, and so pays nothing."""
    amplitude, count_amplitude = _compute_amplitudes(rho)
    rows = np.pad(
        amplitude * normalize_rows(embedded), ((0, 0), (0, 1)), constant_values=count_amplitude
    )
    return IndexedRows(np.maximum(positions, 0), rows * (positions >= 0)[:, None], region_count)


def has_coverage(total: np.ndarray, region_count: int, noise_std: float) -> bool:
    """Return whether noise alone cannot explain the counts of all regions together."""
    count_total = total.reshape(region_count, -1)[:, -1].sum()
    return bool(count_total > _COVERAGE_STDS * noise_std * math.sqrt(region_count))


def read_surveys(
    regions: np.ndarray, sampled_counts: np.ndarray, rho: float, noise_std: float, total: np.ndarray
) -> tuple[Surveys, np.ndarray]:
    """Also return which regions have enough units. `sampled_counts` is the pool times each rate."""
    amplitude, count_amplitude = _compute_amplitudes(rho)
    rows = total.reshape(len(regions), -1)
    counts = rows[:, -1] / count_amplitude
    masses = amplitude * np.maximum(counts, MIN_UNIT_COUNT)
    means = (rows[:, :-1] / masses[:, None]).astype(np.float32)
    surveys = Surveys(regions, counts / sampled_counts, means, masses / noise_std)
    return surveys, counts > MIN_UNIT_COUNT
