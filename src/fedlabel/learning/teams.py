"""Which of a round's teams get slots in its draw. See journal/optional-sites.md."""

from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.batches import Budget
from fedlabel.core.federation import Federation
from fedlabel.learning import slot_plans

_MIN_BATCH_SHARE = 0.3
_MAX_SHRINK_FACTOR = 0.95
_MIN_POOL_SHARE = 1 / 3
"""A lower one would make the tails long, and their picks little better than fillers."""


class Teams(NamedTuple):
    federation: Federation
    """It has experts only at the sites that get slots, and the budget that their plan may use."""
    daily_label_budget: int
    """That of all sites."""


def select_teams(federation: Federation, budget: Budget, late_sites: Collection[str]) -> Teams:
    """Late sites keep their part of the budget.

    If the rest is too small for all optional teams, these take turns by day.
    """
    total = federation.daily_label_budget
    reserved_count = sum(budget.get_site(name).claim_count for name in late_sites)
    federation = _remove_experts(federation, late_sites)
    return Teams(_limit_budget(federation, budget, total - reserved_count), total)


def select_pacing_teams(federation: Federation) -> Federation:
    names = {site.name for site in federation.pacing_members}
    return _remove_experts(federation, {site.name for site in federation.staffed_members} - names)


def fit_filled_batch(teams: Teams, budget: Budget) -> Teams:
    """Shrink the batch until it fits beside what other slots of optional sites may cost today."""
    federation, min_count = teams.federation, teams.federation.daily_label_budget * _MIN_BATCH_SHARE
    while any(site.is_optional for site in federation.members):
        names = [site.name for site in federation.staffed_members]
        slot_counts = slot_plans.plan_filled_draw(
            federation, budget.draw_count
        ).slot_counts.tolist()
        bound = budget.compute_claim_bound(dict(zip(names, slot_counts, strict=True)))
        if (excess_count := bound - teams.daily_label_budget) <= 0:
            return teams._replace(federation=federation)
        count = federation.daily_label_budget - excess_count
        count = min(count, int(federation.daily_label_budget * _MAX_SHRINK_FACTOR))
        if count < min_count:
            break
        federation = _limit_budget(federation, budget, count)
    return teams


def _limit_budget(federation: Federation, budget: Budget, label_count: int) -> Federation:
    if label_count != federation.daily_label_budget:
        federation = replace(federation, daily_label_budget=max(1, label_count))
    if len(federation.pacing_members) == len(federation.staffed_members):
        return federation
    names = [site.name for site in federation.staffed_members if site.is_optional]
    count = slot_plans.count_affordable_optional_sites(federation)
    # A hash orders them anew each day, so that lateness and the weekdays favour no site.
    names.sort(key=lambda name: codec.compute_digest((budget.period_index, name)))
    return _remove_experts(federation, names[count:])


def _remove_experts(federation: Federation, names: Collection[str]) -> Federation:
    members = tuple(
        replace(site, expert_count=0) if site.name in names else site for site in federation.members
    )
    return replace(federation, members=members) if names else federation


def compute_pool_share(federation: Federation, site_names: Collection[str]) -> float:
    """Return the part of the picks that falls to `site_names`. The pool's sums count all sites."""
    shares = slot_plans.compute_site_shares(federation)
    is_omitted = [site.name not in site_names for site in federation.staffed_members]
    return max(_MIN_POOL_SHARE, 1 - float(shares[is_omitted].sum()))
