"""How many picks the sites can safely finish in a given working time."""

import functools
import math
from collections.abc import Sequence

import numpy as np

from fedlabel.core.federation import Federation, Member
from fedlabel.core.mechanisms.barrier import UNCOUNTED_SLOT_COUNT, compute_wait_moments
from fedlabel.learning.calendars import (
    OPEN_PAGE_COUNT,
    compute_frame_seconds,
    compute_paced_slot_seconds,
    compute_slot_seconds,
    compute_staffed_seconds,
    compute_working_days,
    count_present_experts,
    get_daily_capacity,
    get_overrun_allowance,
)

_BATCH_MARGIN_STDS = 3.1
"""The site with the least slack is late in at most 0.1% of batches."""
_DAILY_BATCH_MARGIN_STDS = 4.7
"""One release for a whole day's total also needs room for the error of its plan."""
_DAY_MARGIN_STDS = 3.0
"""It exceeds its daily total in about 1% of five-day weeks."""
_MAX_START_SECONDS = 600
"""Experts on call start at a uniform time within this delay."""
_MAX_START_SLOTS = 200
"""A speed that only programs reach implies a shorter delay."""
_READ_FEATURE_COUNT = 192
"""Above it, the times for labels and for the pool grow in proportion."""
MAX_UNPLANNED_WIDTH_FACTOR = 3
"""A label file has at most 256 MiB, however wide its rows are."""
_RELEASE_SECONDS = 30
_UNPLANNED_HOLD_SECONDS = 42
"""A training round's doubled holds for unplanned work, at `_READ_FEATURE_COUNT` features."""


def compute_width_factor(federation: Federation) -> float:
    """Return the factor by which `feature_count` lengthens the reply holds for labels and pool."""
    return max(1, federation.feature_count / _READ_FEATURE_COUNT)


def get_release_delay(federation: Federation) -> float:
    """Return the seconds from a round's time until its picks are planned to be queued."""
    width_factor = min(compute_width_factor(federation), MAX_UNPLANNED_WIDTH_FACTOR)
    seconds = _RELEASE_SECONDS + _UNPLANNED_HOLD_SECONDS * (width_factor - 1)
    return min(seconds, federation.timing.round_seconds / 8)


def compute_site_days(
    federation: Federation, start_time: float, end_times: Sequence[int] | np.ndarray
) -> np.ndarray:
    """Return the staffed sites' working days, as `[len(end_times), site_count]`."""
    members, times = federation.staffed_members, np.asarray(end_times)
    return np.column_stack([compute_working_days(site, start_time, times) for site in members])


@functools.lru_cache(maxsize=4)
def compute_site_shares(federation: Federation) -> np.ndarray:
    """Return each staffed site's usual share of the picks."""
    members = federation.staffed_members
    declared = [site.monthly_frame_count for site in members if site.monthly_frame_count]
    volumes = [site.monthly_frame_count or np.mean(declared or [1]) for site in members]
    if federation.allocation == "site-quota":
        volumes = [site.expert_count for site in members]
    return np.asarray(np.array(volumes, float) / sum(volumes))


def compute_max_shares(federation: Federation, min_exclusive_share: float = 0) -> np.ndarray:
    """Return the share of a batch for which each staffed site must have time."""
    exclusive_share = max(min_exclusive_share, federation.max_exclusive_share)
    return np.asarray(compute_site_shares(federation) * (1 - exclusive_share) + exclusive_share)


def compute_max_count(
    federation: Federation, capacities: np.ndarray, min_exclusive_share: float = 0
) -> np.ndarray:
    """Return the picks of all sites that fit `capacities`, whose last axis is the site."""
    return np.asarray((capacities / compute_max_shares(federation, min_exclusive_share)).min(-1))


def compute_capacities(
    federation: Federation, site_days: np.ndarray, grace_seconds: float = 0
) -> np.ndarray:
    """Apply `compute_capacity` along the last axis of `site_days`."""
    pairs = zip(federation.staffed_members, site_days.T, strict=True)
    return np.array([compute_capacity(federation, *pair, grace_seconds) for pair in pairs]).T


def compute_capacity(
    federation: Federation, member: Member, days: np.ndarray, grace_seconds: float = 0
) -> np.ndarray:
    """Return the expected picks that `member` can take in a batch of `days` working days.

    `grace_seconds` after the working time serve the barrier's wait, but label nothing.
    """
    frame_seconds, expert_count = compute_frame_seconds(member), count_present_experts(member)
    seconds = days * compute_staffed_seconds(member) - get_release_delay(federation)
    slot_seconds, start_seconds = compute_slot_seconds(member), 0.0
    if member.hourly_label_capacity:
        start_seconds = min(_MAX_START_SECONDS, _MAX_START_SLOTS * slot_seconds)
    # Either a few open pages serve the wait, or the whole team does at its declared pace.
    paced_seconds = compute_paced_slot_seconds(member)
    page_seconds = slot_seconds / min(OPEN_PAGE_COUNT, expert_count)
    slot_frames = max(page_seconds, paced_seconds / expert_count) / frame_seconds
    wait_mean, wait_std = compute_wait_moments(federation.privacy)
    allowance, pick_allowance = get_overrun_allowance(member)
    wait_seconds = (wait_mean + allowance) * slot_frames * frame_seconds
    wait_seconds += UNCOUNTED_SLOT_COUNT * max(slot_seconds, paced_seconds)
    is_daily = (days > 0.99) & (not member.hourly_label_capacity)
    capacity = _subtract_margin(
        (seconds - start_seconds / 2 - max(0, wait_seconds - grace_seconds)) / frame_seconds,
        np.where(is_daily, _DAILY_BATCH_MARGIN_STDS, _BATCH_MARGIN_STDS),
        (wait_std * slot_frames) ** 2 + (start_seconds / frame_seconds) ** 2 / 12 / expert_count,
        pick_cost=1 + pick_allowance * slot_frames,
    )
    if not member.hourly_label_capacity:
        return capacity
    day_capacity = subtract_day_margin(np.array(get_daily_capacity(member)))
    return np.asarray(np.minimum(capacity, days * day_capacity))


def subtract_day_margin(totals: np.ndarray) -> np.ndarray:
    """Return the expected picks that almost always fit in each of the daily `totals`."""
    return _subtract_margin(totals, _DAY_MARGIN_STDS)


def add_day_margin(pick_count: float) -> int:
    """Return the `daily_label_capacity` that an expected `pick_count` needs."""
    return math.ceil(pick_count + _DAY_MARGIN_STDS * math.sqrt(pick_count))


def _subtract_margin(
    totals: np.ndarray, std_count: float | np.ndarray, variance: float = 0, pick_cost: float = 1
) -> np.ndarray:
    """Solve `pick_cost * picks + std_count * sqrt(picks + variance) = totals` for `picks >= 0`."""
    offset = std_count / pick_cost / 2
    stds = np.sqrt(np.maximum(0, totals) / pick_cost + variance + offset**2) - offset
    return np.asarray(np.maximum(0, stds**2 - variance))
