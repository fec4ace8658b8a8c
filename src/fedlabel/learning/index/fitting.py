"""Plans the sums that fit the index. A unit is read by one fit in its life.

The first fit makes the cells and the first leaves. Later ones read the units that have arrived
since, and append leaves. All start again once the cells are as old as a unit's lifetime.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import Block, OuterProduct
from fedlabel.core.mechanisms.sums import CountQuery, SampleQuery
from fedlabel.learning.index import axes, cells, regions
from fedlabel.learning.index.regions import RegionTable
from fedlabel.learning.interface import LearnerSettings, RoundContext
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.region_map import MAX_REGION_COUNT, RegionMap, compute_residuals

QUERY_PREFIX = "index_"
MIN_FIT_COUNT = 250_000
"""A leaf needs 100 to 200 units of its defect within one fit."""
SUFFICIENT_FIT_COUNT = 2_000_000
FIT_GROWTH = 3
"""A fit is due with that many unread units, or with this multiple of the last fit's."""
_MAX_INTERVAL_SHARE = 0.3
"""Of a unit's lifetime. After that, `MIN_FIT_COUNT` suffices. One large fit finds rarer defects
than several small ones."""
FIT_SHARE = 0.7
"""Of the statistics budget. The encoder and the histograms need the rest."""
_MIN_FIT_SHARE = 0.35
_RESERVE_SHARE = 0.08
COUNT_SHARE = 2e-5
_CELL_SHARE, _HISTOGRAM_SHARE = 0.15, 0.12
"""Relative to the budget of the axes' steps and their histogram together."""
_MAX_CELL_SAMPLE_COUNT = cells.MAX_CELL_COUNT * cells.MIN_CELL_UNIT_COUNT
_MAX_SAMPLE_VALUES = 2**29
"""The features that all sites together fetch for one sum."""
_HELD_VALUE_COUNT = 2**26
"""A site's hold for this many ends before the tick. Any site has time for a sample of this size."""
_SITE_SHARE_FACTOR = 2
"""In a larger sample, a site has time for this multiple of the largest declared share."""
_MIN_HELD_FEATURE_COUNT = 48
"""A unit with fewer features takes about as long."""
_COVERAGE_SIGNAL = 20
"""The expected count of a sum's units, in noise standard deviations."""
_MAX_COVERAGE_SHARE = 0.05
_MIN_COVERAGE = 0.5
"""A sum that has read a smaller share of its units ends the fit without a result."""
_FIRST_AXIS_STEP = len(cells.STEPS)
_HISTOGRAM_STEP = _FIRST_AXIS_STEP + axes.STEP_COUNT
_STEP_SHARES = (
    *(_CELL_SHARE * share for _, share in cells.STEPS),
    *[(1 - _HISTOGRAM_SHARE) / axes.STEP_COUNT] * axes.STEP_COUNT,
    _HISTOGRAM_SHARE,
)


class IndexFit(msgspec.Struct, frozen=True):
    """The state of the running or last fit."""

    draft: RegionTable
    axis_sums: np.ndarray
    step_index: int = -1
    """It is -1 unless a fit is running."""
    is_pending: bool = False
    """Whether `draft` is final and not yet in use."""
    rho_left: float = 0.0
    unit_count: float = 0.0
    """A noisy count of the units that the fit reads."""
    fitted_count: float = 0.0
    fitted_age_days: float = 0.0
    """`unit_count` of the last completed fit, and `RoundContext.age_days` at its end."""
    completed_count: int = 0
    """The number of completed fits with the cells of `draft`."""
    first_round_index: int = 0
    """No completed fit has read the cohorts from this round on."""
    admission_round_index: int = -1
    """The newest cohort at the last count."""
    age_days: float = 0.0
    """`RoundContext.age_days` when the cells were started."""
    max_sample_count: float = 0.0


def create_index_fit(embedding: Embedding, sample_count: float = 0) -> IndexFit:
    start = cells.create_cells(embedding, sample_count)
    table = regions.create_region_table(start, np.ones(len(start.centroids)))
    return IndexFit(table, axes.create_axis_sums(embedding.direction_count))


def _get_site_share(context: RoundContext) -> float:
    capacities = context.site_capacities
    return min(_SITE_SHARE_FACTOR * capacities.largest_share, 1) if capacities else 1


def _choose_sample_count(settings: LearnerSettings, context: RoundContext) -> float:
    """Without idle rounds, a step must not delay its round."""
    if context.site_capacities and not context.site_capacities.has_idle_rounds:
        width = max(settings.feature_count, _MIN_HELD_FEATURE_COUNT)
        return _HELD_VALUE_COUNT / _get_site_share(context) / width
    return _MAX_SAMPLE_VALUES / settings.feature_count


def _count_sampled_units(fit: IndexFit, step_index: int) -> float:
    count = min(fit.unit_count, fit.max_sample_count)
    return min(count, _MAX_CELL_SAMPLE_COUNT) if step_index < _FIRST_AXIS_STEP else count


def _find_first_round(fit: IndexFit, settings: LearnerSettings, context: RoundContext) -> int:
    """Skip the cohorts that cannot afford a fit, as after a small pool's encoder fit."""
    min_rho = (_MIN_FIT_SHARE + _RESERVE_SHARE) * settings.statistics_rho
    rounds = [index + 1 for index, rho in context.cohort_rho_left.items() if rho < min_rho]
    return max([fit.first_round_index, *rounds])


def plan_query(
    fit: IndexFit, settings: LearnerSettings, context: RoundContext
) -> CountQuery | SampleQuery | None:
    if fit.step_index < 0:
        first_round = _find_first_round(fit, settings, context)
        if context.admission_round_index < max(fit.admission_round_index + 1, first_round):
            return None
        rho = COUNT_SHARE * settings.statistics_rho
        return CountQuery(QUERY_PREFIX + "count", rho, first_round)
    is_busy = context.is_training_round or context.pick_limits.max_count
    if is_busy and context.site_capacities and context.site_capacities.has_idle_rounds:
        return None
    # An abort reverts `fit.rho_left`, but not the charges.
    budgets = [rho for key, rho in context.cohort_rho_left.items() if key >= fit.first_round_index]
    rho = min(fit.rho_left, min(budgets) - _RESERVE_SHARE * settings.statistics_rho)
    rho *= _STEP_SHARES[fit.step_index] / sum(_STEP_SHARES[fit.step_index :])
    rho = max(rho, COUNT_SHARE * settings.statistics_rho)
    name = QUERY_PREFIX + ("cells" if fit.step_index < _FIRST_AXIS_STEP else "leaves")
    count = _count_sampled_units(fit, fit.step_index)
    value_count = count * max(settings.feature_count, _MIN_HELD_FEATURE_COUNT)
    value_count = max(_get_site_share(context) * value_count, min(value_count, _HELD_VALUE_COUNT))
    rate = count / fit.unit_count
    return SampleQuery(name, rho, 0, rate, fit.first_round_index, float(value_count))


def _compute_amplitudes(
    fit: IndexFit, settings: LearnerSettings, rho: float
) -> tuple[float, float]:
    """Divide `rho` between a step's vector and the count of its units."""
    count = _count_sampled_units(fit, fit.step_index)
    square = min(
        (_COVERAGE_SIGNAL * settings.noise_std / count) ** 2, 2 * _MAX_COVERAGE_SHARE * rho
    )
    return math.sqrt(2 * rho - square), math.sqrt(square)


def compute_vectors(
    fit: IndexFit, settings: LearnerSettings, rho: float, features: np.ndarray
) -> list[Block]:
    amplitude, count_amplitude = _compute_amplitudes(fit, settings, rho)
    ones, draft_cells = np.ones((len(features), 1)), fit.draft.region_map.cells
    counts = OuterProduct(ones, count_amplitude * ones)
    if fit.step_index < _FIRST_AXIS_STEP:
        step, _ = cells.STEPS[fit.step_index]
        return [cells.compute_vectors(draft_cells, step, amplitude, features), counts]
    residuals = compute_residuals(draft_cells, features)
    amplitudes = amplitude * ~regions.mark_known_units(fit.draft, residuals)
    if fit.step_index == _HISTOGRAM_STEP:
        return [axes.compute_histogram_vectors(fit.axis_sums, amplitudes, residuals), counts]
    return [axes.compute_step_vectors(fit.axis_sums, amplitudes, residuals), counts]


def apply_count(
    fit: IndexFit,
    settings: LearnerSettings,
    context: RoundContext,
    embedding: Embedding,
    query: CountQuery,
    total: np.ndarray,
) -> IndexFit:
    """Start a fit if enough units are unread."""
    amplitude = math.sqrt(2 * query.rho)
    fit = replace(fit, admission_round_index=context.admission_round_index)
    elapsed_share = (context.age_days - fit.fitted_age_days) / settings.unit_lifetime_days
    required_count = FIT_GROWTH * fit.fitted_count * (elapsed_share < _MAX_INTERVAL_SHARE)
    required_count = min(max(required_count, MIN_FIT_COUNT), SUFFICIENT_FIT_COUNT)
    if total.item() < max(required_count * amplitude, _COVERAGE_SIGNAL * settings.noise_std):
        return fit
    fit = replace(
        fit,
        axis_sums=axes.restart_axis_sums(fit.axis_sums),
        step_index=_FIRST_AXIS_STEP,
        rho_left=FIT_SHARE * settings.statistics_rho,
        unit_count=total.item() / amplitude,
        first_round_index=query.first_round_index,
        max_sample_count=_choose_sample_count(settings, context),
    )
    is_expired = context.age_days - fit.age_days >= settings.unit_lifetime_days
    if fit.completed_count and not is_expired and len(fit.draft.shares) < MAX_REGION_COUNT:
        return fit
    new = create_index_fit(embedding, _count_sampled_units(fit, 0))
    fit = replace(fit, draft=new.draft, axis_sums=new.axis_sums)
    return replace(fit, step_index=0, completed_count=0, age_days=context.age_days)


def apply_step_sum(
    fit: IndexFit, settings: LearnerSettings, context: RoundContext, rho: float, total: np.ndarray
) -> IndexFit:
    amplitude, count_amplitude = _compute_amplitudes(fit, settings, rho)
    sample_count, step_index = _count_sampled_units(fit, fit.step_index), fit.step_index
    if total[-1] < _MIN_COVERAGE * sample_count * count_amplitude:
        return replace(fit, step_index=-1, admission_round_index=context.admission_round_index)
    total, draft = total[:-1] / settings.noise_std, fit.draft
    fit = replace(fit, step_index=step_index + 1, rho_left=fit.rho_left - rho)
    if step_index < _FIRST_AXIS_STEP:
        step, _ = cells.STEPS[step_index]
        new_cells = cells.apply_sum(draft.region_map.cells, step, total)
        if step == cells.CellStep.SCALES:
            draft = regions.create_region_table(new_cells, cells.read_shares(total))
        region_map = RegionMap(new_cells, draft.region_map.leaves)
        return replace(fit, draft=replace(draft, region_map=region_map))
    if step_index < _HISTOGRAM_STEP:
        return replace(fit, axis_sums=axes.apply_step_sum(fit.axis_sums, total))
    count_std = settings.noise_std / amplitude
    excesses = axes.find_excesses(fit.axis_sums, total * count_std, count_std)
    return replace(
        fit,
        draft=regions.add_leaves(draft, excesses, sample_count),
        step_index=-1,
        is_pending=True,
        fitted_count=fit.unit_count,
        fitted_age_days=context.age_days,
        completed_count=fit.completed_count + 1,
        first_round_index=context.admission_round_index + 1,
    )
