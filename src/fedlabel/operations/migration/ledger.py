"""Moves a ledger of format 2 or 3 to the current budgets. See journal/migration-privacy.md."""

import functools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import (
    FULL_WEIGHT,
    SLOT_DELTA_SHARE,
    Purpose,
    compute_budgets,
    compute_renyi_cap,
    rho_to_charge,
)
from fedlabel.core.accounts import ReducedWeights
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.ledger import Contribution, Ledger
from fedlabel.operations.migration.old_log import convert_fields
from fedlabel.services.worker.ledger_replica import LedgerReplica

COUNT_PERCENTAGE = 26
COUNT_DELTA_SHARE = 0.15
"""Counts that were charged that percentage of the cap have also spent this share of delta."""
UNKNOWN_INDEX = -1
"""The `lost_step_index` of a release before 0.3.0, which did not record it."""
_OLD_PERCENTAGES = {
    Purpose.STATISTICS: (12,),
    Purpose.TAILS: (22,),
    Purpose.SLOTS: (4, 5),
    Purpose.TRAINING: (57,),
}
_MERGED_PURPOSES = ("budget", "barrier")


def compute_old_budgets(settings: PrivacySettings) -> dict[Purpose, int]:
    """`Purpose.SLOTS` stands for the budgets of the count and the barrier."""
    total = rho_to_charge(compute_renyi_cap(settings)[1])
    return {
        purpose: sum(total * percentage // 100 for percentage in percentages)
        for purpose, percentages in _OLD_PERCENTAGES.items()
    }


def compute_old_weight(settings: PrivacySettings) -> float:
    """Return the weight at which a new label account spends at most the old training budget."""
    old, new = compute_old_budgets(settings), compute_budgets(settings)
    return math.sqrt(min(1, old[Purpose.TRAINING] / new[Purpose.TRAINING]))


def compute_delta_charge(delta_share: float, settings: PrivacySettings) -> int:
    """Return the charge that a unit must leave unspent to use `delta_share` more of delta."""
    order, _ = compute_renyi_cap(settings)
    epsilon = -math.log1p(-delta_share / (1 - SLOT_DELTA_SHARE)) / (order - 1)
    return rho_to_charge(epsilon / order) + 1


def decode_ledger(fields: dict[str, Any]) -> tuple[Ledger, Contribution]:
    """Return the ledger with the purposes of `compute_old_budgets`, and its reserved picks."""
    charges = dict(fields.get("max_charges", {}))
    if slot_charge := sum(charges.pop(name, 0) for name in _MERGED_PURPOSES):
        charges[Purpose.SLOTS.value] = slot_charge
    reserved = convert_fields(fields.get("reserved", {}), Contribution)
    index = fields.get("lost_step_index", fields.get("label_loss_index"))
    changes = {"max_charges": charges, "lost_step_index": UNKNOWN_INDEX if index is None else index}
    return convert_fields(fields | changes, Ledger), reserved


def bound_lost_steps(ledger: Ledger, next_index: int) -> Ledger:
    """A restore that has retired the pool may have lost any label step up to `next_index`."""
    if ledger.lost_step_index != UNKNOWN_INDEX:
        return ledger
    return replace(ledger, lost_step_index=next_index + 1 if ledger.retired_sequence else 0)


def convert_ledger(
    old: Ledger, reserved: Contribution, round_index: int, settings: PrivacySettings
) -> Ledger:
    """The commit of `reserved` may have been applied in part, so they pay for both outcomes."""
    budgets, old_budgets = compute_budgets(settings), compute_old_budgets(settings)
    tail_budget = budgets[Purpose.TAILS]
    # A tail charge may have been for a refused count. A draw now needs that part of delta too.
    delta_share = COUNT_DELTA_SHARE * tail_budget / sum(budgets.values()) * 100 / COUNT_PERCENTAGE
    surcharge_rate = compute_delta_charge(delta_share, settings) / tail_budget

    def add_surcharge(charges: np.ndarray) -> np.ndarray:
        surcharges = np.ceil(np.minimum(charges, tail_budget) * surcharge_rate).astype(np.int64)
        return np.asarray(charges + surcharges)

    units = old.units.add_step(round_index, reserved.units, reserved.charges, is_assigned=True)
    charges = np.where(units.is_assigned, units.charges, add_surcharge(units.charges))
    loss_round_index, lost_charge = old.lost_tail_charge
    lost_charge, retired_sequence = int(add_surcharge(np.array(lost_charge))), old.retired_sequence
    if lost_charge > tail_budget:  # No unit of that round's pool could pay for a slot.
        lost_sequence = old.pins.get_first_sequence(loss_round_index + 1) - 1
        lost_charge, retired_sequence = 0, max(retired_sequence, lost_sequence)
    spent = dict.fromkeys(Purpose, 0) | old.max_charges
    if len(reserved.units):
        spent[Purpose.SLOTS] = old_budgets[Purpose.SLOTS]
    # What labels may still spend of their tail budgets is reported now, because no step will.
    if len(reserved.units) or np.any(old.labels.limits > old_budgets[Purpose.TRAINING]):
        spent[Purpose.TAILS] = old_budgets[Purpose.TAILS]
    total = spent[Purpose.TAILS] + spent[Purpose.SLOTS]
    spent[Purpose.TAILS] = min(max(spent[Purpose.TAILS], int(charges.max(initial=0))), tail_budget)
    spent[Purpose.SLOTS] = max(spent[Purpose.SLOTS], total - spent[Purpose.TAILS])
    if spent[Purpose.SLOTS]:  # As after a draw. This also covers what exceeds the slot budget.
        spent[Purpose.TRAINING] = budgets[Purpose.TRAINING]
    totals = charges + units.is_assigned * old_budgets[Purpose.SLOTS]
    overdrawn_units = units.units[totals > tail_budget + budgets[Purpose.SLOTS]]
    overdrawn_units = np.setdiff1d(overdrawn_units, old.labels.units)  # Those keep their limits.
    weight = int(compute_old_weight(settings) * FULL_WEIGHT)
    weights = np.full(len(overdrawn_units), weight, np.int16)
    return replace(
        old,
        reduced_weights=ReducedWeights(overdrawn_units, weights),
        expired_unit_weight=weight if old.max_charges.get(Purpose.TAILS) else FULL_WEIGHT,
        units=replace(units, charges=charges),
        lost_tail_charge=(loss_round_index, lost_charge),
        retired_sequence=retired_sequence,
        max_charges={purpose: min(charge, budgets[purpose]) for purpose, charge in spent.items()},
    )


def is_old_replica(fields: dict[str, Any]) -> bool:
    return "reserved" in fields["ledger"]


def convert_replica(parts: Sequence[dict[str, Any]], settings: PrivacySettings) -> LedgerReplica:
    """Merge a whole replica with its later changes."""
    replicas = []
    for fields in parts:
        ledger, reserved = decode_ledger(fields["ledger"])
        replica = convert_fields(fields | {"ledger": {}}, LedgerReplica)
        replicas.append(replace(replica, ledger=ledger))
    replica = functools.reduce(LedgerReplica.apply_changes, replicas)
    if not is_old_replica(parts[-1]):
        return replica
    ledger = bound_lost_steps(replica.ledger, replica.position[0])
    ledger = convert_ledger(ledger, reserved, replica.position[1], settings)
    return replace(replica, ledger=ledger)
