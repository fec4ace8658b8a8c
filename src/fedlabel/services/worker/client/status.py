"""The state of a site's pool, for its own operator. None of it may leave the site."""

from collections import Counter
from collections.abc import Mapping, Sequence

import msgspec

from fedlabel.services.worker.manifest import Manifest
from fedlabel.services.worker.messages import WorkerReport


class WorkerStatus(msgspec.Struct, frozen=True):
    name: str
    shard_count: int
    is_reachable: bool = False
    is_writable: bool = False
    missing_segment_count: int = 0
    corrupt_segment_count: int = 0
    """Since the worker started."""
    free_bytes: int = 0
    unencoded_segment_count: int = 0
    """The backlog of background encoding."""


class PoolStatus(msgspec.Struct, frozen=True):
    sequence: int
    frame_count: int
    """Includes expired frames that compaction has not deleted yet."""
    byte_count: int
    """Of one replica."""
    segment_count: int
    shard_count: int
    under_replicated_shard_count: int
    unavailable_shard_count: int
    last_coverage: float | None
    """Of the last scan by this site server."""
    workers: list[WorkerStatus]
    suspension: str | None = None
    """Why uploads are refused, and the remedy."""


def _describe_worker(name: str, shard_count: int, report: WorkerReport | None) -> WorkerStatus:
    if report is None:
        return WorkerStatus(name, shard_count)
    return WorkerStatus(
        name,
        shard_count,
        is_reachable=True,
        is_writable=report.is_writable,
        missing_segment_count=len(report.missing_file_names),
        corrupt_segment_count=report.corrupt_segment_count,
        free_bytes=report.free_bytes,
        unencoded_segment_count=report.unencoded_segment_count,
    )


def describe_pool(
    manifest: Manifest,
    worker_names: Sequence[str],
    reports: Mapping[str, WorkerReport],
    required_copy_count: int,
    last_coverage: float | None,
) -> PoolStatus:
    """A removed worker stays listed until it holds no shard."""
    entries = [entry for shard in manifest.shards for entry in shard.segments]
    loads = Counter(worker for shard in manifest.shards for worker in shard.replicas)
    complete = Counter(index for report in reports.values() for index in report.complete_shards)
    copy_counts = [complete[index] for index in range(manifest.shard_count)]
    return PoolStatus(
        sequence=manifest.sequence,
        frame_count=manifest.count_frames(),
        byte_count=sum(entry.byte_count for entry in entries),
        segment_count=len(entries),
        shard_count=manifest.shard_count,
        under_replicated_shard_count=sum(count < required_copy_count for count in copy_counts),
        unavailable_shard_count=copy_counts.count(0),
        last_coverage=last_coverage,
        workers=[
            _describe_worker(name, loads[name], reports.get(name))
            for name in dict.fromkeys([*worker_names, *loads])
        ],
        suspension=manifest.describe_suspension(),
    )
