"""Only an import of an upload's own frames discards that upload's written segments."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from fedlabel.errors import UnavailableError
from fedlabel.services.site.labels.imports import ImportSource, LabelImporter
from fedlabel.services.worker import frame_registry
from fedlabel.services.worker.client.ingestion import Ingestor
from fedlabel.services.worker.frame_registry import (
    PENDING_INDEX_KEY,
    VERSION_KEY,
    add_index_part,
    write_part_chunks,
)
from fedlabel.services.worker.manifest import ManifestStore
from fedlabel.storage.pool.frame_index import build_index
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from tests.support.worker_site import create_batch


async def test_import_between_the_write_and_the_commit_of_each_attempt(site, monkeypatch):
    write_rows, attempt_count = Ingestor._write_rows, 0
    overlapping_features, is_pending = None, False

    async def write_and_import(*arguments):
        nonlocal attempt_count
        written = await write_rows(*arguments)
        attempt_count += 1
        if overlapping_features is not None:
            index = build_index([Frame(1, "copy", overlapping_features)])
            if is_pending:
                value = await write_part_chunks(site.store, "open", index)
                await site.store.commit({}, {PENDING_INDEX_KEY: value, VERSION_KEY: b""})
            else:
                await add_index_part(site.store, index)
        unrelated = Frame(2, f"unrelated-{attempt_count}", np.empty(0, np.float32))
        await add_index_part(site.store, build_index([unrelated]))
        return written

    monkeypatch.setattr(Ingestor, "_write_rows", write_and_import)
    batches = [create_batch(seed, 200) for seed in range(3)]
    assert (await site.pools[0].ingest(batches[:1])).accepted_count == 200
    assert attempt_count == 1
    overlapping_features = batches[1].features[0]
    assert (await site.pools[0].ingest(batches[1:2])).accepted_count == 199
    overlapping_features, is_pending = batches[2].features[0], True
    with pytest.raises(UnavailableError, match="a label import with frames of this upload"):
        await site.pools[0].ingest(batches[2:])
    assert await site.pools[0].get_sequence() == 2


async def test_imports_pause_for_an_upload_whose_commit_they_preempt(site, monkeypatch):
    importer, imports = LabelImporter(site.store), []
    is_paused, is_uploaded = asyncio.Future(), asyncio.Event()

    async def wait_for_upload(_):
        is_paused.set_result(None)
        await is_uploaded.wait()

    async def import_before_commit():
        assert len(imports) < 5
        if not is_paused.done():
            frame = Frame(len(imports), f"import-{len(imports)}", np.empty(0, np.float32))
            source = ImportSource([], build_index([frame]), lambda: asyncio.sleep(0, True))
            imports.append(asyncio.create_task(importer.import_labels([(frame, 0)], [], source)))
            await asyncio.wait([imports[-1], is_paused], return_when=asyncio.FIRST_COMPLETED)
        return {}

    patched_module = SimpleNamespace(sleep=wait_for_upload, to_thread=asyncio.to_thread)
    monkeypatch.setattr(frame_registry, "asyncio", patched_module)
    result = await site.pools[0].ingest([create_batch(0, 200)], import_before_commit)
    is_uploaded.set()
    assert result.accepted_count == 200
    assert {item.imported_count for item in await asyncio.gather(*imports)} == {1}


async def test_batch_of_only_erased_rows_does_not_conflict_with_its_successor(site, monkeypatch):
    write_rows, sequences, is_overlapping = Ingestor._write_rows, [], asyncio.Event()

    async def read_erased_units(*_):
        return np.array([hash_unit("", "group-0")], np.uint64)

    async def write_concurrently(ingestor, manifest, upload, accepted, run_step):
        sequences.append(accepted.sequence)
        if len(sequences) > 1:
            is_overlapping.set()
        await is_overlapping.wait()
        return await write_rows(ingestor, manifest, upload, accepted, run_step)

    monkeypatch.setattr(ManifestStore, "read_erased_units", read_erased_units)
    monkeypatch.setattr(Ingestor, "_write_rows", write_concurrently)
    await site.pools[0].ingest([create_batch(0, 200, group_count=1), create_batch(1, 200)])
    assert sequences == [1, 2]
