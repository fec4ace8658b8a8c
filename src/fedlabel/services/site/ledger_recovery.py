"""The ledger with which a restored site rejoins. See docs/storage.md.

The newest surviving ledger is either the restored store's or a worker's replica. Every unit is
charged the public maximum of the steps that follow it.
"""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import compute_budgets
from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.entries import Abort, Step, list_queries
from fedlabel.core.ledger import Ledger
from fedlabel.core.mechanisms.slots import DayCounts
from fedlabel.core.mechanisms.sums import BOUND_SCALE, TailQuery
from fedlabel.core.messages import Proposal
from fedlabel.core.state import LogTail, PublicState
from fedlabel.services.site.labels.assignments import parse_units
from fedlabel.services.site.labels.training import retire_units
from fedlabel.services.site.ledger_replication import create_replica, get_label_bounds
from fedlabel.services.site.restore import publish_saved_labels
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.worker.ledger_replica import LedgerReplica
from fedlabel.services.worker.manifest import ManifestStore
from fedlabel.storage.node.accounts import ACCOUNTS_KEY, FALLBACK_ACCOUNTS_KEY
from fedlabel.storage.store.interface import Store


def charge_lost_steps(
    labels: LabelAccounts, start_bounds: tuple[int, int], current: PublicState
) -> LabelAccounts:
    """Charge each label the most that the label steps since `start_bounds` can have cost it."""
    charge, decay = map(float, np.subtract(get_label_bounds(current), start_bounds))
    if not (charge or decay):
        return labels
    remaining = (labels.limits - labels.charges) * math.exp(-decay / BOUND_SCALE)
    remaining = np.maximum(0, (remaining - charge * BOUND_SCALE) * (1 - 1e-12))
    return replace(labels, charges=labels.limits - remaining.astype(np.int64))


def has_lost_label_steps(ledger: Ledger, start: PublicState) -> bool:
    """Return whether an earlier restore may have lost label steps that follow `start`."""
    return ledger.lost_step_index > start.next_index


async def recover_ledger(
    store: Store,
    site_name: str,
    backup: SiteState,
    current: PublicState,
    last_proposals: list[Proposal],
    is_attested: bool,
    min_version: int,
) -> Ledger:
    """Unless `current` `is_attested`, any number of steps may have followed it.

    No model version before `min_version` includes a label of the site.
    """
    restore, own = backup.restore, create_replica(backup)
    assert restore is not None
    newest = max(own, restore.replica or own, key=lambda replica: replica.position)
    if newest.position[0] > current.next_index:  # The alliance has lost an answered step too.
        newest, is_attested = own, False
    tail_charge = _bound_tail_charge(newest, current, last_proposals)
    has_lost_charges = newest.position[0] < current.next_index
    if (lost := _find_lost_step(site_name, newest, current)) is not None:
        charge, decay = np.subtract(get_label_bounds(current), lost.label_bounds).tolist()
        newest = create_replica(SiteState(current, newest.ledger))
        newest, tail_charge = replace(newest, label_bounds=(charge, decay)), lost.tail_charge
        has_lost_charges = bool(lost.digests)
    # The store reaches into the aborted round, so it has every correction that the round could use.
    has_all_corrections = (
        is_attested
        and restore.replica is not None
        and restore.replica.position <= own.position
        and _bound_tail_charge(own, current, last_proposals) is not None
    )
    sequence = restore.sequence
    has_all_accounts = is_attested and newest.has_label_cutoff and tail_charge is not None
    has_all_steps = is_attested and newest.label_bounds == get_label_bounds(current)
    saved = await publish_saved_labels(
        store, site_name, backup, current, min_version, newest.ledger if has_all_steps else None
    )
    ledger = await _recover_labels(
        store, backup, saved, newest, current, is_attested, has_all_corrections, has_all_accounts
    )
    # A replica from before an upgrade lacks the weights that the migration has set.
    weights = backup.ledger.reduced_weights
    weights = weights.select_rows(~newest.ledger.labels.find_rows(weights.units)[1])
    ledger = replace(ledger, reduced_weights=weights.add_rows(ledger.reduced_weights))
    if tail_charge is None and restore.accepts_uploads:
        # The workers were rolled back, so they may lack uploads that the lost rounds have used.
        manifest = await ManifestStore(store, dict).update(
            lambda manifest: replace(manifest, suspended_at=float(current.time))
        )
        sequence = manifest.sequence
    if tail_charge is None and (accounts := await store.get(FALLBACK_ACCOUNTS_KEY)):
        await store.commit({}, {ACCOUNTS_KEY: accounts.value})  # They may lack revocations too.
    if tail_charge is None or not is_attested:
        ledger = replace(ledger, retired_sequence=max(sequence, ledger.pins.get_last_sequence()))
    elif tail_charge:
        tail_charge += ledger.get_lost_tail_charge(current)
        ledger = replace(ledger, lost_tail_charge=(current.round_index, tail_charge))
    if not is_attested or has_lost_charges or ledger.pending_draw:
        # Some charges are unknown, and the reported spend must not understate them.
        ledger = replace(ledger, max_charges=compute_budgets(current.get_federation().privacy))
    if ledger.pins.round_indexes[-1] < current.round_index:
        ledger = ledger.admit_uploads(current, sequence)
    ledger = ledger.commit_draw(current)  # It may have been committed, and delivered.
    if tail_charge is not None and is_attested:
        return ledger
    count = current.budget.get_site(site_name).drawn_count
    return replace(ledger, day_counts=(current.budget.period_index, DayCounts(count, count)))


def _find_lost_step(site_name: str, replica: LedgerReplica, current: PublicState) -> LogTail | None:
    """Return the step that an absent site may have answered after `replica`, or an empty tail.

    Return `None` if the site is not absent, or may have answered more. Neither the entry that ends
    a round nor a round without the site charges anything.
    """
    if site_name in current.get_federation().site_names:
        return None
    missing_count = current.departure_indexes.get(site_name, math.inf) - replica.position[0]
    if missing_count <= 1:
        return LogTail()
    tail = current.departure_tails.get(site_name, LogTail())
    return tail if missing_count < len(tail.digests) else None


def _bound_tail_charge(
    replica: LedgerReplica, current: PublicState, last_proposals: list[Proposal]
) -> int | None:
    """Bound a pool unit's charge after `replica`. Return `None` if picks may follow it."""
    (next_index, round_index), digest, actions = replica.position, current.head_digest, []
    for proposal in reversed(last_proposals):
        if proposal.digest == digest and proposal.entry.index >= next_index:
            digest = proposal.entry.previous_digest
            actions.append(proposal.entry.action)
    steps = [action for action in actions if isinstance(action, Step)]
    is_behind = next_index + len(actions) < current.next_index or round_index < current.round_index
    if is_behind or actions[: len(steps)] not in ([], [Abort()]):
        return None
    queries = list_queries(steps[0].query if steps else None)
    return sum(query.charge for query in queries if isinstance(query, TailQuery))


async def _recover_labels(
    store: Store,
    backup: SiteState,
    saved: LabelAccounts,
    newest: LedgerReplica,
    current: PublicState,
    is_attested: bool,
    has_all_corrections: bool,
    has_all_accounts: bool,
) -> Ledger:
    """Return the ledger of `newest` with an account for every label of the restored store."""
    assert backup.restore is not None
    ledger, start, bounds = newest.ledger, backup.public, newest.label_bounds
    used_units = np.setdiff1d(ledger.labels.units, backup.ledger.labels.units)
    first_lost_version = max(start.lineage.version + 1, backup.restore.copied_version)
    has_retired_labels = ledger.first_retained_version > first_lost_version
    if has_retired_labels or has_lost_label_steps(ledger, start):
        # A label without an account in `ledger` may have been trained on since the backup.
        bounds, has_all_accounts = get_label_bounds(start), False
        picks, old_picks = (
            item.units.units[item.units.is_assigned] for item in (ledger, backup.ledger)
        )
        used_units = np.union1d(used_units, np.setdiff1d(picks, old_picks))
        expired_sequence = max(ledger.retired_sequence, int(ledger.pins.sequences[0]))
        ledger = replace(ledger, retired_sequence=expired_sequence)
    saved = backup.ledger.labels.add_labels(saved)
    labels = charge_lost_steps(ledger.labels, newest.label_bounds, current)
    labels = labels.add_rows(charge_lost_steps(saved, bounds, current))
    if not is_attested:
        labels = replace(labels, charges=labels.limits)
    if bounds != get_label_bounds(current) or not is_attested:
        # An answer without a class may have been corrected after the backup, and then trained on.
        is_spent = (labels.charges >= labels.limits) & (labels.versions > current.lineage.version)
        unlabeled_ids = (
            [] if has_all_corrections or has_all_accounts else backup.restore.unlabeled_ids
        )
        await retire_units(store, np.union1d(parse_units(unlabeled_ids), labels.units[is_spent]))
    loss_index = ledger.lost_step_index
    if newest.label_bounds != get_label_bounds(current):
        loss_index = max(loss_index, current.next_index)
    return replace(
        ledger,
        labels=labels.select_rows(labels.versions >= ledger.first_retained_version),
        imported_units=np.union1d(ledger.imported_units, used_units),
        lost_step_index=loss_index if is_attested else current.next_index + 1,
    )
