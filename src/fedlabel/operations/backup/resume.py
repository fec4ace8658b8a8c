"""Ends the suspension of uploads that follows a restore without intact workers."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.operations.backup.pool import PoolRebuilder
from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.services.worker.storage import SegmentStorage
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.pool.upload import Upload
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.storage.tables.labeled import read_table


async def resume_uploads(
    config: NodeConfig,
    frame_files: Sequence[Path] = (),
    label_files: Sequence[Path] = (),
    image_batches: Iterable[FrameBatch] = (),
) -> int:
    """Retire the units in the files, accept uploads again, and return the number of rows read.

    The files must hold every upload and import that the restored pool lacks. After an error or an
    interruption, uploads stay suspended and the call can be repeated.
    """
    federation, row_count = watch_federation(config)(), 0
    order = FeatureOrder(federation.feature_names, config.feature_order_file)
    async with open_store(config) as store, open_worker_links(config) as links:
        pool = PoolRebuilder(store, links, SegmentStorage(config.data_directory))
        if (await pool.manifests.read()).suspended_at is None:
            raise ConflictError(f"uploads at {config.site} are not suspended")
        file_batches = _read_files(order, federation.feature_count, frame_files, label_files)
        for batch in itertools.chain(file_batches, image_batches):
            hashes = Upload(batch, shard_count=1).probe
            await pool.add_oldest_hashes(hashes, federation.feature_count)
            row_count += len(batch)
        await pool.manifests.update(lambda current: replace(current, suspended_at=None))
    return row_count


def _read_files(
    order: FeatureOrder,
    feature_count: int,
    frame_files: Sequence[Path],
    label_files: Sequence[Path],
) -> Iterator[FrameBatch]:
    try:
        for path in frame_files:
            yield from order.read_batches(path, feature_count)
        for path in label_files:
            rule = order.create_rule(accepts_new_names=False)
            batch, _ = read_table(
                path,
                feature_count=feature_count,
                require_ids=True,
                require_features=False,
                rule=rule,
            )
            if batch.features.shape[1]:  # A label without features refers to an uploaded frame.
                yield order.align_batch(batch)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
