"""What a site server needs from its frames, whether workers or one process hold them.

A unit is identified by a uint64 hash of its `group_id`, or of its `frame_id` if it has no group.
Every committed upload has a sequence number, starting at 1. A unit's sequence is that of its first
upload, forever: later frames of the same group inherit it, also after the unit has expired.
"""

from typing import Protocol

import msgspec
import numpy as np

from fedlabel.learning.model.scorer import Scorer


class PoolView(msgspec.Struct, frozen=True):
    """The frames uploaded up to `max_sequence`, of units whose sequence is >= `min_sequence`."""

    min_sequence: int
    max_sequence: int


class ScanRequest(msgspec.Struct, frozen=True):
    """Equal requests give equal ranking keys on any replica.

    A unit's key and its presence depend only on the unit's own
    frames and on this request.
    """

    view: PoolView
    scorer: Scorer
    salt: int
    """A uint64 that seeds the tie-breaking hash, the score jitter and the keep decision."""
    excluded_units: np.ndarray
    """Sorted uint64 hashes of assigned and exhausted units."""
    keep_probability: float
    deadline_seconds: float


class Candidates(msgspec.Struct, frozen=True):
    """Distinct uint64 unit hashes and their uint64 ranking keys, by descending key."""

    units: np.ndarray
    keys: np.ndarray


class Frame(msgspec.Struct, frozen=True):
    """One frame with its float32 features as they were uploaded."""

    unit: int
    frame_id: str
    features: np.ndarray
    group_id: str | None = None
    captured_at: float | None = None
    image_uri: str | None = None


class Scan(Protocol):
    """The ranking keys of one round. No shard is added after the scan has returned."""

    @property
    def coverage(self) -> float:
        """The fraction of the shards that were scored by the deadline."""

    async def count_bins(self, edges: np.ndarray) -> np.ndarray:
        """Return int64 counts of keys in `[edges[i], edges[i + 1])`. The last bin is unbounded."""

    async def list_candidates(self, min_key: int, limit: int | None = None) -> Candidates:
        """Return every unit whose key is at least `min_key`, or the best `limit` of them."""

    async def fetch_frames(self, units: np.ndarray) -> list[Frame]:
        """Return the best frame of each of `units`, omitting those with no reachable replica."""


class Pool(Protocol):
    """Reads skip a shard that has no reachable replica. They raise only `UnavailableError`."""

    async def get_sequence(self) -> int:
        """Return the sequence of the last committed upload, or 0."""

    async def count_units(self, view: PoolView) -> int: ...

    async def sample_features(self, view: PoolView, sample_rate: float, salt: int) -> np.ndarray:
        """Return float32 raw features of one frame of each sampled unit.

        A unit is sampled if a hash of the unit and `salt`, scaled to [0, 1), is below
        `sample_rate`.
        """

    async def scan(self, request: ScanRequest) -> Scan: ...

    async def expire_units(self, min_sequence: int) -> None:
        """Allow deletion of the frames of units below `min_sequence`. Their hashes are kept."""
