"""Lets the mean of a named region stand in for labels of its class. That is post-processing."""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.index.testing import NamedRegion
from fedlabel.learning.model.components import Components
from fedlabel.learning.rates import SMOOTHING_RATE
from fedlabel.learning.training.statistics import MASS_GAIN, Statistics

LABEL_COUNT = 30
SIGNAL_RANGE = (15.0, 35.0)
"""By purity. A region is not exactly its class, so later labels must be able to outweigh it."""


def add_pseudo_labels(
    components: Components, statistics: Statistics, region: NamedRegion
) -> tuple[Components, Statistics]:
    """Add `region` to its class's candidate. The next label sum decodes and confirms that."""
    is_target = (components.classes == region.class_index) & ~components.is_confirmed
    old, norm = statistics.positives, math.hypot(1, MASS_GAIN)
    signal = min(region.signal, np.interp(region.purity, (0, 1), SIGNAL_RANGE).item())
    # A candidate's precision also grows with sums that held only noise.
    retained = old.precisions * np.where(is_target, components.confidences, 1)
    precisions = retained + is_target * signal**2
    shares = is_target * (1 - retained / (precisions + 1e-9))
    values = np.append(region.mean, MASS_GAIN)[:, None] / norm
    positives = replace(
        old,
        values=(old.values + shares * (values - old.values)).astype(np.float32),
        variances=(1 - shares) ** 2 * old.variances + (shares / norm / region.signal) ** 2,
        precisions=precisions,
    )
    components = replace(
        components,
        label_counts=components.label_counts + is_target * LABEL_COUNT,
        label_rates=components.label_rates + is_target * SMOOTHING_RATE * LABEL_COUNT,
    )
    return components, replace(statistics, positives=positives)
