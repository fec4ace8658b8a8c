"""A unit whose imported label awaits training takes nothing from the day's budget."""

import numpy as np
import pytest

from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from tests.support.protocol import FEATURE_COUNT, create_alliance, list_assignments

FRAME_COUNT = 1500


async def list_picked_units(alliance):
    items = await list_assignments(alliance)
    return {item.frame.unit for item in items if item.round_index is not None}


@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_late_batch_reserves_no_imported_unit(is_scheduled):
    alliance = create_alliance(frame_count=FRAME_COUNT, is_scheduled=is_scheduled)
    await alliance.run_next_round()
    site, first_units = alliance.sites["a"], await list_picked_units(alliance)
    features, frame_ids = np.ones(FEATURE_COUNT, np.float32), map("0-{}".format, range(FRAME_COUNT))
    frames = [Frame(hash_unit(frame_id, None), frame_id, features) for frame_id in frame_ids]
    await site.queue.import_labels([(item, 0) for item in frames if item.unit not in first_units])
    for _ in range(12):
        await alliance.set_time(alliance.time + 6 * 3600)
        await alliance.run_next_round()
    ledger = (await site.participant.log.refresh()).ledger
    assert not len(ledger.imported_units)
    assert len(await list_picked_units(alliance)) > len(first_units)
    assert set(ledger.units.units[ledger.units.is_assigned].tolist()) <= first_units
