"""The slots that draws reserve for operators' requests. See journal/operator-picks.md."""

import functools
import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.federation import Federation
from fedlabel.errors import InvalidInputError
from fedlabel.learning.calendars import compute_daily_slot_count, get_frame_seconds

_MAX_QUOTA_SHARE = 0.25
"""Of a site's day, and of its equal share of the budget."""


def _get_reserved_quota(federation: Federation) -> int:
    """Manual rounds have no padding, so their requests take ordinary slots."""
    return 0 if federation.timing.manual_rounds else federation.request_quota


def validate_request_quota(federation: Federation) -> None:
    if not (members := federation.staffed_members) or not _get_reserved_quota(federation):
        return
    counts = [
        compute_daily_slot_count(site, federation.timing) for site in federation.pacing_members
    ]
    max_quota = int(_MAX_QUOTA_SHARE * min(*counts, federation.daily_label_budget / len(members)))
    if federation.request_quota > max_quota:
        raise InvalidInputError(
            f"daily_request_quota must be at most {max_quota}, a quarter of the smallest team's "
            f"day or of a site's share of daily_label_budget, not {federation.request_quota}"
        )


@functools.lru_cache(maxsize=32)
def deduct_quota(federation: Federation) -> Federation:
    """Return the budget and the capacities that remain for picks and fillers, with no quota."""
    if not (quota := _get_reserved_quota(federation)):
        return federation
    timing, reserved_count = federation.timing, quota * len(federation.staffed_members)
    members = tuple(
        replace(
            site,
            daily_label_capacity=max(1, int(compute_daily_slot_count(site, timing)) - quota),
            frame_seconds=get_frame_seconds(site, timing),
        )
        if site.has_experts
        else site
        for site in federation.members
    )
    budget = max(1, federation.daily_label_budget - reserved_count)
    return replace(federation, members=members, daily_label_budget=budget, daily_request_quota=0)


def add_quota_shares(federation: Federation, shares: np.ndarray) -> np.ndarray:
    """Convert each site's share of the remaining budget to its share of the whole budget."""
    quota_share = _get_reserved_quota(federation) / federation.daily_label_budget
    return np.asarray(quota_share + shares * max(0, 1 - quota_share * len(shares)))


def count_reserved_slots(federation: Federation, draw_index: int, draw_count: float) -> int:
    """Spread the quota evenly over the `draw_count` draws that are planned for a day."""
    count, quota = max(1, int(draw_count)), _get_reserved_quota(federation)
    start, stop = (math.ceil(quota * min(i, count) / count) for i in (draw_index, draw_index + 1))
    return stop - start
