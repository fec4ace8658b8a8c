"""Writes format_3.xz. Run it in a checkout of commit d5d9c2a, whose modules it imports:

PYTHONPATH=src:. .venv/bin/python PATH/write_format_3.py PATH/format_3.xz
"""

import asyncio
import contextlib
import lzma
import sys
from collections import Counter
from pathlib import Path
from unittest import mock

import msgspec
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.services.site.cancellation import cancel_unanswered_picks
from fedlabel.services.site.imports import LabelImporter
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.errors import UnavailableError
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.operations.backup.alliance import read_checkpoint
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.backup.store import restore_store
from fedlabel.services.site.ledger_replication import create_replica
from fedlabel.storage.store.interface import iterate_items
from fedlabel.storage.store.log import ReplicatedLog
from tests.support.charges import RecordObserver
from tests.support.pools import draw_features
from tests.support.protocol import create_alliance, label_queue

FRAME_COUNT = 2500


async def read_items(store):
    return [item async for item in iterate_items(store, "")]


async def describe_site(site, records, base):
    spent, state = Counter(), await site.participant.log.refresh()
    for query, paid in (pair for record in records for pair in record.list_paid_queries()):
        if not isinstance(query, ReservationQuery):
            spent.update(dict(zip(paid.units.tolist(), paid.charges.tolist(), strict=True)))
    replica = create_replica(state)
    return {
        "items": await read_items(site.store),
        "state": codec.encode(state),
        "checkpoint": codec.encode(await read_checkpoint(site.store, site.name)),
        "replicas": list(
            map(codec.encode, [base, replica.extract_changes(base)] if base else [replica])
        ),
        "epsilon": (await site.participant.get_privacy_report()).epsilon_spent,
        "unit_charges": sorted(spent.items()),
    }


async def label_frames(site, count, time):
    for _ in range(count):
        claim = await site.queue.claim("expert", time)
        label = int(claim.frame.features[0] > 1)
        await site.queue.save_label(claim.assignment_id, "expert", label, now=time)


async def write_fixture(path):
    alliance = create_alliance(None, FRAME_COUNT, is_scheduled=True, daily_label_budget=4000)
    timing = replace(alliance.federation.timing, manual_rounds=False)
    alliance.federation = replace(alliance.federation, timing=timing)
    observer, log, stops, bases = RecordObserver(alliance), alliance.driver.log, {}, {}
    a, b, c = alliance.sites.values()

    async def record_stop(name):
        stops[name] = {
            "items": await read_items(alliance.store),
            "state": codec.encode(log.state),
            "federation": codec.encode(alliance.federation),
            "sites": {
                name: await describe_site(site, observer.answers[name], bases.get(name))
                for name, site in alliance.sites.items()
            },
        }

    async def run_test_round(phase=None, site_names=None):
        """Stop where site a has stored an entry that the other sites lack."""

        async def record_entry(site, record):
            action = record.proposal.entry.action
            name = type(getattr(action, "query", action)).__name__
            if any(isinstance(query, LabelQuery) for query, _ in record.list_paid_queries()):
                name = "LabelQuery"
            is_recorded = phase == "training" or name in ("ReservationQuery", "Commit")
            if phase and site.name == "a" and is_recorded:
                await record_stop(f"{phase}-{name}")

        observer.on_record = record_entry
        if log.state.federation:
            await alliance.set_time(log.state.batch.next_test_time)
            await alliance.finish_queues(site_names)
        await alliance.run_next_round()
        observer.on_record = None

    await run_test_round("first")
    bases |= observer.replicas
    await run_test_round()
    await run_test_round("training")
    await alliance.run_next_round()
    await label_queue(a)
    await label_frames(b, 3, alliance.time)
    assert await b.queue.claim("absent_expert", alliance.time)
    await record_stop("mid_batch")
    backup = await read_items(b.store)

    queued = [item for item in (await c.queue.list_assignments())[0] if item.state == "queued"]
    rows = [(queued[0].frame, 1), (replace(queued[0].frame, unit=1, frame_id="new"), 1)]
    failure = mock.AsyncMock(side_effect=UnavailableError("killed"))
    with (
        mock.patch.object(LabelImporter, "_commit_import", failure),
        contextlib.suppress(UnavailableError),
    ):
        await c.queue.import_labels(rows)
    await record_stop("open_import")
    await c.queue.importer.wait_until_idle()

    await run_test_round(site_names="a")
    assert log.state.batch.is_late
    await record_stop("late")
    await label_queue(b)
    await label_frames(c, 4, alliance.time)
    assert await cancel_unanswered_picks(b.store, log.state, is_wait_served=True) == 1
    assert await cancel_unanswered_picks(c.store, log.state)
    await record_stop("cancelled")
    await run_test_round()
    replica = observer.replicas["b"]
    await delete_prefix(b.store, "")
    await restore_store(b.store, backup, pool_sequence=1, replica=replica)
    b.participant = b.create_participant()
    await record_stop("restored")
    await alliance.run_next_round()
    await record_stop("rejoined")

    versions = range(1, log.state.lineage.version + 1)
    classifiers = [await a.models.get_classifier(item) for item in versions]
    predictions = [
        predict_probabilities(item, draw_features(5, 4)).tolist() for item in classifiers
    ]
    data = msgspec.msgpack.encode({"stops": stops, "predictions": predictions})
    path.write_bytes(lzma.compress(data, preset=9))
    print(list(stops), len(data), len(versions))


if __name__ == "__main__":
    ReplicatedLog.__init__.__defaults__ = (100_000,)  # Frequent snapshots keep the logs short.
    sys.modules[ReplicatedLog.__module__].RETAINED_SNAPSHOT_COUNT = 1
    asyncio.run(write_fixture(Path(sys.argv[1])))
