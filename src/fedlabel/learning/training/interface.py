"""The interface between the round protocol and a learning algorithm.

A learner is a deterministic state machine over opened private sums. The coordinator runs it, and
each site repeats every transition and compares the result within a floating-point tolerance. So
transitions must be continuous in their inputs: no eigenvector signs and no unseeded randomness.

All vectors are in noise units. A sum has Gaussian noise of standard deviation 1 from the honest
sites alone, and a unit that contributes the vector v pays rho = |v|^2 / 2.
"""

from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.classifier import Classifier

LearnerState = dict[str, np.ndarray]
"""Public and immutable. A transition stores and sends only the arrays that it replaced."""


class LearnerSettings(NamedTuple):
    feature_count: int
    class_count: int
    statistics_rho: float
    """Each unit's lifetime budget for `CountQuery` and `PoolQuery`."""
    training_rho: float
    """Each label's lifetime budget for `LabelQuery`."""
    noise_std: float
    """Of an opened sum, with the noise of all sites: sqrt(sites / honest sites)."""


class RoundContext(NamedTuple):
    """Public facts about the current round."""

    round_index: int
    query_index: int
    """The number of learner queries that this round has completed."""
    is_training_round: bool
    """If true, the learner must plan at least one `LabelQuery`. If false, it must plan none."""
    rounds_since_training: int
    """1 if every round trains; about 48 when the sites' shifts differ."""
    assigned_estimate: float
    """A noisy count of all assignments since the first round."""
    requires_all_labels: bool = False
    """Some labels are offered for the last time, or were in a sum that was never opened."""
    min_sampled_unit_count: int = 0
    """If positive, the day's picks must be spread evenly over at least this many units."""


class CountQuery(msgspec.Struct, frozen=True, tag="count"):
    """Every unit in the pool that can pay `rho` adds sqrt(2 rho) to a sum of length 1."""

    name: str
    rho: float
    first_round_index: int = 0
    """Only units that entered the pool in this round or later contribute."""


class PoolQuery(msgspec.Struct, frozen=True, tag="pool"):
    """A sum over a sample of the units that can pay `rho`. All of them pay it, sampled or not."""

    name: str
    length: int
    rho: float
    sample_rate: float
    first_round_index: int = 0


class LabelQuery(msgspec.Struct, frozen=True, tag="labels"):
    """A sum over the active labels. Each pays for its own vector, or is left out if it cannot."""

    name: str
    length: int
    max_age: int
    """After this query, labels that were offered to this many queries are retired permanently."""


LearnerQuery = CountQuery | PoolQuery | LabelQuery


class LabelBatch(NamedTuple):
    """One site's active labels. It may have no rows."""

    features: np.ndarray
    """Raw float32 features, `[row_count, feature_count]`."""
    labels: np.ndarray
    ages: np.ndarray
    """The number of earlier queries that each label was offered to. Age 0 must contribute."""
    remaining_rho: np.ndarray


class Learner(Protocol):
    """Row i of a contribution may depend only on row i of the input, `state` and `query`."""

    def create_state(self) -> LearnerState: ...

    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        """Return the round's next query, or `None` to proceed to selection."""

    def compute_pool_vectors(
        self, state: LearnerState, query: PoolQuery, features: np.ndarray
    ) -> list[OuterProduct]: ...

    def compute_label_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> list[OuterProduct]: ...

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        """Return only the arrays that the opened float64 `total` changes or adds."""

    def export_classifier(self, state: LearnerState) -> Classifier: ...
