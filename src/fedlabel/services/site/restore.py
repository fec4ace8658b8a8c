"""Makes a site store that was loaded from a backup safe to use. See docs/storage.md."""

import math
import secrets
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.ledger import Contribution, Ledger
from fedlabel.core.mechanisms.sums import BOUND_SCALE
from fedlabel.core.state import PublicState
from fedlabel.services.site.assignments import (
    CLAIM_PREFIX,
    CUTOFF_KEY,
    DISCARDED_PREFIX,
    QUEUE_PREFIX,
    REGRESSION_KEY,
    REVIEW_PREFIX,
    UNPUBLISHED_PREFIX,
    Assignment,
    format_assignment_id,
    resolve_imports,
    update_assignments,
)
from fedlabel.services.site.preparation import find_preparation_revision
from fedlabel.services.site.progress import list_indexed_ids
from fedlabel.services.site.records import RestoreRecord, SavedLabel
from fedlabel.services.site.round_outputs import publish_labels
from fedlabel.services.site.state import SiteState, open_site_log
from fedlabel.storage.store.interface import Store, iterate_items

_RESTORE_ID_BYTES = 16


async def mark_restored(
    store: Store, pool_sequence: int, later_answers: Sequence[Assignment] = ()
) -> None:
    """Call before any server starts. The revisions in `store` must be those of the backup.

    Open assignments are cancelled, because an expert may have received or labeled them after the
    backup. `later_answers` have survived elsewhere, and replace the backup's records.
    """
    log = open_site_log(store)
    state = await log.refresh()
    record = await create_restore_record(store, state, pool_sequence, later_answers)
    for prefix in QUEUE_PREFIX, CLAIM_PREFIX:
        await update_assignments(store, await list_indexed_ids(store, prefix), _cancel_assignment)
    # The cutoff keeps experts from replacing a label that a lost round may have used.
    await log.append(state, record, writes={REGRESSION_KEY: None, CUTOFF_KEY: b""})


async def create_restore_record(
    store: Store, state: SiteState, pool_sequence: int, later_answers: Sequence[Assignment] = ()
) -> RestoreRecord:
    """Store `later_answers`, and list every answer that a lost step may have trained on."""
    offsets = await _compute_version_offsets(store, state)
    by_id = {item.assignment_id: item for item in later_answers}
    offsets |= dict.fromkeys(item.frame.unit for item in later_answers)
    await update_assignments(store, list(by_id), lambda assignment_id, _: by_id[assignment_id])
    indexed = await _read_unpublished(store)
    labels = [
        SavedLabel(item.frame.unit, item.label, not item.was_published, offsets[item.frame.unit])
        for item in indexed
        if item.label is not None and item.first_model_version is None
    ]
    unlabeled_ids = [item.assignment_id for item in indexed if item.label is None]
    for prefix in REVIEW_PREFIX, DISCARDED_PREFIX:
        unlabeled_ids += await list_indexed_ids(store, prefix)
    restore_id = secrets.token_bytes(_RESTORE_ID_BYTES)
    return RestoreRecord(pool_sequence, restore_id, labels, unlabeled_ids)


def _cancel_assignment(_: str, old: Assignment | None) -> Assignment | None:
    return replace(old, state="cancelled") if old and old.state in ("queued", "claimed") else None


async def _read_unpublished(
    store: Store, label_revision: float = math.inf, import_revision: float = math.inf
) -> list[Assignment]:
    records = [
        codec.decode(item.value, Assignment)
        async for item in iterate_items(store, UNPUBLISHED_PREFIX)
        if item.revision < label_revision
    ]
    return await resolve_imports(store, records, min(label_revision, import_revision))


async def _compute_version_offsets(store: Store, state: SiteState) -> dict[int, int | None]:
    """Return the `SavedLabel.version_offset` of each unit with an unpublished label."""
    labels = {item.frame.unit: item.label for item in await _read_unpublished(store)}
    if state.restore:
        return dict.fromkeys(labels) | {
            item.unit: item.version_offset for item in state.restore.labels
        }
    public, cutoff = state.public, await store.get(CUTOFF_KEY)
    has_label_step, label_revision = bool(public.round and public.round.has_label_step), math.inf
    if cutoff and (has_label_step or cutoff.value == codec.encode(public.next_index)):
        label_revision = cutoff.revision
    import_revision = state.import_revision
    if public.round is None:
        import_revision = await find_preparation_revision(store, public.next_index)
    early = await _read_unpublished(store, label_revision, import_revision or math.inf)
    early_labels = {item.frame.unit: item.label for item in early}
    return {unit: 1 if early_labels.get(unit) == label else 2 for unit, label in labels.items()}


async def recover_ledger(
    store: Store, backup: SiteState, current: PublicState, is_attested: bool
) -> Ledger:
    """Return the ledger with which a site continues at `current` after it may have lost steps.

    Every unit of the restored pool is retired, and every label is charged the public maximum of
    the lost label steps. Unless `current` `is_attested`, any number of steps may have followed it.
    """
    restore, ledger = backup.restore, backup.ledger
    assert restore is not None
    labels = ledger.labels.add_labels(await _publish_saved_labels(store, backup, current))
    lost_charge = (current.label_charge_bound - backup.public.label_charge_bound) * BOUND_SCALE
    lost_decay = (current.label_decay_bound - backup.public.label_decay_bound) / BOUND_SCALE
    if lost_charge or lost_decay or not is_attested:
        remaining = (labels.limits - labels.charges) * math.exp(-lost_decay) - float(lost_charge)
        remaining = np.maximum(0, is_attested * remaining * (1 - 1e-12)).astype(np.int64)
        labels = replace(labels, charges=labels.limits - remaining)
        # An answer without a class may have been corrected after the backup, and then trained on.
        exhausted = labels.units[(remaining == 0) & (labels.versions > current.lineage.version)]
        retired_ids = {*restore.unlabeled_ids, *map(format_assignment_id, exhausted.tolist())}
        await update_assignments(store, sorted(retired_ids), _retire_answer)
    federation, batch, budget = current.get_federation(), current.batch, current.budget
    if batch.is_late or batch.find_due_test(current.time, True, federation.timing):
        # The batch's picks may have paid for a wait. They are cancelled, and it gets no new ones.
        ledger = replace(ledger, wait_slot_count=(batch.first_round_index, 0.0))
    return replace(
        ledger,
        labels=labels,
        retired_sequence=max(restore.sequence, ledger.pins.get_last_sequence()),
        reserved=Contribution(),
        # The site does not know its picks of this period. The next round starts a new one.
        assigned_count=(budget.period_index, budget.upper_bound - budget.carried_bound),
    )


def _retire_answer(_: str, old: Assignment | None) -> Assignment | None:
    return replace(old, is_retired=True) if old and not old.is_retired else None


async def _publish_saved_labels(
    store: Store, backup: SiteState, current: PublicState
) -> LabelAccounts:
    """Record the lost versions that include the backup's labels, and return their accounts."""
    assert backup.restore is not None
    saved, public, next_version = backup.restore.labels, backup.public, current.lineage.version + 1
    # A label after a round's cutoff misses a version only if that round has published one.
    cutoff_round_index = public.round_index + (public.round is None)
    is_version_missed = public.round is None or cutoff_round_index in current.lineage.rounds
    if public.round and next_version == public.lineage.version + 2:
        is_version_missed = current.published_lineage.rounds[-1] == cutoff_round_index
    offset_versions = {
        None: next_version,
        1: min(next_version, public.lineage.version + 1),
        2: min(next_version, public.lineage.version + 1 + is_version_missed),
    }
    versions = np.array([offset_versions[item.version_offset] for item in saved], np.int64)
    labels = backup.ledger.create_labels(
        current,
        units=np.array([item.unit for item in saved], np.uint64),
        labels=np.array([item.label for item in saved], np.int64),
        is_unused=np.array([item.is_unused for item in saved], np.bool_),
    )
    labels = replace(labels, versions=versions)
    for version in np.unique(versions[versions < next_version]).tolist():
        await publish_labels(store, labels, version)
    return labels
