"""The interface between the round protocol and a learning algorithm.

A learner is a deterministic state machine over opened private sums. The coordinator runs it, and
each site repeats every transition and plan, and compares the result within a floating-point
tolerance. So they must not depend on eigenvector signs, on ties or on unseeded randomness.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol, runtime_checkable

import numpy as np

from fedlabel.core.contribution import Block
from fedlabel.core.mechanisms.sums import LabelQuery, LearnerQuery, SampleQuery, TailQuery, Tails
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.scorer import Scorer

LearnerState = dict[str, np.ndarray]
"""Public and immutable. A transition stores and sends only the arrays that it replaced."""


class LearnerSettings(NamedTuple):
    feature_count: int
    class_count: int
    statistics_rho: float
    """Each unit's lifetime budget for `CountQuery`, `SampleQuery` and `HistogramQuery`."""
    tail_rho: float
    """The same for `TailQuery`."""
    training_rho: float
    """The same for `LabelQuery`."""
    noise_std: float
    """Of an opened sum, with the noise of all sites: sqrt(sites / honest sites)."""
    unit_lifetime_days: float = 30.0
    strategy: str = "default"
    options: Mapping[str, float] = {}
    """The hyperparameters that the federation file sets."""


class PickLimits(NamedTuple):
    """What the daily budget and the sites' slots allow this round to pick."""

    max_count: int = 0
    class_limit: float = math.inf
    """Each site has slots for this many picks of one defect class, beside its usual share."""
    ordinary_count: int = 0
    """The ordinary units that the tails must list, so that even the smallest site finds fillers."""

    def compute_exclusive_limit(self, pick_count: float) -> float:
        """Return the expected number of `pick_count` picks that may be of any one defect class."""
        return min(pick_count, self.class_limit)


class SiteCapacities(NamedTuple):
    """The harmless picks that the sites have slots for, beside one class and the ordinary frames.

    The first two fields are for one planned batch with fillers, or for one day with blanks.
    """

    counts: Mapping[str, float]
    pick_count: float
    safe_draw_count: float
    first_draw_count: float
    """Any one site has slots for this many picks in every draw, or in the first few."""
    draw_count: int
    largest_share: float
    """The largest site's declared share of the frames."""
    has_idle_rounds: bool
    """Whether a day has enough rounds that neither train nor draw for a fit of the index."""


class RoundContext(NamedTuple):
    """Public facts about the current round."""

    round_index: int
    query_index: int
    """The number of learner steps that this round has completed."""
    age_days: float
    """The time since the first round, on the clock by which units expire."""
    admission_round_index: int
    """The last round that admitted uploads: the first of each day, or every manual round."""
    statistics_rho_left: float
    """Of the oldest units that the last `HistogramQuery` counted."""
    is_training_round: bool
    """If true, a batch has closed, and the learner must plan at least one `LabelQuery`.

    If false, it must plan none. An aborted training round is followed by another one.
    """
    version: int
    """The model version that the current or next training round publishes."""
    new_label_estimate: float
    """In a training round, the expected picks of the closed batch, without fillers and imports."""
    assigned_estimate: float
    """The expected number of all picks that earlier rounds have released."""
    pick_limits: PickLimits
    can_defer_training: bool = False
    """If true, no version exists yet, and a training round without picks needs no `LabelQuery`.

    It then publishes no version, and the next round is a training round again.
    """
    cohort_rho_left: Mapping[int, float] = {}
    """The statistics budget that units have left, by the round that admitted them.

    Unlike the learner's state, it includes the charges of aborted steps.
    """
    day: int = 0
    """The UTC day by the sites' clocks, counted from the Unix epoch."""
    is_staged: bool = False
    """If true, the first `LabelQuery` waits for the tick, so other queries should precede it."""
    site_capacities: SiteCapacities | None = None
    """Manual rounds have none, because any one site has slots for all of their picks."""


class PickPlan(NamedTuple):
    """Each unit of `tails` is picked with the probability that the learner computes for it."""

    tails: Tails
    expected_count: float
    tail_counts: np.ndarray
    """The estimated number of units above each of `tails.min_scores`, before sampling."""
    exclusive_count: float
    """The most picks of one defect class, up to `PickLimits.compute_exclusive_limit`."""
    group_counts: tuple[float, ...] = ()
    """For a `GroupLearner`, the expected picks of each group from group 1 on."""
    planned_share: float = 1.0
    """Of `PickLimits.max_count`. A draw waits if `expected_count` is far below that many."""


class UnitBatch(NamedTuple):
    """One frame of each of some units of one site. It may have no rows."""

    features: np.ndarray
    """Raw float32 features, `[row_count, feature_count]`."""
    strata: np.ndarray
    scores: np.ndarray
    remaining_rho: np.ndarray
    """What each unit has left of `tail_rho`. For a `SampleQuery`, all but `features` are zero."""


class LabelBatch(NamedTuple):
    """One site's active labels. It may have no rows."""

    features: np.ndarray
    labels: np.ndarray
    versions: np.ndarray
    """The version that each label entered, or is about to enter."""
    remaining_rho: np.ndarray
    is_drawn: np.ndarray
    """False for an import or an operator's request."""


class Learner(Protocol):
    """Row i of a result may depend only on row i of the input, `state` and `query`."""

    version: int
    """Changes with any change of behaviour. Rounds wait until all members have the same."""

    def update_state(self, state: LearnerState) -> LearnerState:
        """Return the arrays that the settings change. `state` is empty in the first round."""

    def plan_queries(self, state: LearnerState, context: RoundContext) -> list[LearnerQuery]:
        """Return the queries of the round's next step, with at most one `LabelQuery`, or none.

        They are charged in order, and all their vectors are computed from `state`. `apply_sum` is
        then called for each in order, on the state that the previous call has updated.
        """

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        """Return only the arrays that the opened float64 `total` changes or adds."""

    def plan_picks(self, state: LearnerState, context: RoundContext) -> PickPlan | None:
        """Called after the last query of a round whose `pick_limits.max_count` is positive."""

    def create_scorer(self, state: LearnerState) -> Scorer:
        """Return the strata of histograms and tails. Each new scorer costs a scan of the pool."""

    def compute_pool_vectors(
        self, state: LearnerState, query: SampleQuery | TailQuery, batch: UnitBatch
    ) -> Sequence[Block]: ...

    def compute_label_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> Sequence[Block]: ...

    def compute_pick_probabilities(self, state: LearnerState, batch: UnitBatch) -> np.ndarray: ...

    def export_classifier(self, state: LearnerState) -> Classifier: ...


@runtime_checkable
class FillerLearner(Protocol):
    """A learner that also chooses the fillers. For any other, all units of the tails are alike."""

    def compute_filler_weights(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        """Return weights of at most 1, which should be low for units that may be of a known class.

        If a site has too many picks, those with the highest weight for their probability go first.
        """


@runtime_checkable
class GroupLearner(Protocol):
    """A learner whose picks form groups, each of which may turn out to hold a single class."""

    def compute_pick_groups(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        """Return each unit's group. In all but group 0, a site limits its full-weight picks."""


@runtime_checkable
class RankingLearner(Protocol):
    """A learner that knows which of its picks a site with too many should keep."""

    def compute_pick_ranks(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        """Return values of at least 0. Those of 1 or more precede all others, the highest first."""
