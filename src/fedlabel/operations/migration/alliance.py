"""Migrates an alliance store of release 0.1.0. A round that has begun is aborted.

The old entries are public, and stay until the next compaction.
"""

from msgspec.structs import replace

from fedlabel.operations.migration.old_log import (
    Entry,
    OldPublicState,
    decode_value,
    read_log,
    read_value,
)
from fedlabel.operations.migration.startup import find_old_head, serve_and_migrate
from fedlabel.operations.migration.states import convert_public_state
from fedlabel.services.coordinator.driver import open_alliance_log
from fedlabel.services.coordinator.rounds import RoundRegistry
from fedlabel.services.coordinator.server import run_coordinator
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.interface import Store


async def run_migrating_server(config: NodeConfig) -> None:
    await serve_and_migrate(config, run_coordinator, migrate_alliance_store)


async def migrate_alliance_store(store: Store) -> None:
    log = open_alliance_log(store)
    while found := await find_old_head(store):
        head, revision = found
        old, entries = await read_log(store, head, OldPublicState)
        for entry in entries:
            old.apply_entry(entry)
        last = decode_value(await read_value(store, "records", head.record_count - 1), Entry)
        is_step_unanswered = last.action.query is None and not len(last.total)
        state, writes = convert_public_state(old, 1 + is_step_unanswered), {}
        if old.round and (stored := await RoundRegistry(store).get_current()):
            note = "The round was aborted by the upgrade from release 0.1.0."
            summary = replace(
                stored.current.summary, state="aborted", finished_at=old.time, note=note
            )
            writes = stored.current.create_writes(summary)
        await log.initialize(state, head.record_count, [], revision, writes)
