"""Learns an encoder from private sums over the unlabeled pool.

A survey is a sequence of queries within one round. It reads only the units that arrived after the
previous survey, so each unit pays for one survey in its life.
"""

import math
from enum import IntEnum

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.model.encoder import Encoder, whiten_features
from fedlabel.privacy.contribution import OuterProduct
from fedlabel.training import scaling, whitening
from fedlabel.training.interface import (
    CountQuery,
    LearnerSettings,
    LearnerState,
    PoolQuery,
    RoundContext,
)
from fedlabel.training.state import read_section, write_sections

MAX_SAMPLE_VALUES = 64 * 200_000
MAX_SAMPLE_SIZE = 200_000
MIN_SAMPLE_LIMIT = 50_000
GROWTH_FACTOR = 3
"""A survey is repeated once this many times its number of units have arrived."""
REFRESH_ROUNDS = 1000
"""After this many rounds, a survey is repeated with as many units as before, to follow drift."""
MAX_COUNT_INTERVAL = 48
COUNT_SHARE = 0.002
SURVEY_SHARE = 0.88
"""The rest of the statistics budget pays for 60 counts."""
MAX_RANGE_QUERIES = 9
COVARIANCE_QUERIES = 3


class Stage(IntEnum):
    IDLE = 0
    RANGE = 1
    VARIANCE = 2
    COVARIANCE = 3


class DraftEncoder(Encoder, frozen=True):
    """The encoder that the running survey refines."""


class Survey(msgspec.Struct, frozen=True):
    ranges: np.ndarray
    stage: int = Stage.IDLE
    iteration: int = 0
    """The number of completed queries of `stage`."""
    remaining_rho: float = 0.0
    unit_count: float = 0.0
    """The noisy number of units in the running or last survey."""
    first_round_index: int = 0
    """Units that arrived in this round or later have not paid for a completed survey."""
    count_round_index: int = 0
    """The round of the next count."""


def create_encoder(ranges: np.ndarray) -> DraftEncoder:
    """Return an encoder whose compression is nearly linear within `ranges`."""
    size = len(ranges)
    return DraftEncoder(
        centers=ranges.mean(axis=1).astype(np.float32),
        scales=np.ptp(ranges, axis=1).astype(np.float32),
        projection=np.eye(size, dtype=np.float32) * np.float32(4),
        offsets=np.zeros(size, np.float32),
        radius=math.sqrt(max(size, 16)),
    )


def create_survey(feature_count: int) -> Survey:
    return Survey(ranges=np.tile([-2.0, 2.0], (feature_count, 1)))


def _get_edges(survey: Survey) -> np.ndarray:
    if survey.iteration == 0:
        return scaling.create_logarithmic_edges(len(survey.ranges))
    return scaling.create_linear_edges(survey.ranges)


class Surveyor:
    """Plans, computes and applies the queries of surveys."""

    def __init__(self, settings: LearnerSettings) -> None:
        self._settings = settings
        self._sample_limit = min(
            MAX_SAMPLE_SIZE, max(MIN_SAMPLE_LIMIT, MAX_SAMPLE_VALUES // settings.feature_count)
        )

    def plan_query(
        self, state: LearnerState, context: RoundContext
    ) -> CountQuery | PoolQuery | None:
        survey = read_section(state, Survey)
        if survey.stage == Stage.IDLE:
            if context.round_index < survey.count_round_index:
                return None
            rho = COUNT_SHARE * self._settings.statistics_rho
            return CountQuery("new units", rho, survey.first_round_index)
        size = self._settings.feature_count
        sample_size = min(survey.unit_count, self._sample_limit)
        if survey.stage == Stage.RANGE:
            length = _get_edges(survey)[:, 1:].size
            sample_size = min(sample_size, 2 * MAX_SAMPLE_VALUES / length)
            rho = min(0.2 * survey.remaining_rho, size * (150 / sample_size) ** 2 / 2)
        elif survey.stage == Stage.VARIANCE:
            length, rho = 2 * size + 1, 0.1 * survey.remaining_rho
        else:
            length = (size + 1) ** 2
            rho = survey.remaining_rho / (COVARIANCE_QUERIES - survey.iteration) ** 1.5
        name = Stage(survey.stage).name.lower()
        sample_rate = sample_size / survey.unit_count
        return PoolQuery(name, length, rho, sample_rate, survey.first_round_index)

    def compute_vectors(
        self, state: LearnerState, query: PoolQuery, features: np.ndarray
    ) -> list[OuterProduct]:
        survey = read_section(state, Survey)
        norms = np.full((len(features), 1), math.sqrt(2 * query.rho))
        if survey.stage == Stage.RANGE:
            edges = _get_edges(survey)
            indicators = np.eye(edges.shape[1] - 1, dtype=np.float32)
            weights = norms / math.sqrt(len(edges))
            bins = scaling.find_bins(edges, features)
            return [OuterProduct(weights, indicators[column]) for column in bins.T]
        whitened = whiten_features(read_section(state, DraftEncoder), features)
        if survey.stage == Stage.VARIANCE:
            return [OuterProduct(norms, whitening.compute_diagonal_rows(whitened))]
        rows = whitening.append_weight_column(whitened)
        return [OuterProduct(norms * rows, rows)]

    def apply_count(
        self, state: LearnerState, context: RoundContext, query: CountQuery, total: np.ndarray
    ) -> LearnerState:
        """Start a survey if enough units have arrived, or else schedule the next count."""
        survey = read_section(state, Survey)
        age = context.round_index - survey.first_round_index
        unit_count = float(total[0]) / math.sqrt(2 * query.rho)
        if age >= REFRESH_ROUNDS:
            required_count = min(survey.unit_count, self._sample_limit)
        elif survey.unit_count < self._sample_limit / 2:
            required_count = GROWTH_FACTOR * survey.unit_count
        else:
            required_count = math.inf
        if total[0] > 4 * self._settings.noise_std and unit_count >= required_count:
            started = replace(
                create_survey(self._settings.feature_count),
                stage=Stage.RANGE,
                remaining_rho=SURVEY_SHARE * self._settings.statistics_rho,
                unit_count=unit_count,
                first_round_index=survey.first_round_index,
            )
            return write_sections(started)
        interval = min(1 + age // 4, MAX_COUNT_INTERVAL) if survey.unit_count else 1
        return write_sections(replace(survey, count_round_index=context.round_index + interval))

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: PoolQuery, total: np.ndarray
    ) -> LearnerState:
        survey, draft = read_section(state, Survey), read_section(state, DraftEncoder)
        total = total / self._settings.noise_std
        if survey.stage == Stage.RANGE:
            counts = total.reshape(len(survey.ranges), -1)
            ranges, is_resolved = scaling.narrow_ranges(survey.ranges, _get_edges(survey), counts)
            is_last = survey.iteration + 1 == MAX_RANGE_QUERIES
            is_stage_complete = is_last or bool(survey.iteration > 0 and is_resolved.all())
            if is_stage_complete:
                draft = create_encoder(scaling.widen_constant_ranges(ranges, is_resolved))
            survey = replace(survey, ranges=ranges)
        elif survey.stage == Stage.VARIANCE:
            draft, is_stage_complete = whitening.standardize_encoder(draft, total), True
        else:
            draft = whitening.whiten_encoder(draft, total)
            is_stage_complete = survey.iteration + 1 == COVARIANCE_QUERIES
        survey = replace(
            survey, iteration=survey.iteration + 1, remaining_rho=survey.remaining_rho - query.rho
        )
        if is_stage_complete:
            survey = replace(survey, stage=(survey.stage + 1) % len(Stage), iteration=0)
        if survey.stage != Stage.IDLE:
            return write_sections(survey, draft)
        next_round_index = context.round_index + 1
        survey = replace(
            survey, first_round_index=next_round_index, count_round_index=next_round_index
        )
        return write_sections(survey, Encoder(*msgspec.structs.astuple(draft)))
