"""Only an import of an upload's own frames discards that upload's written segments."""

import numpy as np
import pytest

from fedlabel.errors import UnavailableError
from fedlabel.services.worker.client.ingestion import Ingestor
from fedlabel.services.worker.frame_registry import (
    PENDING_INDEX_KEY,
    VERSION_KEY,
    add_index_part,
    write_part_chunks,
)
from fedlabel.storage.pool.frame_index import build_index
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
