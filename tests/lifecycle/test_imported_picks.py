"""A unit with an imported label is never drawn, also if the import overlaps a draw."""

import numpy as np
import pytest

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.services.site.labels import imports
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from tests.support.charges import run_round
from tests.support.protocol import (
    FEATURE_COUNT,
    create_alliance,
    import_units,
    label_queue,
    list_assignments,
)

FRAME_COUNT = 1500


def list_drawn_units(site):
    accounts = site.participant.log.state.ledger.units
    return set(accounts.units[accounts.is_assigned].tolist())


async def list_picked_units(alliance):
    items = await list_assignments(alliance)
    return {item.frame.unit for item in items if item.round_index is not None}


@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_later_draw_takes_no_imported_unit(is_scheduled):
    alliance = create_alliance(frame_count=FRAME_COUNT, is_scheduled=is_scheduled)
    await alliance.run_next_round()
    site, first_picks = alliance.sites["a"], await list_picked_units(alliance)
    first_units = list_drawn_units(site)
    features, frame_ids = np.ones(FEATURE_COUNT, np.float32), map("0-{}".format, range(FRAME_COUNT))
    frames = [Frame(hash_unit(frame_id, None), frame_id, features) for frame_id in frame_ids]
    await site.queue.import_labels([(item, 0) for item in frames if item.unit not in first_units])
    for _ in range(4):
        if is_scheduled:  # A scheduled batch has only one draw.
            await alliance.finish_queues()
        await alliance.set_time(alliance.time + 6 * 3600)
        await alliance.run_next_round()
    assert is_scheduled or not len(site.participant.log.state.ledger.imported_units)
    assert len(await list_picked_units(alliance)) > len(first_picks)
    assert list_drawn_units(site) == first_units


@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_unit_whose_import_commits_during_a_draw_is_not_drawn(is_scheduled, monkeypatch):
    alliance = create_alliance(
        frame_count=FRAME_COUNT, is_scheduled=is_scheduled, daily_label_budget=660
    )
    site, imported_units = alliance.sites["a"], []
    reader = site.participant.builder.pool_reader
    draw_slots = reader.draw_slots

    async def import_after_first_draw(*arguments):
        result = await draw_slots(*arguments)
        if not imported_units:
            imported_units.extend(result.contribution.draw.units.tolist())
            assert await import_units(site, imported_units) == (len(imported_units), [])
        return result

    monkeypatch.setattr(imports, "_DRAW_TIMEOUT_SECONDS", 0)  # The import stops waiting at once.
    monkeypatch.setattr(reader, "draw_slots", import_after_first_draw)
    assert (await run_round(alliance)).releases_picks
    ledger, drawn_units = site.participant.log.state.ledger, list_drawn_units(site)
    assert imported_units and drawn_units.isdisjoint(imported_units)
    assert (await list_picked_units(alliance)).isdisjoint(imported_units)
    assert not is_scheduled or np.any(ledger.reduced_weights.weights == 0)
    for _ in range(3):
        await alliance.finish_queues()
        await run_round(alliance)
    accounts = site.participant.log.state.ledger.labels
    weights = accounts.get_values(accounts.weights, np.array(imported_units, np.uint64))
    assert set(weights.tolist()) == {FULL_WEIGHT}


async def test_import_that_a_draw_precedes_at_its_commit_skips_the_drawn_units(monkeypatch):
    alliance = create_alliance(frame_count=FRAME_COUNT, is_scheduled=True, daily_label_budget=660)
    site, commit_import = alliance.sites["a"], imports.LabelImporter._commit_import

    async def draw_before_first_commit(*arguments):
        if not alliance.driver.log.state.next_index:
            assert (await run_round(alliance)).releases_picks
        return await commit_import(*arguments)

    monkeypatch.setattr(imports.LabelImporter, "_commit_import", draw_before_first_commit)
    units = {hash_unit(f"0-{row}", None) for row in range(FRAME_COUNT)}
    result = await import_units(site, units)
    ledger, drawn_units = site.participant.log.state.ledger, list_drawn_units(site)
    assert np.any(ledger.reduced_weights.weights == 0)
    assert result == (len(units - drawn_units), sorted(map(str, drawn_units)))
    labels, _ = await site.queue.list_labels(limit=FRAME_COUNT)
    assert {item.frame.unit for item in labels} == units - drawn_units
    assert len(await label_queue(site)) == alliance.driver.log.state.batch.sites["a"].slot_count
