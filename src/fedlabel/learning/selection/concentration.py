"""Limits the picks so that no site has to cut them, since a cut would show a defect's site.

A label sum opens the total by which the sites' normal labels exceed their capacities. The next
draws assume that one site has all of that excess. See journal/concentrated-picks.md, and
journal/allowance-with-blanks.md.
"""

from statistics import NormalDist

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import ExcessThreshold
from fedlabel.learning.interface import (
    LearnerSettings,
    LearnerState,
    PickLimits,
    RoundContext,
    SiteCapacities,
)
from fedlabel.learning.sections import has_section, read_section, write_sections

SOURCE_COUNT = 2
"""The strategy and the index's tests pick different units, so each has its own measurement."""
MAX_COUNT_SHARE = 0.1
"""Of the training budget, once, for a normal label."""
_STD_PER_PICK, _MAX_STD = 0.012, 6.0
"""The noise rises with the earlier picks, so that it hides the defects with a normal label."""
_GROWTH_FACTOR = 2.2
"""Of the measured picks. A small measurement cannot show a moderate concentration."""
_RETENTION, _JUMP_RETENTION = 0.7, 0.15
_JUMP_STDS = 2.5
"""The earlier measurements count less if the last one exceeds them by this much."""
_MAX_GAIN = 2.2
"""For an excess as large as the capacity. A full site's count saturates, and the concentration
changes between batches."""
_TOLERANCE_STDS = 0.8
"""Of the noise. `_GROWTH_FACTOR` covers the excess that this hides."""
_EXCEEDING_SITE_COUNT = 0.6
"""By chance, this many sites exceed their threshold."""
_PERIOD_SHARE = 0.25
"""Of the allowed picks of a batch with fillers, or of a day with blanks, between measurements."""
_MIN_DUE_COUNT, _MIN_MEASURED_COUNT = 15, 10
_REDUCED_SHARE = 0.75
_BLANK_PICK_SHARE = 0.6
"""Of a draw's planned picks. With blanks, a site cannot cut the ordinary picks of earlier draws,
so the rest of its allowance is the margin for the excess that a measurement misses."""


class Concentration(msgspec.Struct, frozen=True):
    """Each array has one element for each source. An excess is scaled to the smallest capacity."""

    excess_counts: np.ndarray
    variances: np.ndarray
    pick_counts: np.ndarray
    """All three are decayed sums over the measurements."""
    drawn_counts: np.ndarray
    """The allowed picks of the draws since the last measurement, without `planned_counts`."""
    planned_counts: np.ndarray
    assigned_estimate: float
    """That of the round which planned them. Only a committed draw raises it."""
    version: int
    """The labels of later versions have not been measured."""
    counts_ordinary_picks: bool = False
    """With blanks, they use the allowance like any other pick."""


def _read_concentration(state: LearnerState, context: RoundContext) -> Concentration:
    """Move the planned picks of a committed draw to `drawn_counts`."""
    zeros, estimate = np.zeros(SOURCE_COUNT), context.assigned_estimate
    if not has_section(state, Concentration):
        version = context.version - (not context.is_training_round)
        return Concentration(zeros, zeros, zeros, zeros, zeros, estimate, version)
    last = read_section(state, Concentration)
    if estimate <= last.assigned_estimate:
        return last
    counts = last.drawn_counts + last.planned_counts
    return replace(last, drawn_counts=counts, planned_counts=zeros, assigned_estimate=estimate)


def shares_allowance(context: RoundContext) -> bool:
    """Return whether a site's picks reduce those that it can keep in the day's later draws."""
    return bool(context.site_capacities and context.site_capacities.draw_count > 1)


def _compute_max_count(context: RoundContext) -> float:
    share = _BLANK_PICK_SHARE if shares_allowance(context) else 1
    return max(share * context.pick_limits.max_count, 1)


def record_plan(
    state: LearnerState, context: RoundContext, strategy_count: float, test_count: float
) -> LearnerState:
    if not context.site_capacities:
        return {}
    counts = np.array([strategy_count, test_count], np.float64)
    last = replace(_read_concentration(state, context), planned_counts=counts)
    return write_sections(replace(last, counts_ordinary_picks=shares_allowance(context)))


def _estimate_overloads(last: Concentration, capacities: SiteCapacities) -> np.ndarray:
    """Return the fullest site's excess in a batch of the planned size, relative to its capacity."""
    counts = np.maximum(last.excess_counts - _TOLERANCE_STDS * np.sqrt(last.variances), 0)
    ratios = counts / (last.pick_counts + 1e-3) * capacities.pick_count
    ratios /= min(capacities.counts.values())
    return np.asarray(ratios * np.interp(ratios, (0, 1), (1, _MAX_GAIN)))


def has_excess(state: LearnerState, context: RoundContext) -> bool:
    capacities, last = context.site_capacities, _read_concentration(state, context)
    return bool(capacities and _estimate_overloads(last, capacities).max() > 1)


def compute_allowed_counts(
    state: LearnerState, context: RoundContext, test_share: float = 1.0
) -> list[float]:
    """Return, for each source, the picks with which it alone would fill the fullest site.

    The tests take at most `test_share` of theirs.
    """
    max_count, capacities = max(context.pick_limits.max_count, 1), context.site_capacities
    if not capacities:
        return [max_count] * SOURCE_COUNT
    last, draw_count = _read_concentration(state, context), capacities.draw_count
    ratios = _estimate_overloads(last, capacities)
    counts = 1 / (1 / _compute_max_count(context) + ratios * draw_count / capacities.pick_count)
    counts = np.minimum(counts, _GROWTH_FACTOR * last.pick_counts / [1, test_share + 1e-9])
    min_counts = capacities.safe_draw_count, capacities.first_draw_count
    counts = np.maximum(counts, np.where(last.pick_counts > 0, *min_counts))
    return [float(min(count, max_count)) for count in counts]


def is_growing(state: LearnerState, context: RoundContext) -> bool:
    """Return whether the strategy's picks gain enough from a measurement to wait for it."""
    count, max_count = compute_allowed_counts(state, context)[0], _compute_max_count(context)
    return count < _REDUCED_SHARE * max_count and not has_excess(state, context)


def _compute_amplitudes(last: Concentration, settings: LearnerSettings) -> np.ndarray:
    stds = np.clip(_STD_PER_PICK * last.pick_counts, 1e-3, _MAX_STD)
    max_amplitude = np.sqrt(2 * MAX_COUNT_SHARE * settings.training_rho)
    return np.asarray(np.minimum(settings.noise_std / stds, max_amplitude))


def plan_thresholds(
    state: LearnerState, context: RoundContext, settings: LearnerSettings
) -> tuple[dict[str, ExcessThreshold], ...]:
    """Return `LabelQuery.excess_thresholds`, which are empty unless a measurement is due."""
    if not (capacities := context.site_capacities):
        return ()
    last = _read_concentration(state, context)
    limits = PickLimits(int(capacities.pick_count / capacities.draw_count))
    allowed_count = compute_allowed_counts(state, context._replace(pick_limits=limits))[0]
    period_count = _PERIOD_SHARE * capacities.draw_count * allowed_count
    if last.drawn_counts.sum() < max(min(period_count, last.pick_counts[0]), _MIN_DUE_COUNT):
        return ()
    counts = np.array(list(capacities.counts.values()))
    means = np.outer(last.drawn_counts / capacities.pick_count, counts)
    std_count = NormalDist().inv_cdf(max(1 - _EXCEEDING_SITE_COUNT / means.shape[1], 0.5))
    rows = (means + std_count * np.sqrt(means)) * _compute_amplitudes(last, settings)[:, None]
    gains = (counts.min() / counts).tolist()
    return tuple(
        dict(zip(capacities.counts, map(ExcessThreshold, row, gains), strict=True))
        for row in rows.tolist()
    )


def compute_vectors(
    last: Concentration, settings: LearnerSettings, sources: np.ndarray
) -> OuterProduct:
    """A label whose source is -1 adds nothing."""
    amplitudes = _compute_amplitudes(last, settings)[sources] * (sources >= 0)
    return OuterProduct(amplitudes[:, None], np.eye(SOURCE_COUNT)[sources])


def apply_sum(
    state: LearnerState, context: RoundContext, settings: LearnerSettings, total: np.ndarray
) -> LearnerState:
    last = _read_concentration(state, context)
    is_measured = last.drawn_counts >= _MIN_MEASURED_COUNT
    amplitudes = _compute_amplitudes(last, settings)
    excess_counts = is_measured * total / amplitudes
    expected_counts = last.drawn_counts * last.excess_counts / (last.pick_counts + 1e-3)
    expected_counts = np.maximum(expected_counts, 0)
    variances = is_measured * (settings.noise_std / amplitudes) ** 2
    is_jump = excess_counts - expected_counts > _JUMP_STDS * np.sqrt(variances + expected_counts)
    retentions = np.where(is_measured, np.where(is_jump, _JUMP_RETENTION, _RETENTION), 1)
    return write_sections(
        replace(
            last,
            excess_counts=retentions * last.excess_counts + excess_counts,
            variances=retentions**2 * last.variances + variances,
            pick_counts=retentions * last.pick_counts + is_measured * last.drawn_counts,
            drawn_counts=np.zeros(SOURCE_COUNT),
            version=context.version,
        )
    )
