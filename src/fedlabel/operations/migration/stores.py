"""Migrates a store or a backup. One compare-and-swap on the log's head takes effect.

Everything before it is idempotent, so any number of servers may migrate at once, or be killed.
"""

import contextlib

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.operations.migration import format_1, format_3, labeling
from fedlabel.operations.migration.accounts import link_accounts
from fedlabel.operations.migration.assignments import convert_assignments
from fedlabel.operations.migration.held_out import date_test_file
from fedlabel.operations.migration.old_log import find_old_log, read_value
from fedlabel.operations.migration.states import convert_public_state, convert_site_state
from fedlabel.services.coordinator.driver import open_alliance_log
from fedlabel.services.coordinator.rounds import RoundRegistry
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.storage.store.interface import Store


async def migrate_alliance_store(store: Store) -> None:
    """The old entries are public, and stay until the next compaction."""
    log = open_alliance_log(store)
    while found := await find_old_log(store):
        old = (format_1 if found.format_version == 1 else format_3).replay_public_state(found)
        lag, writes = 2, {}
        with contextlib.suppress(UnavailableError):  # A migrated or rebuilt log may have no record.
            last = codec.decode(await read_value(store, "records", found.record_count - 1), dict)
            last = codec.decode(last["data"], dict) if "data" in last else last
            # Unless the last entry is an abort, every member has answered the one before it.
            lag -= {"abort", "aborted"}.isdisjoint(map(last["action"].get, ("type", "state")))
        if old.common.round and (stored := await RoundRegistry(store).get_current()):
            summary = replace(stored.current.summary, state="aborted", finished_at=old.common.time)
            note = "The round was aborted by the upgrade to a new release."
            writes = stored.current.create_writes(replace(summary, note=note))
        state = convert_public_state(old, found.format_version, lag)
        await log.initialize(state, found.record_count, [], found.head_revision, writes)


async def migrate_site_store(store: Store, site_name: str | None = None) -> None:
    """Omit `site_name` only for a copy from which nobody will claim: its queue gets no slots."""
    log = open_site_log(store)
    while found := await find_old_log(store):
        if found.format_version == 1:
            old = await format_1.replay_site_state(store, found)
        else:
            await convert_assignments(store)
            old = format_3.replay_site_state(found)
        picks = await labeling.read_untrained_picks(store)
        weights = await labeling.compute_weights(store, old, picks)
        if site_name:
            await labeling.write_queue_slots(store, site_name, old, picks, found.head_revision)
        state = await link_accounts(store, convert_site_state(old, found.format_version, weights))
        writes = {labeling.PLAN_KEY: None}
        # The next index, so that an old snapshot at the head is deleted with its frames.
        await log.initialize(state, found.record_count + 1, [], found.head_revision, writes)
    await convert_assignments(store)  # Before its first round, a site has no log.
    await date_test_file(store)
    await log.delete_compacted()
    await labeling.delete_obsolete_keys(store)
