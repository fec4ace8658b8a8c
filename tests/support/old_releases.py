"""The stores that releases 0.1.0, 0.2.0 and 0.3.0 wrote, each stopped at one point of a round."""

import asyncio
import lzma
from unittest import mock

import msgspec

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.operations.migration import labeling
from fedlabel.operations.migration.assignments import OldAssignment
from fedlabel.operations.migration.old_log import decode_value
from fedlabel.operations.migration.stores import migrate_alliance_store, migrate_site_store
from fedlabel.services.site.labels.assignments import iterate_assignments
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.interface import Item
from fedlabel.storage.store.memory import MemoryStore
from tests.support.commands import REPOSITORY
from tests.support.protocol import create_alliance


def read_stops(format_version):
    path = REPOSITORY / f"tests/migration/format_{format_version}.xz"
    fixture = msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))
    stops = fixture["stops"]
    if format_version == 1:  # The last stop of each kind.
        stops = {stop["name"].lstrip("0123456789_"): stop for stop in stops}
    return {
        f"{format_version}-{name}": stop | {"predictions": fixture["predictions"]}
        for name, stop in stops.items()
    }


STOPS = read_stops(1) | read_stops(2) | read_stops(3)


def list_items(organization):
    return [Item(*fields) for fields in organization["items"]]


def list_old_records(items):
    values = (item.value for item in items if item.key.startswith(ARCHIVED_PREFIX))
    return [codec.decode(value, OldAssignment) for value in values]


def read_old_answers(items):
    """Omit what an uncommitted import has created."""
    keys = {item.key for item in items}
    return {
        item.assignment_id: (item.frame.frame_id, item.state, item.label, item.first_model_version)
        for item in list_old_records(items)
        if not item.import_id or f"labeling/imports/{item.import_id:016x}" in keys
    }


async def convert_to_old_records(items):
    """Return `items` with the labels as release 0.3.0 stored them, which named no class."""
    assignments = [item async for item in iterate_assignments(MemoryStore(items), "")]
    kept = [item for item in items if not item.key.startswith(("labels/", ARCHIVED_PREFIX))]
    return kept + [Item(ARCHIVED_PREFIX + x.assignment_id, codec.encode(x), 2) for x in assignments]


async def read_answers(store):
    return {
        item.assignment_id: (item.frame.frame_id, item.state, item.label, item.first_model_version)
        async for item in iterate_assignments(store, "")
    }


async def upgrade_alliance(stop):
    if "federation" in stop:
        federation = decode_value(stop["federation"], Federation)
        alliance = create_alliance(federation.members, frame_count=2500)
        alliance.federation = federation
    else:
        alliance = create_alliance(frame_count=4000)
    alliance.store.__init__(list_items(stop))
    await migrate_alliance_store(alliance.store)
    alliance.time = (
        await alliance.driver.log.refresh()
    ).time + alliance.federation.timing.round_seconds
    alliance.time = max(alliance.time, alliance.driver.log.state.batch.first_test_time)
    for name, site in alliance.sites.items():
        site.store.__init__(list_items(stop["sites"][name]))
        answers = read_old_answers(list_items(stop["sites"][name]))
        with mock.patch.object(labeling, "time", mock.Mock(time=lambda: alliance.time)):
            await migrate_site_store(site.store, name)
        assert await read_answers(site.store) == answers
    await asyncio.gather(*(site.participant.log.refresh() for site in alliance.sites.values()))
    return alliance
