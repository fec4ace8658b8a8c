"""What a site's operator sees of the ledger and the protocol. None of it leaves the site."""

import msgspec
import numpy as np

from fedlabel.core.accounting import Purpose, charge_to_rho, compute_budgets, compute_epsilon
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.ledger import Ledger
from fedlabel.core.messages import Versions
from fedlabel.services.protocol.batch_status import BatchStatus, describe_batch
from fedlabel.services.site.labels.assignments import count_states
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.site.slot_queue import read_slot_progress
from fedlabel.storage.store.interface import Store

_EXHAUSTED_SHARE = 0.99
_PURPOSE_TITLES = {"tails": "selection"}


class PurposeSpend(msgspec.Struct, frozen=True):
    rho_spent: float
    rho_cap: float
    title: str


class PrivacyReport(msgspec.Struct, frozen=True):
    """`epsilon_spent` bounds every unit's spend: it adds up the maximum of each purpose."""

    epsilon_spent: float
    epsilon_cap: float
    delta: float
    spend_by_purpose: dict[str, PurposeSpend]
    exhausted_unit_count: int
    """Unassigned units that have spent their budget for tail sums. They can still be picked."""
    is_provisional: bool = False
    """The spend is unknown until a restore has recovered the ledger. The caps stand in for it."""


class ParticipantStatus(msgspec.Struct, frozen=True):
    log_length: int
    round_index: int | None
    """The open round, or else the last one."""
    is_round_open: bool
    model_version: int | None
    coverage: float
    admitted_sequence: int
    """The last pool sequence that rounds can select from."""
    is_restored: bool
    last_refusal: str | None
    versions: Versions
    batch: BatchStatus | None
    is_blocking_batch: bool
    """The batch is late, and this site has slots left."""
    slot_count: int
    """The site's slots that no expert has taken yet, with the blanks."""
    today_slot_count: int
    """Those of them that fit in the rest of the UTC day's allowance."""
    has_coverage: bool = True
    """False until a round has selected frames or missed a shard. `coverage` is 1 until then."""
    is_late: bool = False
    """A batch has closed without this site's team, which still has slots of it."""


def create_privacy_report(ledger: Ledger, settings: PrivacySettings) -> PrivacyReport:
    budgets = compute_budgets(settings)
    charges = {purpose: ledger.max_charges.get(purpose, 0) for purpose in budgets}
    is_exhausted = ledger.units.charges > _EXHAUSTED_SHARE * budgets[Purpose.TAILS]
    return PrivacyReport(
        epsilon_spent=compute_epsilon(sum(charges.values()), settings),
        epsilon_cap=settings.epsilon,
        delta=settings.delta,
        spend_by_purpose={
            purpose.value: PurposeSpend(
                charge_to_rho(charge),
                charge_to_rho(budgets[purpose]),
                _PURPOSE_TITLES.get(purpose.value, purpose.value),
            )
            for purpose, charge in charges.items()
        },
        exhausted_unit_count=int(np.count_nonzero(is_exhausted & ~ledger.units.is_assigned)),
    )


async def read_status(
    store: Store,
    site_name: str,
    state: SiteState,
    time: float,
    versions: Versions,
    last_refusal: str | None,
) -> ParticipantStatus:
    public, batch = state.public, describe_batch(state.public)
    slot_count, today_count = await read_slot_progress(store, time)
    if not public.batch.is_timed:
        # A commit writes the picks before their slots.
        slot_count = min(slot_count, (await count_states(store)).queued_count)
    is_awaited = public.batch.is_waiting_for(site_name, public.time)
    return ParticipantStatus(
        log_length=public.next_index,
        round_index=public.round_index if public.next_index else None,
        is_round_open=public.round is not None,
        model_version=public.lineage.version or None,
        coverage=state.coverage,
        admitted_sequence=state.ledger.pins.get_last_sequence(),
        is_restored=state.restored_sequence is not None,
        last_refusal=last_refusal,
        versions=versions,
        batch=batch,
        is_blocking_batch=bool(batch and batch.is_late and slot_count and is_awaited),
        slot_count=slot_count,
        today_slot_count=min(slot_count, today_count),
        has_coverage=public.assigned_estimate > 0 or state.coverage < 1,
        is_late=site_name in public.backlogs and slot_count > 0,
    )
