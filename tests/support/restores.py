"""Backups and restores of in-process sites."""

from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.backup.store import restore_store
from fedlabel.services.site.labels.copies import EventCopier, MemoryCopy
from fedlabel.storage.store.interface import iterate_items
from tests.support.charges import RecordObserver, run_round
from tests.support.protocol import (
    create_alliance,
)


async def create_backup(site):
    return [item async for item in iterate_items(site.store, "")]


async def copy_events(site):
    """Return the records that the workers of `site` would hold."""
    await EventCopier(site.store, target := MemoryCopy()).copy_records()
    return target.records


async def restore_backup(
    site, backup, is_store_lost=True, replica=None, accepts_uploads=False, copied_records=None
):
    if is_store_lost:
        await delete_prefix(site.store, "")
    membership = site.name, site.get_federation()
    sequence = await site.pool.get_sequence()
    await restore_store(
        site.store, backup, sequence, replica, accepts_uploads, membership, copied_records
    )
    site.participant = site.create_participant()


async def start_alliance(**options):
    """Return an alliance whose first batch is labeled, its observer, site a, and a's labels."""
    alliance = create_alliance(**options)
    observer = RecordObserver(alliance)
    await run_round(alliance)
    labels = (await alliance.finish_queues())["a"]
    assert labels
    return alliance, observer, alliance.sites["a"], labels


def list_contributions(record, query_type):
    return [paid for query, paid in record.list_paid_queries() if isinstance(query, query_type)]


def list_trained_units(records):
    paid = [item for record in records for item in list_contributions(record, LabelQuery)]
    return {unit for item in paid for unit in item.units.tolist()}
