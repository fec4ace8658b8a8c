"""Finds the classes of which one model finds fewer defects than another, with as many alarms."""

from typing import NamedTuple

import numpy as np

from fedlabel.learning.evaluation.alarms import Alarms
from fedlabel.learning.evaluation.strata import DECISION_TRUNCATION, PackSample, Strata

_SIGNIFICANCE = 0.02
_MIN_TOTAL_LOSS = 0.1
_MIN_CLASS_LOSS = 0.5


class Regression(NamedTuple):
    """The defects for 1,000 packs whose alarm names their class. `label` is 0 for all classes."""

    label: int
    former_rate: float
    rate: float


def find_regression(sample: PackSample, former: Alarms, latest: Alarms) -> Regression | None:
    """The test is paired: only the packs on which the two verdicts differ add variance."""
    latest = latest.match_count(former)
    keys = sample.class_count * former.predictions + latest.predictions
    strata = Strata(sample, keys, np.minimum(former.ranks, latest.ranks), DECISION_TRUNCATION)
    labels, scale = np.arange(sample.class_count), 1000 / former.ranks.max()
    for label in labels:
        is_counted = labels == label if label else labels > 0
        before, after = (
            1.0 * is_counted * (alarms.predictions[strata.last_rows, None] == labels)
            for alarms in (former, latest)
        )
        rates = [scale * np.median(strata.sum_values(hits).central) for hits in (before, after)]
        is_large = rates[1] < (1 - (_MIN_CLASS_LOSS if label else _MIN_TOTAL_LOSS)) * rates[0]
        if is_large and np.quantile(strata.sum_values(before - after).lower, _SIGNIFICANCE) > 0:
            return Regression(int(label), *map(float, rates))
    return None
