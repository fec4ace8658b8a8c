"""Makes a site store that was loaded from a backup safe to use."""

from msgspec.structs import replace

from fedlabel import codec
from fedlabel.site.assignments import (
    CLAIM_PREFIX,
    QUEUE_PREFIX,
    REGRESSION_KEY,
    RESTORE_TIME_KEY,
    Assignment,
    update_assignments,
)
from fedlabel.site.records import RestoreRecord
from fedlabel.site.state import open_site_log
from fedlabel.store.interface import Store, iterate_items


async def mark_restored(store: Store, pool_sequence: int, restore_time: float) -> None:
    """Call before any site server starts on the restored `store`.

    Open assignments are cancelled, because an expert may have received or labeled them after the
    backup. If the alliance ran any step since the backup, the site also retires every unit up to
    `pool_sequence` when it next reaches the coordinator.
    """
    log = open_site_log(store)
    while (state := await log.refresh()).restored_sequence != pool_sequence:
        await log.append(state, RestoreRecord(pool_sequence))
    assignment_ids = [
        codec.decode(item.value, str)
        for prefix in (QUEUE_PREFIX, CLAIM_PREFIX)
        async for item in iterate_items(store, prefix)
    ]
    await update_assignments(store, assignment_ids, _cancel_assignment)
    await store.commit({}, {REGRESSION_KEY: None, RESTORE_TIME_KEY: codec.encode(restore_time)})


def _cancel_assignment(_: str, old: Assignment | None) -> Assignment | None:
    return replace(old, state="cancelled") if old and old.state in ("queued", "claimed") else None
