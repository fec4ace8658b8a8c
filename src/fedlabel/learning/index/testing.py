"""The state of the region tests, from a region's survey until it is named or closed."""

from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.learning.index import evidence, surveys
from fedlabel.learning.index.regions import RegionTable
from fedlabel.learning.index.surveys import Surveys
from fedlabel.learning.interface import RoundContext
from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import normalize_rows
from fedlabel.learning.model.region_map import MAX_REGION_COUNT
from fedlabel.learning.sections import join_rows, select_rows

_CLASS_LIMIT_SHARE = 0.6
"""Tests may expect this share of the limit of one class."""
_PRIOR_NAMED_COUNT = 2.0
_INITIAL_PICK_SHARE = 0.6


class Tests(msgspec.Struct, frozen=True):
    """One row or element for each surveyed region."""

    surveys: Surveys
    log_likelihoods: np.ndarray
    planned_counts: np.ndarray
    """The expected picks of the next draw, or of the last one until the next sum."""
    drawn_counts: np.ndarray
    """Those of earlier draws, whose labels no sum has counted."""

    @property
    def is_active(self) -> np.ndarray:
        return np.asarray(self.planned_counts + self.drawn_counts > 0)


class RegionTests(msgspec.Struct, frozen=True):
    rows: Tests
    is_closed: np.ndarray
    """For each region. It is named, explained, too small, or has failed its tests."""
    assigned_estimate: float = 0.0
    pool_count: float = 0.0
    """Both are those when `rows.planned_counts` were set."""
    named_count: int = 0
    tested_odds: float = 0.0
    """The sum of the prior odds of all tested regions."""
    region_count: int = 0
    surveyed_count: float = 0.0
    """The regions of the table and the units of the pool at the last survey."""
    failed_admission_index: int = -1
    """The newest cohort when a survey last found no units. The next one waits for another."""


class NamedRegion(NamedTuple):
    class_index: int
    mean: np.ndarray
    signal: float
    purity: float


def _create_rows(added: Surveys, class_count: int) -> Tests:
    zeros = np.zeros(len(added.regions))
    return Tests(added, evidence.create_log_likelihoods(len(zeros), class_count), zeros, zeros)


def create_tests(column_count: int, class_count: int) -> RegionTests:
    empty, means = np.zeros(0), np.zeros((0, column_count), np.float32)
    rows = _create_rows(Surveys(np.zeros(0, np.int64), empty, means, empty), class_count)
    return RegionTests(rows, np.zeros(MAX_REGION_COUNT, np.bool_))


def _close_regions(tests: RegionTests, regions: np.ndarray) -> RegionTests:
    is_closed = tests.is_closed.copy()
    is_closed[regions] = True
    return replace(tests, is_closed=is_closed)


def _estimate_prior_scale(tests: RegionTests) -> float:
    """Compare the named regions with the expected ones, so that tests end where they fail."""
    return min(
        (tests.named_count + _PRIOR_NAMED_COUNT) / (tests.tested_odds + _PRIOR_NAMED_COUNT), 1
    )


def _compute_posteriors(tests: RegionTests, table: RegionTable) -> np.ndarray:
    regions = tests.rows.surveys.regions
    odds = _estimate_prior_scale(tests) * table.prior_odds[regions] * ~tests.is_closed[regions]
    return evidence.compute_posteriors(odds, tests.rows.log_likelihoods)


def _rank_regions(tests: RegionTests, table: RegionTable) -> np.ndarray:
    """Return the regions that are worth a test, the best first."""
    priorities = _estimate_prior_scale(tests) * table.prior_odds
    priorities *= ~tests.is_closed[: len(priorities)]
    priorities[tests.rows.surveys.regions] = evidence.compute_priorities(
        _compute_posteriors(tests, table)
    )
    return np.argsort(-priorities, kind="stable")[: np.sum(priorities > evidence.MIN_PROBABILITY)]


def list_survey_regions(tests: RegionTests, table: RegionTable) -> np.ndarray:
    """Return the best regions without a survey, once one of them is due for a test soon.

    New leaves always get one, so that workers assign their frames before a draw has to wait.
    """
    capacity = surveys.compute_capacity(tests.rows.surveys.means.shape[1])
    best = _rank_regions(tests, table)[:capacity]
    is_missing = ~np.isin(best, tests.rows.surveys.regions)
    if tests.region_count < len(table.shares):
        return np.union1d(best[is_missing], len(table.shares) - 1)
    return np.sort(best[is_missing & is_missing[: capacity // 2].any()])


def add_surveys(
    tests: RegionTests, table: RegionTable, added: Surveys, has_units: np.ndarray
) -> RegionTests:
    """Drop the rows that are no longer among the best. A tested one is closed."""
    rows, capacity = tests.rows, surveys.compute_capacity(added.means.shape[1])
    is_kept = rows.is_active | np.isin(rows.surveys.regions, _rank_regions(tests, table)[:capacity])
    failed_regions = rows.surveys.regions[~is_kept & rows.log_likelihoods.any(axis=(1, 2))]
    tests = _close_regions(tests, np.append(failed_regions, added.regions[~has_units]))
    new_rows = _create_rows(select_rows(added, has_units), rows.log_likelihoods.shape[1] + 1)
    rows = join_rows(select_rows(rows, is_kept), new_rows)
    return replace(tests, rows=rows, region_count=len(table.shares))


def _record_draw(tests: RegionTests, context: RoundContext) -> RegionTests:
    """Only a committed draw raises `assigned_estimate`."""
    rows, is_drawn = tests.rows, context.assigned_estimate > tests.assigned_estimate
    drawn_counts = rows.drawn_counts + is_drawn * rows.planned_counts
    rows = replace(rows, planned_counts=0 * drawn_counts, drawn_counts=drawn_counts)
    return replace(tests, rows=rows, assigned_estimate=context.assigned_estimate)


def _close_explained_regions(tests: RegionTests, components: Components) -> RegionTests:
    is_explained = surveys.mark_explained_rows(components, tests.rows.surveys.means)
    return _close_regions(tests, tests.rows.surveys.regions[is_explained])


def compute_pick_share(tests: RegionTests, components: Components) -> float:
    """The picks go to the strategy in proportion to the components that it has found by itself."""
    found_count = max(tests.named_count, int(components.is_confirmed.sum()))
    return (tests.named_count + _INITIAL_PICK_SHARE) / (found_count + 1)


def plan_tests(
    tests: RegionTests,
    table: RegionTable,
    components: Components,
    context: RoundContext,
    max_count: float,
    pool_count: float,
) -> tuple[RegionTests, float]:
    """Set the picks of the next draw. Also return what they take from the class limit."""
    tests = _close_explained_regions(_record_draw(tests, context), components)
    rows, limits = tests.rows, context.pick_limits
    posteriors = _compute_posteriors(tests, table)
    is_named = evidence.estimate_named_purities(posteriors).any(axis=1)
    posteriors *= (~is_named & (rows.drawn_counts == 0))[:, None, None]
    class_limit = _CLASS_LIMIT_SHARE * limits.compute_exclusive_limit(limits.max_count)
    directions = normalize_rows(rows.surveys.means.astype(np.float64))
    counts = evidence.plan_picks(posteriors, directions, max_count, class_limit)
    tests = replace(tests, rows=replace(rows, planned_counts=counts), pool_count=pool_count)
    return tests, float(np.max(counts @ (posteriors @ evidence.PURITIES)))


def apply_label_counts(
    tests: RegionTests,
    table: RegionTable,
    context: RoundContext,
    label_counts: np.ndarray,
    count_std: float,
) -> RegionTests:
    """`label_counts` has a row for each surveyed region. Picks planned in this round stay."""
    if context.assigned_estimate > tests.assigned_estimate:
        tests = _record_draw(tests, context)
    rows, is_drawn = tests.rows, tests.rows.drawn_counts > 0
    is_new = is_drawn & ~rows.log_likelihoods.any(axis=(1, 2))
    log_likelihoods = rows.log_likelihoods.copy()
    log_likelihoods[is_drawn] += evidence.compute_log_likelihoods(
        rows.drawn_counts[is_drawn], label_counts[is_drawn], count_std
    )
    return replace(
        tests,
        rows=replace(rows, log_likelihoods=log_likelihoods, drawn_counts=0 * rows.drawn_counts),
        tested_odds=tests.tested_odds + table.prior_odds[rows.surveys.regions[is_new]].sum(),
    )


def name_regions(
    tests: RegionTests, table: RegionTable, components: Components
) -> tuple[RegionTests, list[NamedRegion]]:
    """Close and return at most one region of each class. It may explain that class's others."""
    tests = _close_explained_regions(tests, components)
    found = tests.rows.surveys
    purities = evidence.estimate_named_purities(_compute_posteriors(tests, table))
    signals = purities * found.signals[:, None]
    columns = np.flatnonzero(signals.any(axis=0))
    rows = [int(signals[:, column].argmax()) for column in columns]
    named = [
        NamedRegion(1 + int(column), found.means[row], found.signals[row], purities[row, column])
        for row, column in zip(rows, columns, strict=True)
    ]
    tests = _close_regions(tests, found.regions[rows])
    return replace(tests, named_count=tests.named_count + len(named)), named
