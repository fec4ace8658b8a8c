"""A model's recall and false alarms on a pool, with intervals that allow for wrong labels."""

import msgspec
import numpy as np

from fedlabel.learning.evaluation.alarms import Alarms
from fedlabel.learning.evaluation.strata import (
    INTERVAL_TRUNCATION,
    RESAMPLE_COUNT,
    PackSample,
    Strata,
    Totals,
)

_TAIL_PROBABILITY = 0.05
_MAX_WIDTH = 0.5
"""Of the possible values. A wider interval has no estimate."""
_SUSPECT_SHARE = 0.25
"""Of the pool. The defect labels of the other packs bound the rate of wrong labels."""
_MAX_ERROR_RATE = 0.3
_DEPTH_SHARES = (0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.3)
"""Of the pool, below the threshold. Missed defects exceed wrong labels only near it."""


class Interval(msgspec.Struct, frozen=True):
    """A 90% interval. `estimate` is null if it spans over half of the possible values."""

    lower: float
    estimate: float | None
    upper: float


def _summarize_resamples(resamples: Totals, max_value: float, scale: float = 1) -> Interval:
    lower = max(0, np.quantile(resamples.lower, _TAIL_PROBABILITY))
    upper = max(lower, np.quantile(resamples.upper, 1 - _TAIL_PROBABILITY))
    estimate = scale * float(np.median(resamples.central).clip(lower, upper))
    is_narrow = min(upper, max_value) - lower <= _MAX_WIDTH * max_value
    return Interval(scale * float(lower), estimate if is_narrow else None, scale * float(upper))


class RateEstimator:
    """`selector` has the verdicts of the model that chose the labels, if that is another one."""

    def __init__(self, sample: PackSample, alarms: Alarms, selector: Alarms | None = None) -> None:
        self._class_count, self._pack_count = sample.class_count, float(alarms.ranks.max())
        selected = 0 if selector is None else selector.predictions
        is_suspect = (alarms.ranks <= _SUSPECT_SHARE * self._pack_count) | alarms.is_alarm
        is_suspect |= selected > 0
        keys = 2 * (sample.class_count * selected + alarms.defects) + alarms.is_alarm
        self._strata = Strata(sample, keys * is_suspect, alarms.ranks, INTERVAL_TRUNCATION)
        self._predictions = alarms.predictions[self._strata.last_rows]
        ranks = alarms.ranks[self._strata.last_rows] - alarms.ranks[alarms.is_alarm].max(initial=0)
        self._depths = ranks / self._pack_count
        labels = sample.labels[~is_suspect[: len(sample.labels)]]
        counts = np.bincount(labels, minlength=sample.class_count) + 0.5
        self._error_rates = np.random.default_rng(1).dirichlet(counts, RESAMPLE_COUNT)[:, 1:]

    def estimate_false_alarms(self) -> Interval:
        """Return the alarms on normal packs, for 1,000 packs."""
        return self._estimate_rate(self._predictions > 0, np.arange(self._class_count) == 0)

    def estimate_found_defects(self, is_class: np.ndarray) -> Interval:
        """Return the packs of the classes `is_class` whose alarm names one, for 1,000 packs."""
        return self._estimate_rate(is_class[self._predictions], is_class)

    def estimate_recall(self, is_class: np.ndarray) -> Interval:
        """Return the share of the packs of the classes `is_class` whose alarm names one."""
        is_found = is_class[self._predictions]
        found, missed = (self._count_packs(mask, is_class) for mask in (is_found, ~is_found))
        near_misses = [
            self._count_packs(~is_found & (self._depths <= depth), is_class).lower
            for depth in _DEPTH_SHARES
        ]
        # Recall is only defined if the pool has at least one such defect.
        uppers = [found.upper / np.maximum(1, found.upper + count) for count in near_misses]
        resamples = Totals(
            found.lower / np.maximum(1, found.lower + missed.upper),
            found.central / np.maximum(1, found.central + missed.central),
            min(uppers, key=lambda values: np.quantile(values, 1 - _TAIL_PROBABILITY)),
        )
        return _summarize_resamples(resamples, 1)

    def _estimate_rate(self, mask: np.ndarray, is_class: np.ndarray) -> Interval:
        totals, max_count = self._count_packs(mask, is_class), self._strata.pack_counts @ mask
        totals = Totals(*(np.minimum(values, self._pack_count) for values in totals))
        return _summarize_resamples(totals, max_count, 1000 / self._pack_count)

    def _count_packs(self, mask: np.ndarray, is_class: np.ndarray) -> Totals:
        """Count the packs in the strata `mask` whose true class is one of `is_class`.

        A defect label on an unsuspected pack is wrong, or is a defect that the model has not
        learned. No statistic can tell which, so the bounds cover both.
        """
        lower, central, upper = self._strata.sum_values(np.outer(mask, is_class).astype(float))
        error_rate = np.minimum(self._error_rates.sum(axis=1), _MAX_ERROR_RATE)
        loss = error_rate * np.sum(~is_class) / (self._class_count - 1)
        gain = error_rate - loss + error_rate / (self._class_count - 1)
        if not is_class[0]:
            gain = np.minimum(self._error_rates @ is_class[1:], _MAX_ERROR_RATE)
        sizes = self._strata.count_packs(mask)
        corrected = ((np.stack([lower, upper]) - gain * sizes) / (1 - gain - loss)).clip(0, sizes)
        return Totals(lower.clip(0, corrected[0]), central, np.maximum(upper, corrected[1]))
