"""The frame registry in audits, in restores, and in the stores of earlier releases."""

import numpy as np
import pytest

from fedlabel.core import codec
from fedlabel.operations.migration.assignments import OldAssignment
from fedlabel.services.site.labels.assignments import iterate_assignments
from fedlabel.services.worker.client.upload_index import IndexCache
from fedlabel.services.worker.frame_registry import (
    add_group_links,
    add_index_part,
    read_frame_index,
    read_group_links,
)
from fedlabel.storage.pool.frame_index import build_index, hash_frame_ids
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.tools.audit.site import audit_site
from fedlabel.tools.audit.units import list_unit_violations
from fedlabel.tools.simulation.in_process import derive_masking_key
from tests.support.old_releases import STOPS, read_answers, upgrade_alliance
from tests.support.restores import create_backup, restore_backup, start_alliance


def create_frame(unit):
    return Frame(unit, "imported", np.ones(4, np.float32))


@pytest.mark.parametrize("is_indexed", [False, True])
async def test_audit_reports_a_frame_in_two_units(is_indexed):
    _, _, site, _ = await start_alliance()
    await site.queue.import_labels([(create_frame(7), 1)])
    assert await list_unit_violations(site.store) == []
    if is_indexed:
        await add_index_part(site.store, build_index([create_frame(8)]))
    else:
        await site.queue.import_labels([(create_frame(8), 1)])
    (violation,) = (await audit_site(site.store, [derive_masking_key("a")])).violations
    assert "'imported' is in two units" in violation


async def test_restore_keeps_the_registry_of_the_copy_with_the_older_log():
    _, observer, site, _ = await start_alliance()
    old_backup = await create_backup(site)
    await observer.run_rounds(1)
    new_backup = await create_backup(site)
    site.store.__init__(old_backup)
    await add_index_part(site.store, build_index([create_frame(7)]))
    await add_group_links(site.store, np.array([[9, 7]], np.uint64))
    await restore_backup(site, new_backup, is_store_lost=False, replica=observer.replicas["a"])
    assert (await read_frame_index(site.store)).units.tolist() == [7, 7]
    assert (await IndexCache(site.store).read_snapshot()).index.units.tolist() == [7, 7]
    assert (await read_group_links(site.store)).tolist() == [[9, 7]]


@pytest.mark.parametrize("format_version", "12")
async def test_labels_that_an_earlier_release_imported_are_indexed(format_version):
    stop = STOPS[max(name for name in STOPS if name.startswith(format_version))]
    (name, old_site), *_ = stop["sites"].items()
    record = OldAssignment(f"{7:016x}", create_frame(7), "labeled", label=1)
    items = [*old_site["items"], (ARCHIVED_PREFIX + record.assignment_id, codec.encode(record), 2)]
    stop = stop | {"sites": stop["sites"] | {name: old_site | {"items": items}}}
    site = (await upgrade_alliance(stop)).sites[name]
    answers = await read_answers(site.store)
    frames = [item.frame async for item in iterate_assignments(site.store, "") if not item.expert]
    frames = [frame for frame in frames if answers[f"{frame.unit:016x}"][1] == "labeled"]
    index = await read_frame_index(site.store)
    _, units = index.find_units(hash_frame_ids([frame.frame_id for frame in frames]))
    assert units.tolist() == [frame.unit for frame in frames]
    assert 7 in units
    assert await list_unit_violations(site.store) == []
