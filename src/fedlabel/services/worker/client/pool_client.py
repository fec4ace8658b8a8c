"""The `Pool` of a site server, backed by the site's workers."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.model.defect_search import SearchTarget
from fedlabel.learning.model.encoder import Encoder
from fedlabel.services.worker.client.defect_search import search_defects
from fedlabel.services.worker.client.erasure import PoolEraser
from fedlabel.services.worker.client.ingestion import GroupResult, Ingestor, ResultAttachment
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.maintenance import Maintenance
from fedlabel.services.worker.client.reads import ShardRead, ShardReader
from fedlabel.services.worker.client.remote_scan import RemoteScan
from fedlabel.services.worker.client.status import PoolStatus, describe_pool
from fedlabel.services.worker.client.upload_index import IndexCache
from fedlabel.services.worker.client.writes import SegmentWriter
from fedlabel.services.worker.manifest import ManifestStore, Precondition
from fedlabel.services.worker.messages import (
    CountQuery,
    FindQuery,
    Query,
    SampleQuery,
    SampleScoresQuery,
    UnitFramesQuery,
    VectorQuery,
)
from fedlabel.services.worker.storage import SegmentStorage
from fedlabel.services.worker.transport import BulkSender, create_session
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.tls import create_internal_client_context
from fedlabel.storage.node.worker_list import watch_workers
from fedlabel.storage.pool.hash_segment import NO_HASHES, build_hash_segment
from fedlabel.storage.pool.interface import (
    Frame,
    PoolView,
    SampleRequest,
    Scan,
    ScanRequest,
    UnitScores,
)
from fedlabel.storage.pool.lookup import Probe, ProbeResult
from fedlabel.storage.pool.unit_scores import merge_unit_scores
from fedlabel.storage.store.interface import Store
from fedlabel.storage.tables.frames import FrameBatch, IngestResult

T = TypeVar("T")

_logger = logging.getLogger(__name__)


class WorkerPool:
    """Any number of instances may use the same store and workers at once."""

    def __init__(
        self, config: NodeConfig, store: Store, links: WorkerLinks, feature_count: int
    ) -> None:
        self._feature_count = feature_count
        self._links = links
        self._manifests = ManifestStore(store, links.get_worker_hosts)
        self._reader = ShardReader(links, self._manifests)
        hints = SegmentStorage(config.data_directory)
        self.eraser = PoolEraser(config, links, self._manifests, hints)
        writer = SegmentWriter(links, hints)
        self._ingestor = Ingestor(
            config.name, self._manifests, self._reader, writer, IndexCache(store)
        )
        self._maintenance = Maintenance(config.name, links, self._manifests, writer)
        self._last_coverage: float | None = None

    async def ingest(
        self, batches: Iterable[FrameBatch], precondition: Precondition | None = None
    ) -> IngestResult:
        """Return once every new frame is durable on two nodes. `batches` may block."""
        return await self._ingestor.ingest(batches, precondition)

    async def ingest_group(
        self, batches: list[FrameBatch], precondition: Precondition, attach: ResultAttachment
    ) -> GroupResult:
        """Like `ingest` for the small batches of several uploads, in one atomic commit."""
        return await self._ingestor.ingest_group(batches, precondition, attach)

    async def register_units(self, units: np.ndarray) -> np.ndarray:
        """Store the sorted, distinct `units` as hashes. Return their sequences, or 0 if new."""
        (await self._manifests.read()).check_not_suspended()
        build_segment = functools.partial(build_hash_segment, self._feature_count)
        result = await self._ingestor.add_segments(Probe(NO_HASHES, units), build_segment)
        return result.unit_sequences

    async def probe_hashes(self, hashes: Probe) -> ProbeResult:
        """Return which of `hashes` any upload has stored. Every shard must be reachable."""
        return await self._ingestor.probe_hashes(hashes)

    async def get_sequence(self) -> int:
        return (await self._manifests.read()).sequence

    async def count_units(self, view: PoolView, *, is_complete: bool = False) -> int:
        return sum(await self._read_view(view, CountQuery(view), int, is_complete))

    async def sample_features(
        self, view: PoolView, sample_rate: float, salt: int, *, is_complete: bool = False
    ) -> np.ndarray:
        query = SampleQuery(view, sample_rate, salt, self._feature_count)
        samples = await self._read_view(view, query, np.ndarray, is_complete)
        return np.concatenate([np.empty((0, self._feature_count), np.float32), *samples])

    async def count_frames(self) -> int:
        return (await self._manifests.read()).count_frames()

    async def score_sample(self, request: SampleRequest) -> UnitScores:
        manifest = await self._manifests.read_at_least(request.view.max_sequence)
        queries = dict.fromkeys(range(manifest.shard_count), SampleScoresQuery(request))
        read = ShardRead(manifest.shard_count, queries, UnitScores, is_long_running=True)
        parts = await self._reader.read_all_shards(manifest, read)
        return await asyncio.to_thread(merge_unit_scores, request, parts)

    async def scan(self, request: ScanRequest) -> Scan:
        manifest = await self._manifests.read_at_least(request.view.max_sequence)
        scan = RemoteScan(self._reader, manifest, request)
        await scan.score_shards()
        self._last_coverage = scan.coverage
        if scan.coverage < 1:
            _logger.warning("the scan covers %.0f%% of the shards", 100 * scan.coverage)
        return scan

    async def expire_units(self, min_sequence: int) -> None:
        if (await self._manifests.read_at_least(0)).min_sequence < min_sequence:
            await self._manifests.update(
                lambda current: replace(
                    current, min_sequence=max(current.min_sequence, min_sequence)
                )
            )

    async def find_frames(self, frame_ids: Sequence[str]) -> list[Frame]:
        """Return the stored frames among `frame_ids`. Every shard must be reachable."""
        return await self._read_frames(FindQuery(list(frame_ids)))

    async def find_reachable_frames(self, frame_ids: Sequence[str]) -> tuple[list[Frame], bool]:
        """Return the frames among `frame_ids` in reachable shards, and whether all shards are."""
        return await self._read_reachable_frames(FindQuery(list(frame_ids)))

    async def find_frames_by_vector(self, vectors: np.ndarray) -> tuple[list[Frame], bool]:
        """Like `find_reachable_frames`, for hashes of features. This reads the whole pool."""
        query = VectorQuery(np.unique(vectors))
        return await self._read_reachable_frames(query, is_long_running=True)

    async def list_unit_frames(self, units: np.ndarray) -> list[Frame]:
        """Return the stored frames of `units`. Every shard must be reachable."""
        return await self._read_frames(UnitFramesQuery(units)) if len(units) else []

    async def find_defects(
        self, encoder: Encoder, target: SearchTarget, limit: int, deadline: float
    ) -> tuple[list[Frame], float]:
        return await search_defects(self, self._reader, encoder, target, limit, deadline)

    async def run_maintenance(
        self, verify_store: Callable[[], Awaitable[None]] | None = None
    ) -> None:
        """Repair, balance and compact the pool until cancelled. Run it on every site server."""
        await self._maintenance.run(verify_store)

    async def get_status(self) -> PoolStatus:
        return describe_pool(
            await self._manifests.read(),
            self._links.list_worker_names(),
            self._maintenance.reports,
            self._links.get_required_copy_count(),
            self._last_coverage,
        )

    async def _read_frames(self, query: Query) -> list[Frame]:
        manifest = await self._manifests.read()
        queries = dict.fromkeys(range(manifest.shard_count), query)
        read = ShardRead(manifest.shard_count, queries, list[Frame])
        results = await self._reader.read_all_shards(manifest, read)
        return [frame for frames in results for frame in frames]

    async def _read_reachable_frames(
        self, query: Query, *, is_long_running: bool = False
    ) -> tuple[list[Frame], bool]:
        manifest = await self._manifests.read()
        queries = dict.fromkeys(range(manifest.shard_count), query)
        read = ShardRead(
            manifest.shard_count, queries, list[Frame], is_long_running=is_long_running
        )
        results = await self._reader.read_shards(manifest, read)
        return [frame for frames in results for frame in frames], not read.list_unanswered()

    async def _read_view(
        self, view: PoolView, query: Query, result_type: type[T], is_complete: bool
    ) -> list[T]:
        manifest = await self._manifests.read_at_least(view.max_sequence)
        queries = dict.fromkeys(range(manifest.shard_count), query)
        read = ShardRead(manifest.shard_count, queries, result_type)
        if is_complete:
            return await self._reader.read_all_shards(manifest, read)
        return await self._reader.read_shards(manifest, read)


@contextlib.asynccontextmanager
async def open_worker_links(config: NodeConfig) -> AsyncIterator[WorkerLinks]:
    ssl_context = create_internal_client_context(config.tls)
    async with create_session(ssl_context) as session:
        with contextlib.closing(BulkSender(ssl_context)) as bulk_sender:
            yield WorkerLinks(session, bulk_sender, watch_workers(config))


@contextlib.asynccontextmanager
async def open_worker_pool(
    config: NodeConfig, store: Store, feature_count: int
) -> AsyncIterator[WorkerPool]:
    """Connect to the workers that `config.config_file` lists, following changes to that file."""
    async with open_worker_links(config) as links:
        yield WorkerPool(config, store, links, feature_count)
