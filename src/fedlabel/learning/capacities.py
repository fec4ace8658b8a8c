"""How many harmless picks each site's slots hold, from the federation file alone."""

import functools
import math

import numpy as np

from fedlabel.core.batches import Budget
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.mechanisms.slots import get_slot_noise
from fedlabel.learning import batching, slot_plans
from fedlabel.learning.calendars import get_daily_capacity
from fedlabel.learning.interface import SiteCapacities
from fedlabel.learning.reservations import deduct_quota
from fedlabel.learning.teams import select_teams

_MARGIN_STDS = 1.5
_SAFE_MARGIN_STDS = 2.5
_DIRECTED_SHARE = 0.85
"""Of a site's usual picks. The others are ordinary frames, which it cuts first."""
_MAX_BUSY_SHARE = 0.7


def _compute_safe_count(slot_count: float) -> float:
    """Return the Poisson mean that is `_SAFE_MARGIN_STDS` deviations below `slot_count`."""
    shift = _SAFE_MARGIN_STDS / 2
    return (math.sqrt(max(slot_count, 0) + shift**2) - shift) ** 2


def plan_capacities(federation: Federation, budget: Budget) -> SiteCapacities | None:
    """Return `None` if no site has experts. An optional site limits nobody."""
    is_on_call = batching.is_on_call_day(federation, budget.day)
    federation = select_teams(federation, budget, ()).federation
    round_count = len(batching.list_common_rounds(federation, budget.day)) if is_on_call else 0
    return _plan_capacities(federation, round_count) if federation.staffed_members else None


@functools.lru_cache(maxsize=32)
def _plan_capacities(federation: Federation, round_count: int) -> SiteCapacities:
    """`round_count` is that of a day's draws with blanks, or 0 with fillers."""
    federation = deduct_quota(federation)
    members = federation.staffed_members
    if round_count:
        plan = slot_plans.plan_on_call_day(federation, round_count)
        draw_count = int(np.clip(plan.pick_count // slot_plans.MIN_PICK_COUNT, 1, round_count))
        allowances = plan.allowance_shares * federation.daily_label_budget
        margin = get_slot_noise(federation.privacy, False).compute_day_margin(draw_count)
        slot_counts = np.minimum(allowances, list(map(get_daily_capacity, members))) - margin
        loads = plan.pick_count / draw_count, plan.class_limit / draw_count
        draw_slot_counts = slot_plans.count_round_slots(federation, *loads)
        draw_slot_counts -= get_slot_noise(federation.privacy, False).compute_cutoff_margin()
    else:
        plan, draw_count = slot_plans.plan_filled_batch(federation), 1
        margin = get_slot_noise(federation.privacy, True).compute_cutoff_margin()
        slot_counts = draw_slot_counts = plan.slot_counts - margin
    is_pacing = slot_plans.mark_pacing_sites(federation)
    shares = slot_plans.compute_site_shares(federation)
    slot_counts = np.maximum(slot_counts[is_pacing], 1)
    counts = np.maximum(
        slot_counts - plan.class_limit - _MARGIN_STDS * np.sqrt(slot_counts),
        _DIRECTED_SHARE * plan.pick_count * shares[is_pacing],
    )
    safe_count = max(_compute_safe_count(slot_counts.min()), slot_plans.MIN_PICK_COUNT)
    return SiteCapacities(
        dict(zip((site.name for site in federation.pacing_members), counts.tolist(), strict=True)),
        float(max(plan.pick_count, 1)),
        safe_count / draw_count,
        max(_compute_safe_count(draw_slot_counts[is_pacing].min()), safe_count / draw_count),
        draw_count,
        float(shares.max()),
        draw_count * federation.timing.round_seconds <= _MAX_BUSY_SHARE * SECONDS_PER_DAY,
    )
