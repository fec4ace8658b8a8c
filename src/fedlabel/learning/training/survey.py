"""Learns an encoder from private sums over the unlabeled pool.

A survey is a sequence of queries within one round. It reads only the units that arrived after the
previous survey, so each unit pays for one survey in its life.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.encoder import Encoder, create_initial_encoder
from fedlabel.learning.training import scaling
from fedlabel.learning.training.interface import (
    CountQuery,
    LearnerSettings,
    PoolQuery,
    RoundContext,
)
from fedlabel.learning.training.survey_steps import (
    STEP_SHARES,
    apply_step_sum,
    compute_step_vectors,
)

GROWTH_FACTOR = 2
"""A survey is repeated once this many times its number of units have arrived."""
REFRESH_ROUNDS = 1000
"""After this many rounds, half as many new units as before suffice, so that drift is followed."""
SURVEY_SHARE = 0.9
COUNT_SHARE = 0.002
"""A unit can pay for 50 counts before the survey that includes it."""
MAX_COUNT_INTERVAL = 96
MAX_RANGE_QUERIES = 9
_RANGE_SIGNAL = 100
"""A range histogram needs no larger total than this, in noise standard deviations."""
_MAX_SAMPLE_VALUES = 64 * 200_000
_MAX_RANGE_VALUES = 64 * 50_000


class Survey(msgspec.Struct, frozen=True):
    """The state of the running or last survey."""

    draft: Encoder
    ranges: np.ndarray
    is_running: bool = False
    is_range_final: bool = False
    step_index: int = 0
    """It counts the range queries, then restarts as an index into `STEP_SHARES`."""
    rho: float = 0.0
    """The survey's budget, less the cost of its range queries."""
    unit_count: float = 0.0
    """A noisy count of the units that the survey reads."""
    first_round_index: int = 0
    """Units that arrived in this round or later have not paid for a completed survey."""
    count_round_index: int = 0
    """The round of the next count of those units."""


def create_survey(feature_count: int) -> Survey:
    return Survey(create_initial_encoder(feature_count), np.tile([-2.0, 2.0], (feature_count, 1)))


def _get_sample_limit(settings: LearnerSettings) -> int:
    return min(200_000, max(50_000, _MAX_SAMPLE_VALUES // settings.feature_count))


def _get_range_edges(survey: Survey) -> np.ndarray:
    if survey.step_index == 0:
        return scaling.create_logarithmic_edges(len(survey.ranges))
    return scaling.create_linear_edges(survey.ranges)


def compute_survey_vectors(survey: Survey, rho: float, features: np.ndarray) -> list[OuterProduct]:
    """Return the vectors of the running survey's next query. Each costs at most `rho`."""
    if survey.is_range_final:
        blocks = compute_step_vectors(STEP_SHARES[survey.step_index][0], survey.draft, features)
    else:
        blocks = scaling.compute_histogram_vectors(_get_range_edges(survey), features)
    return [OuterProduct(left * math.sqrt(2 * rho), right) for left, right in blocks]


def plan_survey_query(
    survey: Survey, settings: LearnerSettings, context: RoundContext
) -> CountQuery | PoolQuery | None:
    if not survey.is_running:
        if context.round_index < survey.count_round_index:
            return None
        rho = COUNT_SHARE * settings.statistics_rho
        return CountQuery("new_units", rho, survey.first_round_index)
    blocks = compute_survey_vectors(survey, 0, np.zeros((0, settings.feature_count), np.float32))
    length = sum(left.shape[1] * right.shape[1] for left, right in blocks)
    sample_size = min(survey.unit_count, _get_sample_limit(settings))
    if survey.is_range_final:
        step, share = STEP_SHARES[survey.step_index]
        name, rho = step.value, share * survey.rho
    else:
        sample_size = min(sample_size, _MAX_RANGE_VALUES / settings.feature_count)
        sufficient_rho = settings.feature_count * (_RANGE_SIGNAL / sample_size) ** 2 / 2
        name, rho = "ranges", min(0.1 * survey.rho, sufficient_rho)
    return PoolQuery(name, length, rho, sample_size / survey.unit_count, survey.first_round_index)


def apply_unit_count(
    survey: Survey, settings: LearnerSettings, context: RoundContext, rho: float, total: float
) -> Survey:
    """Start a survey if enough units have arrived, or else schedule the next count."""
    age = context.round_index - survey.first_round_index
    unit_count = total / math.sqrt(2 * rho)
    sample_limit = _get_sample_limit(settings)
    if age >= REFRESH_ROUNDS:
        required_count = min(survey.unit_count, sample_limit) / 2
    elif survey.unit_count < sample_limit / 2:
        required_count = GROWTH_FACTOR * survey.unit_count
    else:
        required_count = math.inf
    if total > scaling.SIGNIFICANCE * settings.noise_std and unit_count >= required_count:
        return replace(
            create_survey(settings.feature_count),
            is_running=True,
            rho=SURVEY_SHARE * settings.statistics_rho,
            unit_count=unit_count,
            first_round_index=survey.first_round_index,
        )
    interval = min(1 + age // 4, MAX_COUNT_INTERVAL) if survey.unit_count else 1
    return replace(survey, count_round_index=context.round_index + interval)


def _apply_range_sum(survey: Survey, rho: float, total: np.ndarray) -> Survey:
    counts = total.reshape(len(survey.ranges), -1)
    min_mass_share = scaling.MIN_MASS_SHARE
    if survey.step_index == 0:
        # Any significant bin is a better guess than the initial range.
        counts, min_mass_share = scaling.pool_sparse_counts(counts), 0.0
    ranges, is_resolved = scaling.narrow_ranges(
        survey.ranges, _get_range_edges(survey), counts, min_mass_share
    )
    survey = replace(survey, ranges=ranges, step_index=survey.step_index + 1, rho=survey.rho - rho)
    if survey.step_index == MAX_RANGE_QUERIES or (survey.step_index > 1 and is_resolved.all()):
        draft = replace(survey.draft, embedding=scaling.create_embedding(ranges, is_resolved))
        return replace(survey, draft=draft, is_range_final=True, step_index=0)
    return survey


def apply_survey_sum(
    survey: Survey, context: RoundContext, rho: float, total: np.ndarray
) -> Survey:
    """`total` is in noise standard deviations. When the survey stops, its draft is final."""
    if not survey.is_range_final:
        return _apply_range_sum(survey, rho, total)
    draft = apply_step_sum(STEP_SHARES[survey.step_index][0], survey.draft, total)
    survey = replace(survey, draft=draft, step_index=survey.step_index + 1)
    if survey.step_index < len(STEP_SHARES):
        return survey
    next_index = context.round_index + 1
    return replace(
        survey, is_running=False, first_round_index=next_index, count_round_index=next_index
    )
