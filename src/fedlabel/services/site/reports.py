"""What a site's operator sees of the ledger and the protocol. None of it leaves the site."""

import msgspec
import numpy as np

from fedlabel.core.accounting import Purpose, charge_to_rho, compute_budgets, compute_epsilon
from fedlabel.core.federation import PrivacySettings
from fedlabel.services.site.state import SiteState


class PurposeSpend(msgspec.Struct, frozen=True):
    rho_spent: float
    rho_cap: float


class PrivacyReport(msgspec.Struct, frozen=True):
    """`epsilon_spent` bounds every unit's spend: it adds up the maximum of each purpose."""

    epsilon_spent: float
    epsilon_cap: float
    delta: float
    spend_by_purpose: dict[str, PurposeSpend]
    exhausted_unit_count: int
    """Unassigned units that can no longer pay for narrow histograms. They can still be picked."""


class ParticipantStatus(msgspec.Struct, frozen=True):
    log_length: int
    round_index: int | None
    """The open round, or else the last one."""
    is_round_open: bool
    model_version: int | None
    coverage: float
    keep_probability: float
    is_restored: bool
    last_refusal: str | None


def create_privacy_report(state: SiteState, settings: PrivacySettings) -> PrivacyReport:
    budgets = compute_budgets(settings)
    charges = {purpose: state.max_charges.get(purpose, 0) for purpose in budgets}
    # A refused pick that overdraws its search share pays the excess from its budget share.
    excess = max(0, charges[Purpose.NARROW_SEARCH] - budgets[Purpose.NARROW_SEARCH])
    charges[Purpose.NARROW_SEARCH] -= excess
    charges[Purpose.BUDGET] = max(charges[Purpose.BUDGET], excess)
    exhausted_unit_count = 0
    if state.public.federation:
        is_exhausted = state.search.charges > state.compute_max_search_charge()
        exhausted_unit_count = int(np.count_nonzero(is_exhausted & ~state.search.is_assigned))
    return PrivacyReport(
        epsilon_spent=compute_epsilon(sum(charges.values()), settings),
        epsilon_cap=settings.epsilon,
        delta=settings.delta,
        spend_by_purpose={
            purpose.value: PurposeSpend(charge_to_rho(charge), charge_to_rho(budgets[purpose]))
            for purpose, charge in charges.items()
        },
        exhausted_unit_count=exhausted_unit_count,
    )


def create_status(state: SiteState, last_refusal: str | None) -> ParticipantStatus:
    round_indexes = state.public.cohorts.round_indexes
    return ParticipantStatus(
        log_length=state.public.next_index,
        round_index=int(round_indexes[-1]) if len(round_indexes) else None,
        is_round_open=state.public.round is not None,
        model_version=state.public.lineage.version or None,
        coverage=state.coverage,
        keep_probability=state.capacity.keep_probability,
        is_restored=state.restored_sequence is not None,
        last_refusal=last_refusal,
    )
