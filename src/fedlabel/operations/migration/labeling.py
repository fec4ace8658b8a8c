"""Gives an old queue its slots, and old picks their weights. See journal/migration-privacy.md."""

import math
import time
from collections.abc import Sequence
from statistics import NormalDist

import msgspec
import numpy as np

from fedlabel.core import codec
from fedlabel.core.accounting import FULL_WEIGHT, Purpose
from fedlabel.core.accounts import ReducedWeights
from fedlabel.core.day_counter import DayCounter
from fedlabel.core.federation import SECONDS_PER_DAY, Federation, PrivacySettings
from fedlabel.core.mechanisms.draw import SiteSlots
from fedlabel.core.mechanisms.slots import CountNoise
from fedlabel.core.noise import ExactNoise
from fedlabel.learning.calendars import get_frame_seconds
from fedlabel.learning.slot_plans import compute_site_shares
from fedlabel.operations.migration.format_3 import OldPublicState, OldSiteState
from fedlabel.operations.migration.ledger import (
    compute_delta_charge,
    compute_old_budgets,
    compute_old_weight,
)
from fedlabel.services.site.labels.assignments import read_units
from fedlabel.services.site.labels.events import LABELED, Assignment, format_assignment_id
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.slot_queue import TURNS_KEY, Slot, Turns, write_slots
from fedlabel.storage.store.interface import ABSENT, Store, iterate_items
from fedlabel.storage.store.log import HEAD_KEY

PLAN_KEY = "labeling/migration"
"""Holds the `_QueuePlan` until the migration takes effect, so that its noise is drawn once."""
_CANCELLATION_PREFIX = "labeling/cancellations/"
_OBSOLETE_PREFIXES = (
    "labeling/answer_times/",
    "labeling/attendance/",
    _CANCELLATION_PREFIX,
    "labeling/drawn_waits",
    "labeling/idle_slots",
    "labeling/last_pick_import",
    "labeling/loads",
    "labeling/recorded_version",
)
_NOISE_TRAINING_SHARE = 0.04
_NOISE_DELTA_SHARE = 0.005
"""Of the old training budget, and of delta: what each of the two noisy counts costs a pick."""
_BLANK_ID = "-"
"""No assignment has it. Unlike an empty id, it counts against the allowance, as a frame does."""


class _Cancellation(msgspec.Struct, frozen=True, array_like=True):
    first_round_index: int
    last_round_index: int
    abandoned_units: list[int] | None = None
    """The open frames, if the experts had emptied the queue and the site had served its wait."""


class _QueuePlan(msgspec.Struct, frozen=True):
    units: np.ndarray
    blank_count: int


def create_upgrade_slots(federation: Federation) -> dict[str, SiteSlots]:
    """Bound a day's claims from each site's old queue, whose length is private.

    As with fillers, every slot counts against the allowance.
    """
    sites = dict.fromkeys(federation.site_names, SiteSlots(1, 1, 0))
    if members := federation.staffed_members:
        spare_count = max(0, federation.daily_label_budget - len(members))
        # Rounding first makes the result equal on all processors.
        counts = (1 + np.round(compute_site_shares(federation) * spare_count, 6)).astype(int)
        sites = {
            site.name: SiteSlots(count, count, 0, filler_weight=1)
            for site, count in zip(members, counts.tolist(), strict=True)
        }
    return sites


async def read_untrained_picks(store: Store) -> list[Assignment]:
    """Return the picks without a published label."""
    table = (index := await read_index(store)).table
    units = table.units[table.is_picked & (table.is_unpublished | (table.states != LABELED))]
    return [item for item in await read_units(store, units, index) if not item.was_published]


def _find_first_padded_round(old: OldPublicState) -> float:
    """Return the first round whose picks a timed test still waits for, or else infinity."""
    state = old.common
    if not old.is_closed:
        return state.batch.first_round_index if state.batch.is_timed else math.inf
    # Another site may have applied the commit that opens the next batch.
    is_next_timed = old.reservation and state.get_round().is_timed
    return state.round_index if is_next_timed else math.inf


def _compute_padded_weight(settings: PrivacySettings) -> float:
    """Return the share of its norm that a label keeps after paying for both noisy counts."""
    delta_charge = compute_delta_charge(2 * _NOISE_DELTA_SHARE, settings)
    delta_share = delta_charge / compute_old_budgets(settings)[Purpose.TRAINING]
    return math.sqrt(1 - 2 * _NOISE_TRAINING_SHARE - delta_share)


def _draw_margins(settings: PrivacySettings) -> list[int]:
    """Return two Gaussian counts, each of which is below 2 with its share of delta."""
    charge = int(_NOISE_TRAINING_SHARE * compute_old_budgets(settings)[Purpose.TRAINING])
    noise, source = CountNoise(math.isqrt(charge)), ExactNoise()
    quantile = NormalDist().inv_cdf(0.99 * _NOISE_DELTA_SHARE * settings.delta)
    mean = math.ceil(2 - noise.std * quantile)
    return [max(0, mean + noise.draw_count(0, source)[1]) for _ in range(2)]


def _compute_cancelled_weights(
    old: OldSiteState, picks: Sequence[Assignment], cancellations: Sequence[_Cancellation]
) -> np.ndarray:
    """Return the share of its norm that each pick's label had under the old rules."""
    units = np.array([item.frame.unit for item in picks], np.uint64)
    rounds, weights = np.array([item.round_index for item in picks], int), np.ones(len(picks))
    can_train = np.array([item.state not in ("cancelled", "erased") for item in picks], bool)
    for first in {item.first_round_index for item in cancellations}:
        own = [item for item in cancellations if item.first_round_index == first]
        rows = (first <= rounds) & (rounds <= max(item.last_round_index for item in own))
        if all(item.abandoned_units is not None for item in own):
            abandoned = list({unit for item in own for unit in item.abandoned_units or ()})
            divisors = 1 + np.isin(units[rows], np.array(abandoned, np.uint64))
            weights[rows] = 1 / (3 * len(abandoned) + 1) / divisors
            continue
        has_sum = old.common.ledger.labels.find_rows(units[rows])[1].any()
        has_sum |= first < old.public.common.batch.first_round_index
        is_shared = can_train[rows] & ~has_sum
        weights[rows] = is_shared / max(1, 2 * is_shared.sum())
    return weights


async def compute_weights(
    store: Store, old: OldSiteState, picks: Sequence[Assignment]
) -> ReducedWeights:
    """A label that already has an account keeps its limit and the full weight."""
    public = old.public.common
    if public.federation is None:
        return ReducedWeights()
    items = iterate_items(store, _CANCELLATION_PREFIX)
    cancellations = [codec.decode(item.value, _Cancellation) async for item in items]
    first, last = public.batch.first_round_index, public.round_index
    covered = {unit for item in cancellations for unit in item.abandoned_units or ()}
    # Before d5d9c2a, an import removed its picks from the queue, so its failure cancels them.
    if any(
        (item.state, item.is_imported) == ("cancelled", True)
        and (item.round_index or 0) >= first
        and item.frame.unit not in covered
        for item in picks
    ):
        cancellations.append(_Cancellation(first, last))
    weights = _compute_cancelled_weights(old, picks, cancellations)
    weights *= compute_old_weight(public.federation.privacy)
    rounds = np.array([item.round_index for item in picks], int)
    is_padded = rounds >= _find_first_padded_round(old.public)
    weights[is_padded] *= _compute_padded_weight(public.federation.privacy)
    units = np.array([item.frame.unit for item in picks], np.uint64)
    table = ReducedWeights(units, (weights * FULL_WEIGHT).astype(np.int16))
    has_account = old.common.ledger.labels.find_rows(units)[1]
    return table.select_rows((table.weights < FULL_WEIGHT) & ~has_account)


def _is_day_within_budget(old: OldPublicState) -> bool:
    """Return whether the picks of all days so far fit in the budget of one day."""
    earlier_count = sum(bound for _, bound in old.budget.day_bounds)
    spare_count = old.common.get_federation().daily_label_budget - old.budget.upper_bound
    return earlier_count <= (0 if old.reservation else spare_count)


def _plan_queue(
    old: OldSiteState, picks: Sequence[Assignment], is_padded: bool
) -> tuple[_QueuePlan, Turns]:
    queued = [item for item in picks if item.state == "queued"]
    queued.sort(key=lambda item: item.round_index or 0)
    if is_padded:  # Only the picks that pay for the noise are counted.
        first_round_index = _find_first_padded_round(old.public)
        trained_units = set(old.common.ledger.labels.units.tolist())
        picks = [item for item in picks if (item.round_index or 0) >= first_round_index]
        picks = [item for item in picks if item.frame.unit not in trained_units]
    now, blank_count = time.time(), 0
    day = int(now // SECONDS_PER_DAY)
    claim_count = sum((item.claimed_at or 0) // SECONDS_PER_DAY == day for item in picks)
    if is_padded:
        blank_count, claim_margin = _draw_margins(old.public.common.get_federation().privacy)
        claim_count += claim_margin
    units = np.array([item.frame.unit for item in queued], np.uint64)
    if day == old.public.budget.day and _is_day_within_budget(old.public):
        claim_count = -len(units) - blank_count  # The day's later allowances exclude these slots.
    return _QueuePlan(units, blank_count), Turns(claims=DayCounter(day).add_count(claim_count))


async def write_queue_slots(
    store: Store, site_name: str, old: OldSiteState, picks: Sequence[Assignment], head_revision: int
) -> None:
    """Queue the picks in their old order, and then the blanks."""
    public, federation = old.public.common, old.public.common.federation
    if federation is None or old.common.restore or site_name not in federation.site_names:
        return
    member, site = federation.get_member(site_name), create_upgrade_slots(federation).get(site_name)
    is_padded = _find_first_padded_round(old.public) < math.inf
    is_padded &= member.has_experts and site_name not in public.leaving_sites
    if not await store.get(PLAN_KEY):
        plan, turns = _plan_queue(old, picks, is_padded)
        writes = {PLAN_KEY: codec.encode(plan), TURNS_KEY: codec.encode(turns)}
        await store.commit({HEAD_KEY: head_revision, PLAN_KEY: ABSENT}, writes)
    if item := await store.get(PLAN_KEY):  # Otherwise, another server has finished the migration.
        plan = codec.decode(item.value, _QueuePlan)
        ids = [*map(format_assignment_id, plan.units.tolist()), *[_BLANK_ID] * plan.blank_count]
        allowance = site.claim_allowance if site else len(ids)
        seconds = get_frame_seconds(member, federation.timing) if is_padded else 0.0
        await write_slots(store, public.round_index, [Slot(key, allowance, seconds) for key in ids])


async def delete_obsolete_keys(store: Store) -> None:
    for prefix in _OBSOLETE_PREFIXES:
        await store.delete_range(prefix, prefix + "\x7f")
