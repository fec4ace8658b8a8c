"""The published weights, which are a moving average of those of the label sums.

Each sum moves a component by its noise, also if it holds no new label of that class. Picks use the
latest weights, since they gain from that variation. See journal/wrong-9-later-models-get-worse.md.
"""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.learning.interface import LearnerState
from fedlabel.learning.model.components import Components
from fedlabel.learning.sections import has_section, join_columns, read_section

_NOISY_LABEL_COUNT = 35
"""Up to this many labels, the average spans one epoch. It shortens with their square."""


class Average(msgspec.Struct, frozen=True):
    weights: np.ndarray
    biases: np.ndarray
    precisions: np.ndarray
    """Those of the components at the last update."""


def create_average(components: Components, first_index: int = 0) -> Average:
    """Return the components from `first_index` on, as they are."""
    arrays = components.weights, components.biases, components.precisions
    return Average(*(array[..., first_index:] for array in arrays))


def _read_average(state: LearnerState, components: Components) -> Average:
    """Components that are newer than the stored average start at their own values."""
    if not has_section(state, Average):
        return create_average(components)
    stored = read_section(state, Average)
    return join_columns(stored, create_average(components, len(stored.biases)))


def update_average(state: LearnerState, components: Components, step_size: float) -> Average:
    """Follow `components` at once to the extent that their precision is new, as after an import."""
    old = _read_average(state, components)
    rates = np.maximum(components.label_counts / _NOISY_LABEL_COUNT, 1) ** 2
    old_shares = np.minimum(old.precisions / (components.precisions + 1e-9), 1)
    retentions = (np.exp(-rates * step_size) * old_shares).astype(np.float32)
    return Average(
        components.weights + retentions * (old.weights - components.weights),
        components.biases + retentions * (old.biases - components.biases),
        components.precisions,
    )


def read_averaged_components(state: LearnerState) -> Components:
    components = read_section(state, Components)
    average = _read_average(state, components)
    return replace(components, weights=average.weights, biases=average.biases)
