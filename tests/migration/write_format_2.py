"""Writes format_2.xz. Run it in a checkout of release 0.2.0, whose modules it imports:

PYTHONPATH=. .venv/bin/python PATH/write_format_2.py PATH/format_2.xz
"""

import asyncio
import lzma
import sys
from collections import Counter
from pathlib import Path

import msgspec
from fedlabel.core.mechanisms.reservation import ReservationQuery
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.operations.backup.alliance import read_checkpoint
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.backup.store import restore_store
from fedlabel.storage.store.interface import iterate_items
from fedlabel.storage.store.log import ReplicatedLog
from tests.support.charges import RecordObserver
from tests.support.pools import draw_features
from tests.support.protocol import create_alliance, create_member

FRAME_COUNT = 2500
SKIPPED_STEPS = ("scale", ".variance", ".covariance", "start", "strata", "thresholds")


async def read_items(store):
    return [item async for item in iterate_items(store, "")]


async def describe_site(site, records):
    spent = Counter()
    for record in records:
        if not isinstance(record.proposal.entry.action.query, ReservationQuery):
            paid = record.contribution
            spent.update(dict(zip(paid.units.tolist(), paid.charges.tolist(), strict=True)))
    return {
        "items": await read_items(site.store),
        "state": codec.encode(await site.participant.log.refresh()),
        "checkpoint": codec.encode(await read_checkpoint(site.store, site.name)),
        "epsilon": (await site.participant.get_privacy_report()).epsilon_spent,
        "unit_charges": sorted(spent.items()),
    }


async def write_fixture(path):
    members = (*map(create_member, "abc"), create_member("d", closed_weekdays=("sun",)))
    options = {"learning_rate": 0.8, "ramp_days": 2.0}
    alliance = create_alliance(
        members, FRAME_COUNT, is_scheduled=True, learner_options=options, daily_label_budget=700
    )
    observer, log, stops = RecordObserver(alliance), alliance.driver.log, {}

    async def record_stop(name):
        stops[name] = {
            "items": await read_items(alliance.store),
            "state": codec.encode(log.state),
            "federation": codec.encode(alliance.federation),
            "sites": {
                site.name: await describe_site(site, observer.answers[site.name])
                for site in alliance.sites.values()
            },
        }

    async def run_test_round(phase=None, site_names=None):
        """Stop where site a has stored an entry that the other sites lack."""

        async def record_entry(site, record):
            if phase and site.name == "a":
                action = record.proposal.entry.action
                query = getattr(action, "query", action)
                if not (name := getattr(query, "name", type(query).__name__)).endswith(
                    SKIPPED_STEPS
                ):
                    await record_stop(f"{phase}-{name}")

        observer.on_record = record_entry
        if log.state.federation:
            await alliance.set_time(log.state.batch.next_test_time)
            await alliance.finish_queues(site_names)
        await alliance.run_next_round()

    await run_test_round("first")
    await record_stop("open")
    assert await alliance.sites["b"].queue.claim("absent_expert", alliance.time)
    while len(log.state.cohorts.ages) < 2:
        await run_test_round()
    await record_stop("new_cohort")
    backup = await read_items(alliance.sites["b"].store)
    await run_test_round(site_names="abd")
    assert log.state.batch.is_late
    await record_stop("late")
    await run_test_round("training")
    await alliance.set_time(log.state.batch.next_test_time)
    await alliance.finish_queues()
    await record_stop("finished")
    alliance.federation = replace(alliance.federation, suspended_sites=("d",))
    await run_test_round("leaving")
    await run_test_round(site_names="abc")
    await run_test_round(site_names="abc")
    await record_stop("suspended")
    site = alliance.sites["b"]
    await delete_prefix(site.store, "")
    await restore_store(site.store, backup, pool_sequence=1)
    site.participant = site.create_participant()
    await record_stop("restored")

    versions = range(1, log.state.lineage.version + 1)
    classifiers = [await alliance.sites["a"].models.get_classifier(item) for item in versions]
    predictions = [
        predict_probabilities(item, draw_features(5, 4)).tolist() for item in classifiers
    ]
    data = msgspec.msgpack.encode({"stops": stops, "predictions": predictions})
    path.write_bytes(lzma.compress(data, preset=9))
    print(list(stops))


if __name__ == "__main__":
    ReplicatedLog.__init__.__defaults__ = (40_000,)  # Frequent snapshots keep the logs short.
    sys.modules[ReplicatedLog.__module__].RETAINED_SNAPSHOT_COUNT = 1
    asyncio.run(write_fixture(Path(sys.argv[1])))
