"""Fills a cluster's pools in parallel.

The initial load uses the product's code without HTTP. Its result is what uploads and compaction
would leave: merged segments on both replicas of each shard, listed in the site's manifest. The two
replicas are hard links to one file, so that a machine holds twice as many frames.
"""

import asyncio
import math
import multiprocessing
import tempfile
from collections.abc import Callable, Mapping
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from fedlabel.client import Client, JsonObject
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.worker.manifest import (
    Manifest,
    ManifestStore,
    SegmentEntry,
    describe_segment,
)
from fedlabel.services.worker.storage import get_segment_path
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.pool.container import write_synced
from fedlabel.storage.pool.merge import MAX_MERGED_BYTES, merge_segments
from fedlabel.storage.pool.probe import probe_segments
from fedlabel.storage.pool.segment import open_segment
from fedlabel.storage.pool.text import compute_offsets
from fedlabel.storage.pool.upload import Upload
from fedlabel.storage.store.interface import Store
from fedlabel.tools.benchmark.workload import Workload, generate_batch

_BATCH_VALUES = 2**24
_MAX_BATCH_ROWS = 2**18
_MAX_ARRIVAL_ROWS = 10**9
_FUTURE_EPOCHS = 1000
"""Workers do not delete an unlisted file of a future epoch, however long loading takes."""


def open_manifests(cluster: LocalCluster, site_name: str, store: Store) -> ManifestStore:
    workers = cluster.find_nodes(Role.WORKER, site_name)
    return ManifestStore(store, lambda: {name: cluster.configs[name].host for name in workers})


async def load_frames(
    cluster: LocalCluster,
    stores: Mapping[str, Store],
    workload: Workload,
    report_progress: Callable[[str], None],
) -> None:
    first_frame = 0
    frame_counts = workload.list_site_frame_counts()
    with ProcessPoolExecutor(count_usable_cpus(), multiprocessing.get_context("spawn")) as executor:
        for (site_name, store), frame_count in zip(stores.items(), frame_counts, strict=True):
            report_progress(f"Loading {frame_count:,} frames into {site_name}")
            frames = range(first_frame, first_frame + frame_count)
            manifests = open_manifests(cluster, site_name, store)
            await _load_site(executor, cluster, manifests, workload, frames)
            first_frame = frames.stop


def upload_frames(site: Client, workload: Workload, first_frame: int, row_count: int) -> JsonObject:
    return site.upload_frames(generate_batch(workload, first_frame, row_count).encode_parquet())


def upload_arrivals(
    cluster: LocalCluster, workload: Workload, arrival_index: int, frame_count: float
) -> None:
    """Upload `frame_count` new frames over HTTP, in proportion to the sizes of the sites."""
    shares = np.array(workload.list_site_frame_counts()) / workload.frame_count
    offsets = compute_offsets(np.ceil(shares * frame_count).astype(np.int64)).tolist()
    first_frame = workload.frame_count + arrival_index * _MAX_ARRIVAL_ROWS

    def upload_share(site_name: str, start: int, end: int) -> None:
        with cluster.create_site_client(site_name) as operator:
            if end > start:
                upload_frames(operator, workload, first_frame + start, end - start)

    with ThreadPoolExecutor(len(shares)) as executor:
        list(executor.map(upload_share, cluster.federation.site_names, offsets, offsets[1:]))


async def _load_site(
    executor: Executor,
    cluster: LocalCluster,
    manifests: ManifestStore,
    workload: Workload,
    frames: range,
) -> None:
    submit = asyncio.get_running_loop().run_in_executor
    manifest = await manifests.read()
    sequence = manifest.sequence + 1
    batch_rows = min(_MAX_BATCH_ROWS, _BATCH_VALUES // workload.feature_count)
    batches = [frames[start : start + batch_rows] for start in range(0, len(frames), batch_rows)]

    async def install_shard(index: int, paths: list[Path]) -> list[SegmentEntry]:
        replicas = manifest.shards[index].replicas
        directories = [cluster.configs[name].data_directory for name in replicas]
        # Outputs of over half the maximum are too large for further merges.
        count = math.ceil(sum(path.stat().st_size for path in paths) / MAX_MERGED_BYTES)
        return await asyncio.gather(
            *(
                submit(executor, _install_segment, paths[start::count], manifest, directories)
                for start in range(count)
            )
        )

    with tempfile.TemporaryDirectory(dir=cluster.directory) as staging_name:
        staging, shards = Path(staging_name), range(manifest.shard_count)
        await asyncio.gather(
            *(
                submit(executor, _stage_batch, workload, batch, manifest, staging)
                for batch in batches
            )
        )
        entries = await asyncio.gather(
            *(install_shard(index, sorted(staging.glob(f"{index}-*"))) for index in shards)
        )
    await manifests.update(
        lambda current: (
            current
            if current.sequence >= sequence
            else current.add_upload(dict(enumerate(entries)), 0)
        )
    )


def _stage_batch(workload: Workload, frames: range, manifest: Manifest, directory: Path) -> None:
    shard_count = manifest.shard_count
    upload = Upload(generate_batch(workload, frames.start, len(frames)), shard_count)
    results = [probe_segments([], upload.get_probe(index)) for index in range(shard_count)]
    for index, segment in upload.build_segments(results, manifest.sequence + 1).items():
        (directory / f"{index}-{frames.start}").write_bytes(segment.buffer)


def _install_segment(
    staged_paths: list[Path],
    manifest: Manifest,
    data_directories: list[Path],
) -> SegmentEntry:
    segment = merge_segments([open_segment(path) for path in staged_paths], min_sequence=0)
    for path in staged_paths:
        path.unlink()
    entry = describe_segment(segment, manifest.epoch + _FUTURE_EPOCHS)
    paths = [get_segment_path(item, manifest.get_file_name(entry)) for item in data_directories]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
    with paths[0].open("wb") as file:
        write_synced(file, [segment.buffer])
    for path in paths[1:]:
        path.hardlink_to(paths[0])
    return entry
