"""What a site server needs from its frames, whether workers or one process hold them.

A unit is identified by a uint64 hash of its `group_id`, or of its `frame_id` if it has no group.
Every committed upload has a sequence number, starting at 1. A unit's sequence is that of its first
upload, forever: later frames of the same group inherit it, also after the unit has expired.
"""

from typing import Protocol

import msgspec
import numpy as np

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.scorer import Scorer


class PoolView(msgspec.Struct, frozen=True):
    """The frames uploaded up to `max_sequence`, of units whose sequence is >= `min_sequence`."""

    min_sequence: int
    max_sequence: int


class ScanRequest(msgspec.Struct, frozen=True):
    """A unit's stratum and score depend only on its own frames and `scorer`, on any replica."""

    view: PoolView
    scorer: Scorer
    excluded_units: np.ndarray
    """Sorted uint64 hashes of assigned, imported and exhausted units."""
    deadline_seconds: float


class Candidates(msgspec.Struct, frozen=True):
    """Distinct uint64 unit hashes in ascending order, with uint8 strata and float32 scores."""

    units: np.ndarray
    strata: np.ndarray
    scores: np.ndarray
    features: np.ndarray | None = None
    """If requested, the float32 raw features of each unit's best frame."""


class SampleRequest(msgspec.Struct, frozen=True):
    """The scores of a uniform sample of the units, and of the sorted `included_units`."""

    view: PoolView
    classifiers: list[Classifier]
    sample_rate: float
    included_units: np.ndarray

    @property
    def defect_class_count(self) -> int:
        return max(classifier.class_count for classifier in self.classifiers) - 1


class UnitScores(msgspec.Struct, frozen=True):
    """Distinct units in ascending order, with their sequences."""

    units: np.ndarray
    sequences: np.ndarray
    scores: np.ndarray
    """By unit, classifier and defect class: the highest `compute_class_scores` of its frames."""


class DrawChance(msgspec.Struct, frozen=True, array_like=True):
    """How a draw selected a frame."""

    probability: float
    """That its unit got a slot in this draw."""
    score: float | None
    """Its probability of any defect under the version that was the latest then, if any."""
    eligible_count: int
    """The estimated number of the site's units whose `probability` was above 0."""


NO_CHANCE = DrawChance(0.0, None, 0)
"""That of a frame which an operator has requested."""


class Frame(msgspec.Struct, frozen=True, gc=False):
    """One frame with its float32 features as they were uploaded."""

    unit: int
    frame_id: str
    features: np.ndarray
    group_id: str | None = None
    captured_at: float | None = None
    image_uri: str | None = None
    chance: DrawChance | None = None
    """Only a drawn frame has it. It is stored, restored and erased with the frame."""


class Scan(Protocol):
    """The strata and scores under one scorer. No shard is added after the scan has returned."""

    @property
    def coverage(self) -> float:
        """The fraction of the shards that were scored in time, and that no read has missed."""

    async def count_bins(self, edges: np.ndarray) -> np.ndarray:
        """Return the int64 count of stratum s's scores in each `[edges[s, i], edges[s, i + 1])`.

        The last bin of a stratum is unbounded.
        """

    async def list_candidates(self, tails: Tails, salt: int, has_features: bool) -> Candidates:
        """Return the units of `tails`. The uint64 `salt` seeds the sampling hash."""

    async def fetch_frames(
        self, units: np.ndarray, frame_hashes: np.ndarray | None = None
    ) -> list[Frame]:
        """Return the best frame of each of `units`, omitting excluded and unreachable ones.

        A nonzero value of `frame_hashes` selects its unit's frame with that id instead.
        """


class Pool(Protocol):
    """Reads skip a shard that has no reachable replica. They raise only `UnavailableError`."""

    async def get_sequence(self) -> int:
        """Return the sequence of the last committed upload, or 0."""

    async def count_units(self, view: PoolView, *, is_complete: bool = False) -> int:
        """With `is_complete`, this and `sample_features` raise instead of skipping a shard."""

    async def sample_features(
        self, view: PoolView, sample_rate: float, salt: int, *, is_complete: bool = False
    ) -> np.ndarray:
        """Return float32 raw features of one frame of each sampled unit.

        A unit is sampled if a hash of the unit and `salt`, scaled to [0, 1), is below
        `sample_rate`.
        """

    async def count_frames(self) -> int:
        """Return the number of stored frames, including expired ones."""

    async def score_sample(self, request: SampleRequest) -> UnitScores:
        """This raises instead of skipping a shard, and pauses while a round scans the pool."""

    async def scan(self, request: ScanRequest) -> Scan: ...

    async def expire_units(self, min_sequence: int) -> None:
        """Allow deletion of the frames of units below `min_sequence`. Their hashes are kept."""
