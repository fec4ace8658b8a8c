"""Makes a site store that was loaded from a backup safe to use."""

import time

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import compute_budgets
from fedlabel.core.ledger import Contribution, Ledger
from fedlabel.core.state import PublicState
from fedlabel.services.site.assignments import (
    CLAIM_PREFIX,
    GENERATION_KEY,
    QUEUE_PREFIX,
    REGRESSION_KEY,
    RESTORE_TIME_KEY,
    UNPUBLISHED_PREFIX,
    Assignment,
    update_assignments,
)
from fedlabel.services.site.records import RestoreRecord
from fedlabel.services.site.state import SiteState, open_site_log
from fedlabel.storage.store.interface import Store, iterate_items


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
    writes = {
        REGRESSION_KEY: None,
        RESTORE_TIME_KEY: codec.encode(restore_time),
        GENERATION_KEY: codec.encode(time.time_ns()),
    }
    await store.commit({}, writes)


def _cancel_assignment(_: str, old: Assignment | None) -> Assignment | None:
    return replace(old, state="cancelled") if old and old.state in ("queued", "claimed") else None


async def recover_ledger(store: Store, backup: SiteState, current: PublicState) -> Ledger:
    """Return the ledger with which a site continues at `current` after it may have lost steps.

    Every unit of the backup's pool is retired, and is reported as having spent all that it could.
    Every label of the backup is charged the public maximum of the lost label steps.
    """
    ledger, budgets = backup.ledger, compute_budgets(current.get_federation().privacy)
    restore = await store.get(RESTORE_TIME_KEY)
    assert restore is not None
    saved = [
        codec.decode(item.value, Assignment)
        async for item in iterate_items(store, UNPUBLISHED_PREFIX)
        if item.revision <= restore.revision
    ]
    new_labels = ledger.create_labels(
        current,
        units=np.array([item.frame.unit for item in saved], np.uint64),
        labels=np.array([item.label for item in saved], np.int64),
        is_unused=np.array([not item.was_published for item in saved], np.bool_),
    )
    labels = ledger.labels.add_labels(new_labels)
    lost_charge = (current.label_charge_bound - backup.public.label_charge_bound) << 32
    charges = np.minimum(labels.limits, labels.charges + min(lost_charge, sum(budgets.values())))
    ledger = ledger.set_labels(current, replace(labels, charges=charges))
    for purpose, budget in budgets.items():
        ledger = ledger.raise_max_charge(purpose, budget)
    return replace(
        ledger,
        retired_sequence=max(backup.restored_sequence or 0, ledger.pins.get_last_sequence()),
        reserved=Contribution(),
        # The site does not know how many frames it assigned today, so it counts the bound.
        assigned_count=(
            current.budget.period_index,
            current.budget.upper_bound - current.budget.carried_bound,
        ),
    )
