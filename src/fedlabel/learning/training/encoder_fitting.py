"""Learns the embedding and the codebook from private sums over the unlabeled pool.

A fit is a sequence of queries. It reads only the units that were admitted after the previous fit,
so each unit pays for one fit in its life. Each sum also counts its units. If most are missing, as
in an outage of workers, the sum is discarded, and the fit is suspended until a count finds them.
"""

import math
from enum import StrEnum, auto

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import CountQuery, SampleQuery
from fedlabel.learning.interface import LearnerSettings, RoundContext
from fedlabel.learning.model.codebook import Codebook, create_codebook
from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import Embedding, compress_features, whiten_compressed
from fedlabel.learning.training import clustering, merging, scaling, subspace, transfer, whitening

FIT_SHARES = (0.8, 0.7)
"""Of the statistics budget, for a small pool and for a sufficient one. Histograms need the rest."""
COUNT_SHARE = 0.002
"""Detects a pool of 250 units. The count intervals grow, so a unit pays for about 40 counts."""
MAX_COUNT_INTERVAL = 96
GROWTH_FACTOR = 2
"""A fit is repeated once this many times its number of units have been admitted."""
MAX_SAMPLE_COUNT = 200_000
SUFFICIENT_UNITS_PER_DIRECTION = 1000
"""With this many units, the noise of the covariance is a tenth of its eigenvalues."""
MAX_RANGE_QUERIES = 9
MAX_RANGE_FEATURES = 512
"""Wider features come from a neural network. They share one range, which a subset determines."""
_RANGE_SIGNAL = 100
"""A range histogram needs no larger total than this, in noise standard deviations."""
MIN_COVERAGE = 0.25
"""A sum that has read a smaller share of the expected units is discarded."""
MAX_SUSPENSION_DAYS = 1.0
"""After this time, a suspended fit resumes with any detectable number of units."""
_COVERAGE_SIGNAL = 20
"""The target of the count that measures coverage, in noise standard deviations."""
_MAX_COVERAGE_SHARE = 0.05
"""Of a sum's rho, for that count."""
_MIN_SHORTFALL_STDS = 4
_MIN_RESERVE_SHARE = 0.15
"""Of the statistics budget. A fit leaves it to histograms, whatever aborted steps have cost."""
_MAX_VARIANCE_GAIN = 4
"""Near the limit of one refinement. Units that need more are about one point of a reused range."""
_PLACEHOLDER_SCALE = 4
_MAX_SAMPLE_VALUES = 256 * MAX_SAMPLE_COUNT
_MAX_RANGE_VALUES = 64 * 50_000


class Step(StrEnum):
    RANGES = auto()
    MEANS = auto()
    SUBSPACE = auto()
    SCALE = auto()
    SPREAD = auto()
    VARIANCE = auto()
    COVARIANCE = auto()
    FINAL_COVARIANCE = auto()
    NORM = auto()
    CELLS = auto()
    QUANTILES = auto()


_STEPS = (
    (Step.MEANS, 0.03),
    (Step.SUBSPACE, 0.07),
    (Step.SUBSPACE, 0.15),
    (Step.SUBSPACE, 0.3),
    (Step.SCALE, 0.01),
    (Step.VARIANCE, 0.03),
    (Step.COVARIANCE, 0.06),
    (Step.COVARIANCE, 0.12),
    (Step.FINAL_COVARIANCE, 0.34),
    (Step.NORM, 0.015),
    (Step.CELLS, 0.02),
    (Step.CELLS, 0.03),
    (Step.CELLS, 0.04),
    (Step.CELLS, 0.07),
    (Step.QUANTILES, 0.01),
)
"""The steps after the range search, with their relative budgets. Later ones correct earlier."""
_FIRST_WHITENING_INDEX = 4
_SMALL_POOL_STEPS = (
    *[(Step.SPREAD, 0.25)] * _FIRST_WHITENING_INDEX,
    *_STEPS[_FIRST_WHITENING_INDEX:],
)
"""For a fit with `unlocated_features`."""


class EncoderFit(msgspec.Struct, frozen=True):
    """The state of the running or last fit."""

    draft: Embedding
    codebook: Codebook
    ranges: np.ndarray
    means: np.ndarray
    """Of the compressed features."""
    is_running: bool = False
    is_range_final: bool = False
    step_index: int = 0
    """It counts the range queries, then restarts as an index into `_STEPS`."""
    rho_left: float = 0.0
    unit_count: float = 0.0
    """A noisy count of the units that the fit reads."""
    first_round_index: int = 0
    """Units that were admitted in this round or later have not paid for a completed fit."""
    count_round_index: int = -1
    """The round of the last count of those units."""
    age_days: float = 0.0
    is_pending: bool = True
    """Whether `draft` is final and not yet in use."""
    notice_round_count: int = 0
    """The rounds until it is used, or -1 before a scan has announced it to the workers."""
    start_round_index: int = -1
    """The newest cohort when the running fit started."""
    suspension_age_days: float = -1.0
    """`RoundContext.age_days` at the discarded sum, or -1 unless the fit is suspended."""
    is_previous_precise: bool = False
    """Whether the previous fit read enough units to reveal a small offset from this one."""
    is_merged: bool = False
    """Whether the final `draft` also describes the population of the previous fit."""
    is_range_reused: bool = False
    """Whether this fit has skipped the range search."""
    unlocated_features: tuple[int, ...] = ()
    """Noise hid them in a small pool's last histogram, so their ranges may be far too wide."""

    @property
    def is_suspended(self) -> bool:
        return self.suspension_age_days >= 0

    @property
    def is_first(self) -> bool:
        return self.first_round_index == 0

    @property
    def remaining_steps(self) -> tuple[tuple[Step, float], ...]:
        return (_SMALL_POOL_STEPS if self.unlocated_features else _STEPS)[self.step_index :]

    @property
    def step(self) -> Step:
        return self.remaining_steps[0][0] if self.is_range_final else Step.RANGES


def create_encoder_fit(feature_count: int) -> EncoderFit:
    """Its draft suits standardized features, and stays finite for all others."""
    zeros = np.zeros(feature_count, np.float32)
    projection = subspace.create_initial_projection(feature_count)
    width = projection.shape[1]
    draft = Embedding(zeros, zeros + _PLACEHOLDER_SCALE, projection * width**-0.5, zeros[:width])
    return EncoderFit(draft, create_codebook(width), np.zeros((0, 2)), zeros)


def is_standardized(fitted: Embedding) -> bool:
    """Return whether the features that `fitted` describes suit `create_encoder_fit`'s draft."""
    center, scale = np.median(np.abs(fitted.centers)), np.median(fitted.scales)
    return bool(center < scale and 1 / 4 < scale / _PLACEHOLDER_SCALE < 4)


def retain_components(fit: EncoderFit, previous: Embedding, components: Components) -> EncoderFit:
    """Rotate a new subspace so that the confirmed components can be transferred to it."""
    weights = components.weights[:, components.is_confirmed]
    return replace(fit, draft=subspace.retain_directions(fit.draft, fit.means, previous, weights))


def merge_previous_fit(fit: EncoderFit, previous: Embedding, components: Components) -> EncoderFit:
    """Extend the final draft of a later fit to the population of `previous`, if that differs."""
    is_merged = merging.is_merge_needed(previous, fit.draft, fit.is_previous_precise)
    draft = merging.merge_embeddings(previous, fit.draft) if is_merged else fit.draft
    weights = components.weights[:, components.is_confirmed]
    if (
        is_merged
        and fit.is_previous_precise
        and merging.is_direction_lost(previous, draft, weights)
    ):
        draft = previous
    else:
        draft = merging.exclude_second_mode(previous, draft, weights, is_merged)

    def loses_component(embedding: Embedding) -> bool:
        is_changed = embedding is not fit.draft
        return transfer.is_component_lost(components, previous, embedding, is_changed)

    if fit.is_previous_precise and loses_component(draft):
        draft = merging.exclude_second_mode(previous, draft, np.eye(len(weights)), is_merged)
        draft = previous if loses_component(draft) else draft
    if draft is fit.draft:
        return replace(fit, is_merged=False)
    # The fitted cells cover only the new units, so all earlier frames would be novel.
    codebook = create_codebook(draft.direction_count)
    return replace(fit, draft=draft, codebook=codebook, is_merged=True)


def _select_range_features(features: np.ndarray) -> np.ndarray:
    count = features.shape[-1]
    return features if count <= MAX_RANGE_FEATURES else features[..., :: count // 32]


def _get_range_edges(fit: EncoderFit) -> np.ndarray:
    if fit.step_index == 0:
        return scaling.create_logarithmic_edges(len(fit.ranges))
    return scaling.create_linear_edges(fit.ranges)


def _compute_unit_vectors(fit: EncoderFit, features: np.ndarray) -> list[OuterProduct]:
    if fit.step == Step.RANGES:
        values = _select_range_features(features)
        return scaling.compute_histogram_vectors(_get_range_edges(fit), values)
    compressed = compress_features(fit.draft, features)
    whitened = whiten_compressed(fit.draft, compressed)
    match fit.step:
        case Step.MEANS:
            rows = whitening.append_weight_column(subspace.COMPRESSED_GAIN * compressed)
        case Step.SUBSPACE:
            return [subspace.compute_iteration_vectors(fit.draft, compressed - fit.means)]
        case Step.SPREAD:
            rows = scaling.compute_spread_rows(compressed[:, fit.unlocated_features])
        case Step.VARIANCE:
            rows = whitening.compute_diagonal_rows(whitened)
        case Step.SCALE | Step.NORM:
            rows = whitening.compute_norm_rows(whitened)
        case Step.CELLS:
            return [clustering.compute_cell_vectors(fit.codebook, whitened)]
        case Step.QUANTILES:
            rows = clustering.compute_quantile_rows(fit.codebook, whitened)
        case _:
            rows = whitening.append_weight_column(whitened)
            return [OuterProduct(rows, rows)]
    return [OuterProduct(np.ones((len(rows), 1), np.float32), rows)]


def _compute_coverage_rho(settings: LearnerSettings, unit_count: float) -> float:
    return (_COVERAGE_SIGNAL * settings.noise_std / unit_count) ** 2 / 2


def _compute_count_amplitude(fit: EncoderFit, settings: LearnerSettings, rho: float) -> float:
    """Return the last element of each unit's vector in a sum that costs `rho`."""
    count_rho = _compute_coverage_rho(settings, _count_sampled_units(fit))
    return math.sqrt(2 * min(count_rho, _MAX_COVERAGE_SHARE * rho))


def compute_fit_vectors(
    fit: EncoderFit, settings: LearnerSettings, rho: float, features: np.ndarray
) -> list[OuterProduct]:
    """Return the vectors of the running fit's next query. Each costs at most `rho`."""
    blocks = _compute_unit_vectors(fit, features)
    amplitude = _compute_count_amplitude(fit, settings, rho)
    gain, ones = math.sqrt(2 * rho - amplitude**2), np.ones((len(features), 1), np.float32)
    scaled_blocks = [OuterProduct(left * gain, right) for left, right in blocks]
    return [*scaled_blocks, OuterProduct(ones * amplitude, ones)]


def _is_sufficient(fit: EncoderFit) -> bool:
    return fit.unit_count >= SUFFICIENT_UNITS_PER_DIRECTION * fit.draft.direction_count


def _is_precise(fit: EncoderFit, settings: LearnerSettings) -> bool:
    """Return whether the noise of `fit` is too small to be mistaken for another population."""
    amplitude = math.sqrt(2 * settings.statistics_rho / _select_range_features(fit.means).size)
    return fit.unit_count * amplitude >= _RANGE_SIGNAL * settings.noise_std


def _is_expired(fit: EncoderFit, settings: LearnerSettings, age_days: float) -> bool:
    return age_days - fit.age_days >= settings.unit_lifetime_days


def _get_required_count(fit: EncoderFit, settings: LearnerSettings, age_days: float) -> float:
    """Return the number of new units that starts a fit. Drift needs one for each generation."""
    if _is_expired(fit, settings, age_days):
        return min(fit.unit_count, MAX_SAMPLE_COUNT) / 2
    return math.inf if _is_sufficient(fit) else GROWTH_FACTOR * fit.unit_count


def _is_count_due(fit: EncoderFit, settings: LearnerSettings, context: RoundContext) -> bool:
    age = (context.round_index - fit.first_round_index) * (context.assigned_estimate > 0)
    # Before the first fit, a late count costs more than a frequent one.
    interval = min(1 + age // (4 if fit.unit_count else 32), MAX_COUNT_INTERVAL)
    return (
        not fit.is_pending
        and context.admission_round_index > fit.count_round_index
        and context.round_index >= fit.count_round_index + interval
        and _get_required_count(fit, settings, context.age_days) < math.inf
    )


def _count_sampled_units(fit: EncoderFit) -> float:
    max_values = _MAX_SAMPLE_VALUES if fit.is_range_final else _MAX_RANGE_VALUES
    width = min(fit.draft.feature_count, subspace.SKETCH_WIDTH)
    return min(fit.unit_count, MAX_SAMPLE_COUNT, max_values / width)


def _compute_available_rho(
    fit: EncoderFit, settings: LearnerSettings, context: RoundContext
) -> float:
    """Limit `fit.rho_left` to what its units have left. An abort reverts only the former."""
    cohort_rho = context.cohort_rho_left.get(fit.start_round_index, math.inf)
    spare_rho = cohort_rho - _MIN_RESERVE_SHARE * settings.statistics_rho
    return min(fit.rho_left, max(spare_rho, COUNT_SHARE * settings.statistics_rho))


def _is_awaiting_units(fit: EncoderFit, context: RoundContext) -> bool:
    return fit.is_suspended and context.age_days < fit.suspension_age_days + MAX_SUSPENSION_DAYS


def create_count_query(fit: EncoderFit, settings: LearnerSettings) -> CountQuery:
    return CountQuery("new_units", COUNT_SHARE * settings.statistics_rho, fit.first_round_index)


def _plan_count(
    fit: EncoderFit, settings: LearnerSettings, context: RoundContext
) -> CountQuery | None:
    query = create_count_query(fit, settings)
    if _is_awaiting_units(fit, context):
        is_due = context.round_index > fit.count_round_index
        rho = _compute_coverage_rho(settings, _count_sampled_units(fit))
        query = replace(query, rho=min(query.rho, rho))
    elif fit.is_suspended:
        is_due = context.admission_round_index > fit.count_round_index
    else:
        is_due = _is_count_due(fit, settings, context)
    return query if is_due else None


def plan_fit_query(
    fit: EncoderFit, settings: LearnerSettings, context: RoundContext
) -> CountQuery | SampleQuery | None:
    if fit.is_suspended or not fit.is_running:
        return _plan_count(fit, settings, context)
    fit = replace(fit, rho_left=_compute_available_rho(fit, settings, context))
    sample_count = _count_sampled_units(fit)
    if fit.is_range_final:
        shares = [share for _, share in fit.remaining_steps]
        rho = fit.rho_left * shares[0] / sum(shares)
    else:
        rho = min(0.1 * fit.rho_left, len(fit.ranges) * (_RANGE_SIGNAL / sample_count) ** 2 / 2)
    sample_rate = sample_count / fit.unit_count
    return SampleQuery(fit.step.value, rho, 0, sample_rate, fit.first_round_index)


def _apply_unit_count(
    fit: EncoderFit, settings: LearnerSettings, context: RoundContext, rho: float, total: float
) -> EncoderFit:
    """Start or resume a fit if enough units have been admitted."""
    unit_count = total / math.sqrt(2 * rho)
    is_significant = total > scaling.SIGNIFICANCE * settings.noise_std
    required_count = _get_required_count(fit, settings, context.age_days)
    if fit.is_suspended:
        required_count = 2 * MIN_COVERAGE * fit.unit_count * _is_awaiting_units(fit, context)
    if not is_significant or unit_count < required_count:
        return replace(fit, count_round_index=context.round_index)
    if fit.is_suspended:
        return replace(fit, suspension_age_days=-1.0, unit_count=min(unit_count, fit.unit_count))
    share = FIT_SHARES[_is_sufficient(replace(fit, unit_count=unit_count))]
    # A sufficient fit is only whitened again. That is invertible, so the model loses nothing.
    return replace(
        fit,
        ranges=np.tile([-2.0, 2.0], (_select_range_features(fit.means).size, 1)),
        is_running=True,
        is_range_final=_is_sufficient(fit),
        step_index=_FIRST_WHITENING_INDEX if _is_sufficient(fit) else 0,
        rho_left=share * settings.statistics_rho,
        unit_count=unit_count,
        start_round_index=context.admission_round_index,
        is_previous_precise=_is_precise(fit, settings),
        is_range_reused=_is_sufficient(fit),
        unlocated_features=(),
    )


def _has_coverage(fit: EncoderFit, settings: LearnerSettings, rho: float, total: float) -> bool:
    """Return whether the count `total` of a sum is consistent with `MIN_COVERAGE`."""
    expected = _count_sampled_units(fit) * _compute_count_amplitude(fit, settings, rho)
    return total >= min(
        MIN_COVERAGE * expected, expected - _MIN_SHORTFALL_STDS * settings.noise_std
    )


def _apply_range_sum(fit: EncoderFit, settings: LearnerSettings, total: np.ndarray) -> EncoderFit:
    counts, edges = total.reshape(len(fit.ranges), -1), _get_range_edges(fit)
    if fit.step_index == 0:
        ranges = scaling.find_initial_ranges(fit.ranges, edges, counts)
        return replace(fit, ranges=ranges, step_index=1)
    ranges, is_resolved = scaling.narrow_ranges(fit.ranges, edges, counts, scaling.MIN_MASS_SHARE)
    unlocated = np.flatnonzero(~scaling.find_located_features(counts, scaling.MIN_MASS_SHARE))
    fit = replace(fit, ranges=ranges, step_index=fit.step_index + 1)
    if fit.step_index < MAX_RANGE_QUERIES and not is_resolved.all():
        return fit
    size = fit.draft.feature_count
    if size > MAX_RANGE_FEATURES:
        ranges, is_resolved = np.tile(ranges.mean(axis=0), (size, 1)), np.ones(size, bool)
    step_index = 0 if size > subspace.MIN_REDUCED_COUNT else _FIRST_WHITENING_INDEX
    if step_index and len(unlocated) and not _is_precise(fit, settings):
        fit, step_index = replace(fit, unlocated_features=tuple(unlocated.tolist())), 0
    draft = scaling.create_embedding(ranges, is_resolved)
    return replace(fit, draft=draft, is_range_final=True, step_index=step_index)


def _compute_median_gain(old: Embedding, new: Embedding) -> float:
    """Return the median factor by which `new` has scaled the outputs of `old`."""
    old_norms, new_norms = np.linalg.norm([old.projection, new.projection], axis=1)
    return float(np.median(new_norms / old_norms))


def apply_sum(
    fit: EncoderFit,
    settings: LearnerSettings,
    context: RoundContext,
    query: CountQuery | SampleQuery,
    total: np.ndarray,
) -> EncoderFit:
    if isinstance(query, CountQuery):
        return _apply_unit_count(fit, settings, context, query.rho, total.item())
    blocks = _compute_unit_vectors(fit, np.zeros((0, fit.draft.feature_count), np.float32))
    # `counts` is empty for a step that learner version 3 planned before an upgrade.
    total, counts = np.split(total, [sum(left.shape[1] * right.shape[1] for left, right in blocks)])
    has_coverage = all(_has_coverage(fit, settings, query.rho, count) for count in counts)
    total, draft = total / settings.noise_std, fit.draft
    fit = replace(fit, rho_left=fit.rho_left - query.rho)
    if not has_coverage and fit.step != Step.QUANTILES:
        return replace(
            fit, suspension_age_days=context.age_days, count_round_index=context.round_index
        )
    match fit.step:
        case Step.RANGES:
            return _apply_range_sum(fit, settings, total)
        case Step.MEANS:
            means = whitening.estimate_means(total) / subspace.COMPRESSED_GAIN
            fit = replace(fit, means=means.astype(np.float32))
        case Step.SUBSPACE:
            draft = subspace.apply_iteration_sum(draft, fit.means, total)
        case Step.SCALE:
            draft = whitening.rescale_embedding(draft, total, math.sqrt(draft.direction_count))
        case Step.SPREAD:
            draft = scaling.apply_spread_sum(draft, list(fit.unlocated_features), total)
        case Step.VARIANCE:
            draft = whitening.standardize_embedding(draft, total)
            if fit.is_range_reused and _compute_median_gain(fit.draft, draft) > _MAX_VARIANCE_GAIN:
                return replace(fit, is_range_final=False, is_range_reused=False, step_index=0)
        case Step.COVARIANCE:
            draft = whitening.whiten_embedding(draft, total)
        case Step.FINAL_COVARIANCE:
            draft = whitening.restore_variance(whitening.whiten_embedding(draft, total))
        case Step.NORM:
            draft = whitening.rescale_embedding(draft, total, 1)
            count = _count_sampled_units(fit)
            fit = replace(fit, codebook=clustering.start_clustering(draft.direction_count, count))
        case Step.CELLS:
            fit = replace(fit, codebook=clustering.apply_cell_sum(fit.codebook, total))
        case Step.QUANTILES:
            # No budget is left for a repetition. A total of zero keeps the prior quantiles.
            return replace(
                fit,
                codebook=clustering.apply_quantile_sum(fit.codebook, total * has_coverage),
                is_running=False,
                is_pending=True,
                first_round_index=context.round_index + 1,
                count_round_index=context.round_index,
                age_days=context.age_days,
            )
    return replace(fit, draft=draft, step_index=fit.step_index + 1)
