"""An unreadable record of the store costs no other record, and is never discarded silently."""

import numpy as np
import pytest

from fedlabel.errors import FormatError
from fedlabel.operations.backup.store import StagedRestore, restore_store
from fedlabel.services.site.evaluation.held_out import HeldOutSet, read_held_out, write_held_out
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.labels.pages import format_page_key
from fedlabel.services.worker.manifest import Manifest
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.log import HEAD_KEY
from tests.support.restores import create_backup, start_alliance


async def create_damaged_site():
    """The store has three labels and a test file that the backup lacks, and no readable log."""
    _, _, site, _ = await start_alliance()
    backup = await create_backup(site)
    frames = [Frame(unit, f"new-{unit}", np.full(4, unit, np.float32)) for unit in (7, 8, 9)]
    for frame in frames:
        await site.queue.import_labels([(frame, 1)])
    (page_id,) = (await read_index(site.store)).list_page_ids(np.array([8], np.uint64)).tolist()
    corrupt_key = format_page_key(page_id)
    rows = np.ones(1, np.uint64), np.ones((1, 4), np.float32), np.ones(1, np.int64)
    await write_held_out(site.store, HeldOutSet(*rows))
    await site.store.commit({}, {corrupt_key: b"corrupt", HEAD_KEY: None})
    return site, backup, corrupt_key


async def test_unreadable_label_stops_the_restore_before_any_write():
    site, backup, corrupt_key = await create_damaged_site()
    items = await create_backup(site)
    with pytest.raises(FormatError, match=f"{corrupt_key} .*--skip-unreadable-labels"):
        await restore_store(site.store, backup, pool_sequence=1)
    assert await create_backup(site) == items


async def test_skipped_records_are_named_and_all_others_are_merged():
    site, backup, corrupt_key = await create_damaged_site()
    await site.store.commit({}, {"models/approval": b"corrupt"})
    restore = StagedRestore(backup, await create_backup(site), skips_unreadable_labels=True)
    await restore.staging.commit({}, {"models/approval": b"other"})
    await restore.select_newer_copy(Manifest("backup", ()), {}, {})
    await restore.write_store(site.store, 1, None)
    assert {corrupt_key, "models/approval"} <= restore.unreadable.reasons.keys()
    labels, _ = await site.queue.list_labels(limit=1000)
    assert {"new-7", "new-9"} <= {item.frame.frame_id for item in labels}
    assert len((await read_held_out(site.store)).units) == 1
