"""Writes format_1.xz. Run it in a checkout of release 0.1.0, whose modules it imports:

PYTHONPATH=. .venv/bin/python PATH/write_format_1.py PATH/format_1.xz
"""

import asyncio
import itertools
import lzma
import sys
from collections import Counter
from pathlib import Path

import msgspec
from fedlabel.model.classifier import predict_probabilities
from fedlabel.site.restore import mark_restored
from fedlabel.store.interface import iterate_items
from fedlabel.store.log import ReplicatedLog
from fedlabel.training.interface import LabelQuery

from tests.support.pools import draw_features
from tests.support.protocol import create_alliance, label_queue

ROUND_COUNT = 5
FRAME_COUNT = 4000


async def read_items(store):
    return [tuple(item) async for item in iterate_items(store, "")]


async def describe_site(site, label_charges):
    state = site.participant.log.state
    spent = Counter(
        dict(zip(state.search.units.tolist(), state.search.charges.tolist(), strict=True))
    )
    for step in state.round_charges:
        spent.update(dict.fromkeys(step.units.tolist(), step.charge))
    return {
        "items": await read_items(site.store),
        "epsilon": (await site.participant.get_privacy_report()).epsilon_spent,
        "unit_charges": sorted((spent + label_charges).items()),
    }


async def write_fixture(path):
    alliance, stops = create_alliance(frame_count=FRAME_COUNT), []
    label_charges = {name: Counter() for name in alliance.sites}

    async def record_stop(name):
        sites = {
            site.name: await describe_site(site, label_charges[site.name])
            for site in alliance.sites.values()
        }
        stops.append({"name": name, "items": await read_items(alliance.store), "sites": sites})

    async def intercept(site, request):
        log = site.participant.log
        record_count, reply = log.record_count, await site.participant.handle(request)
        if log.record_count > record_count:
            record = await log.read_record(record_count)
            query = getattr(record.entry.action, "query", None)
            if record.contribution and len(record.contribution.label_rows):
                new_labels = record.contribution.new_labels
                units = active_units[site.name] + (new_labels.units.tolist() if new_labels else [])
                paid = record.contribution.label_rows, record.contribution.label_charges.tolist()
                for row, charge in zip(*paid, strict=True):
                    label_charges[site.name][units[row]] += charge
            active_units[site.name] = log.state.labels.units.tolist()
            if is_recording and site.name == "a":
                kind = getattr(query, "name", type(query or record.entry.action).__name__)
                await record_stop(f"{record.entry.index}_{kind}")
        return reply

    alliance.intercept = intercept
    active_units = {name: [] for name in alliance.sites}
    for round_index in itertools.count():
        is_recording = round_index >= ROUND_COUNT
        stops.clear()
        await alliance.run_next_round()
        if any("gradient" in stop["name"] for stop in stops):
            break
        for site in alliance.sites.values():
            await label_queue(site)
    await record_stop("idle")
    is_recording, site = False, alliance.sites["a"]
    versions = range(1, await site.models.get_latest_version() + 1)
    classifiers = [await site.models.get_classifier(version) for version in versions]
    predictions = [
        predict_probabilities(item, draw_features(5, 4)).tolist() for item in classifiers
    ]

    await label_queue(alliance.sites["b"])
    alliance.cut_off("c", LabelQuery)
    task = await alliance.start_blocked_round()
    await mark_restored(site.store, await site.pool.get_sequence(), alliance.time)
    task.cancel()
    task = asyncio.create_task(alliance.driver.run_round())
    while (await alliance.rounds.get_current()).current.summary.state == "running":
        await asyncio.sleep(0)
    await record_stop("restored_and_aborted")
    await asyncio.sleep(0.1)
    await record_stop("rejoined_and_aborted")
    task.cancel()
    data = msgspec.msgpack.encode({"stops": stops, "predictions": predictions})
    path.write_bytes(lzma.compress(data, preset=9))
    print([stop["name"] for stop in stops])


if __name__ == "__main__":
    ReplicatedLog.__init__.__defaults__ = (8000,)  # Frequent snapshots keep the logs short.
    sys.modules[ReplicatedLog.__module__].RETAINED_SNAPSHOT_COUNT = 2
    asyncio.run(write_fixture(Path(sys.argv[1])))
