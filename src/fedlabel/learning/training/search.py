"""Searches the pool for a class of which a few examples were imported.

The noise hides a label that spends its budget at the usual rate, and no further label of a rare
class arrives by chance. So its examples spend theirs in one sum, its candidate gets more picks, and
the labels that those find spend theirs at once too. See journal/known-examples.md.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.interface import LabelBatch, LearnerSettings, RoundContext
from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import NORM_OFFSET, SQUARED_RADIUS, normalize_rows
from fedlabel.learning.search_state import ComponentSearches, Searches
from fedlabel.learning.training.statistics import MASS_GAIN

PERIOD_EPOCHS = 0.2
"""Small batches count examples at most this often, as each count can start a search by chance."""
COUNT_SHARE = 0.2
DIRECTION_SHARE = 0.94
"""Both are of what an example has left: first for its class's count, and then for its direction."""
MAX_LABEL_COUNT = 20
"""With more labels, a class may have several modes, and the usual rates suffice."""
MAX_NORM = 1.55
"""A typical frame has 1. Longer examples are not counted, as the usual picks prefer outliers."""
MIN_COUNT_STDS = 2.0
MIN_START_STDS = 2.8
"""A count above the former gets a direction sum. Both together must exceed this for a search."""
KNOWN_CLASS_STDS = 1.0
"""Is added to both for a class with a confirmed component, of which examples are less likely."""
MAX_PICK_COUNT = 2500
"""A search ends after this many picks of all groups."""
COMPLETE_SIGNAL = 18.0
"""In noise deviations. With it, a search has succeeded."""
FIRST_PURITY = 1 / 3
"""The class may be common. Any one site has slots for about the picks that this purity allows."""
_SIGNIFICANT_SIGNAL = 9.0
_PURITY_RANGE = (0.1, 1.25)
_PURITY_GROWTH_RANGE = (1.25, 3.0)
_MIN_EXAMPLE_COUNT = 5
_EXAMPLE_SHARE = 0.72
"""Of the training budget. It is about what an example has for its direction sum."""
_CLASS_COSINE = 0.7
"""Between the frames of one defect and their mean."""
_PICK_STDS = 4.5
"""The assumed projection of a search's picks."""
_MIN_FOUND_STDS = 2.0
"""A label with a lower projection is wrong or of another mode, and keeps its budget for later."""
_SIGNAL_MARGIN = 1.0
"""In noise deviations. Neither noise nor a wrong label should turn the direction."""
_ROW_NORM = math.hypot(1, MASS_GAIN)


class SearchStep(NamedTuple):
    """The public inputs of the searches' part in one label sum."""

    searches: Searches
    is_counting: bool
    """Whether the sum starts a period. It then counts new examples, and measures found labels."""
    components: Components
    settings: LearnerSettings

    @property
    def is_starting(self) -> np.ndarray:
        return np.asarray(self.searches.columns.example_counts > 0)

    @property
    def is_continuing(self) -> np.ndarray:
        return np.asarray(self.is_counting & self.searches.columns.is_searching & ~self.is_starting)

    @property
    def share(self) -> float:
        """The most of its remaining budget that a label spends on a search."""
        is_measuring = np.any(self.is_starting | self.is_continuing)
        return DIRECTION_SHARE if is_measuring else COUNT_SHARE * self.is_counting

    def compute_signal(self, share: float) -> float:
        """Return what a label adds for `share` of the training budget, in noise deviations."""
        return math.sqrt(2 * share * self.settings.training_rho) / self.settings.noise_std


class SearchResult(NamedTuple):
    """The arrays have a column or an element for each component."""

    searches: Searches
    totals: np.ndarray
    signals: np.ndarray
    """Of `totals`, in noise deviations. It is 0 for a component that they do not change."""
    label_counts: np.ndarray
    """The found labels, which have too little budget left for the usual counts."""


def advance_period(
    searches: Searches, step_size: float, is_last_step: bool, is_multistep: bool
) -> Searches:
    """Only a round's first sum counts examples, because no later one has new labels."""
    age = searches.age + step_size
    return replace(
        searches, age=age, is_due=is_last_step and (is_multistep or age >= PERIOD_EPOCHS)
    )


def compute_amplitudes(
    step: SearchStep,
    batch: LabelBatch,
    is_member: np.ndarray,
    projections: np.ndarray,
    norm_column: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    """Return those of the directions and of the counts. `is_member` marks a label's candidate."""
    searches, is_drawn = step.searches, batch.is_drawn[:, None]
    is_example = ~is_drawn & (batch.versions[:, None] > searches.previous_version)
    is_found = is_drawn & (projections > _MIN_FOUND_STDS)
    is_measured = is_example & step.is_starting | is_found & step.is_continuing
    is_counted = is_example & (batch.versions[:, None] > searches.version) & step.is_counting
    is_counted &= norm_column < NORM_OFFSET - SQUARED_RADIUS / (MAX_NORM**2 + SQUARED_RADIUS)
    amplitudes = is_member * np.sqrt(2 * batch.remaining_rho)[:, None]
    return (
        amplitudes * is_measured * math.sqrt(DIRECTION_SHARE),
        amplitudes * (is_counted & ~is_measured) * math.sqrt(COUNT_SHARE),
    )


def _estimate_examples(step: SearchStep, totals: np.ndarray, size: int) -> np.ndarray:
    """Return the examples' signals in `totals`, or 0 where noise explains them.

    The evidence is their count, the constant column, and the energy of the first `size` columns.
    """
    count_signal, energy_std = step.compute_signal(COUNT_SHARE), math.sqrt(2 * size)
    counts, energies = step.searches.columns.example_counts, np.sum(totals[:size] ** 2, axis=0)
    scores = np.array([counts * count_signal, totals[-1], (energies - size) / energy_std])
    signal = _MIN_EXAMPLE_COUNT * step.compute_signal(_EXAMPLE_SHARE)
    mass, energy = MASS_GAIN * signal / _ROW_NORM, (_CLASS_COSINE * signal / _ROW_NORM) ** 2
    means = np.array([_MIN_EXAMPLE_COUNT * count_signal, mass, energy / energy_std])
    min_scores = MIN_START_STDS + KNOWN_CLASS_STDS * step.components.is_class_known
    is_significant = step.is_starting & (means @ scores > min_scores * np.linalg.norm(means))
    ratios = means[:2] @ scores[:2] / (means[:2] @ means[:2])
    return np.asarray(is_significant * signal * np.maximum(ratios, 1))


def _estimate_found_labels(
    step: SearchStep, totals: np.ndarray, size: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return the signals of picked labels, and `totals` without the bias of their selection.

    They lie along their component because it chose them. That part counts them, but says nothing of
    the class's direction.
    """
    axes, cosine = np.zeros(totals.shape), _PICK_STDS / math.sqrt(_PICK_STDS**2 + size)
    axes[:size] = normalize_rows(step.components.weights[:size].T.astype(np.float64)).T
    projections = np.sum(totals * axes, axis=0)
    signals = (cosine * projections + MASS_GAIN * totals[-1]) / (cosine**2 + MASS_GAIN**2)
    signals = step.is_continuing * np.maximum(_ROW_NORM * signals - _SIGNAL_MARGIN, 0)
    powers = step.components.precisions * _CLASS_COSINE**2
    excesses = projections - signals * _CLASS_COSINE * np.sqrt(powers / (powers + size))
    return signals, totals - step.is_continuing * np.maximum(excesses, 0) * axes


def apply_directions(
    step: SearchStep, context: RoundContext, totals: np.ndarray, direction_count: int
) -> SearchResult:
    """`totals` are the sums of the components' positives, in noise deviations."""
    searches, old, limits = step.searches, step.searches.columns, context.pick_limits
    example_signals = _estimate_examples(step, totals, direction_count)
    found_signals, totals = _estimate_found_labels(step, totals, direction_count)
    signals, is_started = example_signals + found_signals, example_signals > 0
    label_counts = found_signals / step.compute_signal(DIRECTION_SHARE)
    precisions = step.components.precisions * old.is_searching

    # The picks were the class limit over the last purity. A better direction finds more.
    class_limit = searches.limit_share * (context.assigned_estimate - searches.assigned_estimate)
    growths = np.clip(1 + found_signals**2 / (precisions + 1e-9), *_PURITY_GROWTH_RANGE)
    purities = old.purities * growths * (label_counts + 1) / max(class_limit, 1)
    purities = np.where(step.is_continuing, np.clip(purities, *_PURITY_RANGE), old.purities)
    purities = np.maximum(purities, FIRST_PURITY * is_started)

    start_estimates = np.where(is_started, context.assigned_estimate, old.start_estimates)
    is_expired = context.assigned_estimate > start_estimates + MAX_PICK_COUNT
    is_expired = step.is_continuing & (
        is_expired | (step.components.label_counts > MAX_LABEL_COUNT)
    )
    is_found = (found_signals > 0) & (precisions + signals**2 > COMPLETE_SIGNAL**2)
    purities *= ~(is_found | is_expired)
    is_significant = old.is_significant | (precisions + signals**2 > _SIGNIFICANT_SIGNAL**2)
    is_found |= old.is_found
    columns = ComponentSearches(0 * purities, purities, start_estimates, is_significant, is_found)
    searches = replace(searches, columns=columns, has_new_direction=bool(signals.any()))
    if limits.max_count:
        share = limits.compute_exclusive_limit(limits.max_count) / limits.max_count
        searches = replace(searches, limit_share=share)
    return SearchResult(searches, totals, signals, label_counts)


def apply_counts(
    step: SearchStep, context: RoundContext, searches: Searches, totals: np.ndarray
) -> tuple[Searches, float]:
    """`totals` are in noise deviations. Also return the number of examples of all classes."""
    if not step.is_counting:
        return searches, 0.0
    components, totals = step.components, totals * ~step.components.is_confirmed
    counts = totals / step.compute_signal(COUNT_SHARE)
    is_starting = totals > MIN_COUNT_STDS + KNOWN_CLASS_STDS * components.is_class_known
    is_starting &= np.maximum(counts, components.label_counts) < MAX_LABEL_COUNT
    searches = replace(
        searches,
        columns=replace(searches.columns, example_counts=counts * is_starting),
        version=context.version,
        previous_version=searches.version,
        age=0.0,
        assigned_estimate=context.assigned_estimate,
    )
    return searches, float(counts[totals > MIN_START_STDS].sum())
