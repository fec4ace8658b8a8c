"""Requests from a site server to its workers, and their replies."""

import msgspec
import numpy as np

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.learning.model.defect_search import SearchTarget
from fedlabel.storage.pool.interface import PoolView, SampleRequest, ScanRequest
from fedlabel.storage.pool.lookup import Probe

READ_PATH = "/v1/read"
MERGE_PATH = "/v1/merge"
HEARTBEAT_PATH = "/v1/heartbeat"
SCORER_PATH = "/v1/scorer"
SEGMENTS_PATH = "/v1/segments"
APPEND_PATH = "/v1/append"
"""Stores small segments, keyed by name, with one sync."""


class ProbeQuery(msgspec.Struct, frozen=True, tag="probe"):
    probe: Probe


class CountQuery(msgspec.Struct, frozen=True, tag="count"):
    view: PoolView


class SampleQuery(msgspec.Struct, frozen=True, tag="sample"):
    view: PoolView
    sample_rate: float
    salt: int
    feature_count: int


class SampleScoresQuery(msgspec.Struct, frozen=True, tag="sample_scores"):
    request: SampleRequest


class UnitFramesQuery(msgspec.Struct, frozen=True, tag="unit_frames"):
    units: np.ndarray


class UnitHashesQuery(msgspec.Struct, frozen=True, tag="unit_hashes"):
    units: np.ndarray


class DefectQuery(msgspec.Struct, frozen=True, tag="defects"):
    view: PoolView
    target: SearchTarget
    units: np.ndarray
    limit: int


class DefectBoundsQuery(msgspec.Struct, frozen=True, tag="defect_bounds"):
    view: PoolView
    target: SearchTarget
    limit: int


class FindQuery(msgspec.Struct, frozen=True, tag="find"):
    frame_ids: list[str]


class VectorQuery(msgspec.Struct, frozen=True, tag="vector"):
    vectors: np.ndarray


class ScoreQuery(msgspec.Struct, frozen=True, tag="score"):
    """The result is `True` once the shard is scored, and `False` if it is still being encoded."""


class BinsQuery(msgspec.Struct, frozen=True, tag="bins"):
    edges: np.ndarray


class CandidatesQuery(msgspec.Struct, frozen=True, tag="candidates"):
    tails: Tails
    salt: int
    has_features: bool


class FramesQuery(msgspec.Struct, frozen=True, tag="frames"):
    units: np.ndarray
    frame_hashes: np.ndarray | None = None


SegmentQuery = (
    ProbeQuery
    | CountQuery
    | SampleQuery
    | SampleScoresQuery
    | FindQuery
    | VectorQuery
    | UnitFramesQuery
    | UnitHashesQuery
    | DefectQuery
    | DefectBoundsQuery
)
ScanQuery = ScoreQuery | BinsQuery | CandidatesQuery | FramesQuery
Query = SegmentQuery | ScanQuery


class ShardTask(msgspec.Struct, frozen=True):
    """A worker answers `query` only if it has every file in `file_names`."""

    index: int
    file_names: list[str]
    query: Query


class ScanReference(msgspec.Struct, frozen=True):
    scan_id: int
    request: ScanRequest | None
    """Omitted for a worker that has already scored all the requested shards."""


class ReadRequest(msgspec.Struct, frozen=True):
    """The reply has one result for each task: `None` if it failed or missed the timeout."""

    tasks: list[ShardTask]
    timeout_seconds: float
    scan: ScanReference | None = None


class MergeRequest(msgspec.Struct, frozen=True):
    """The reply is the `SegmentEntry` of the durable result."""

    file_names: list[str]
    min_sequence: int
    epoch: int
    shard: tuple[int, int] | None = None
    """If set, only the content of this (shard index, shard count) is retained."""
    erased_units: tuple[int, ...] = ()


class ReplicaAssignment(msgspec.Struct, frozen=True):
    index: int
    file_names: list[str]
    peer_urls: list[str]


class Assignment(msgspec.Struct, frozen=True):
    """One worker's part of the manifest."""

    pool_id: str
    epoch: int
    shards: list[ReplicaAssignment]
    obsolete_pool_ids: tuple[str, ...] = ()

    def list_file_names(self) -> list[str]:
        return [name for shard in self.shards for name in shard.file_names]


class Heartbeat(msgspec.Struct, frozen=True):
    server_name: str
    assignment: Assignment
    fencing_token: int | None
    """From a report that the server received before it read the manifest."""


class WorkerReport(msgspec.Struct, frozen=True):
    """The reply to a heartbeat."""

    fencing_token: int
    maintainer: str
    """The first name, in sort order, among the site servers with a recent heartbeat."""
    complete_shards: frozenset[int]
    missing_file_names: frozenset[str]
    is_writable: bool
    free_bytes: int
    corrupt_segment_count: int
    unencoded_segment_count: int = 0
    """The backlog of background encoding."""
