"""Puts the operators' requests into a draw's reserved slots. See journal/operator-picks.md."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.ledger import RESERVED_BLANK, Draw
from fedlabel.core.mechanisms.draw import DrawQuery, SiteSlots
from fedlabel.core.mechanisms.slots import DayCounts, compute_mean_cutoff
from fedlabel.core.noise import NoiseSource
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.queue.requests import list_requests
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.pool.interface import NO_CHANCE, Frame, Scan
from fedlabel.storage.store.interface import Store


class Reservation(NamedTuple):
    query: DrawQuery
    """The draw of the other units. Without fillers, it lacks `slot_count` slots and allowance."""
    slot_count: int = 0
    frames: Sequence[Frame] = ()
    """At most `slot_count`."""
    requested_units: np.ndarray = np.zeros(0, np.uint64)
    """The draw of the other units leaves them out, also those that still wait."""

    def count_displaced(self, kept_count: int) -> int:
        """Return how many of the last of a draw's `kept_count` units lose their slot."""
        return min(len(self.frames), kept_count) * (self.query.padding == "fillers")

    def add_requests(self, draw: Draw, source: NoiseSource) -> tuple[Draw, Sequence[Frame]]:
        """Extend the result of `query` by the returned frames, which become its first units."""
        if not self.slot_count:
            return draw, ()
        frames, rows, weights = self.frames, draw.slot_rows, draw.weights.copy()
        if self.query.padding == "fillers":
            frames = frames[: self.count_displaced(len(rows))]
            weights[len(rows) - len(frames) : len(rows)] = 0
            rows = (rows + len(frames)) % max(1, len(rows))
            draw = replace(draw, pick_groups=(0,) * len(frames) + draw.pick_groups)
        else:
            unused_rows = np.full(self.slot_count - len(frames), RESERVED_BLANK)
            rows = np.r_[: len(frames), unused_rows, rows + len(frames) * (rows >= 0)]
            rows = rows[np.argsort([source.draw_uniform() for _ in rows])]
            frame_count, noisy_count = draw.day_counts
            counts = DayCounts(frame_count + self.slot_count, noisy_count + self.slot_count)
            draw = replace(draw, day_counts=counts)
        units = np.append(np.array([frame.unit for frame in frames], np.uint64), draw.units)
        weights = np.append(np.full(len(frames), FULL_WEIGHT, np.int16), weights)
        draw = replace(draw, request_count=len(frames))
        return replace(draw, units=units, weights=weights, slot_rows=rows.astype(np.int32)), frames


def _deduct_slots(site: SiteSlots, count: int) -> SiteSlots:
    slot_count, allowance = site.slot_count - count, site.draw_allowance - count
    return replace(site, slot_count=slot_count, draw_allowance=allowance)


def _count_available_slots(state: SiteState, site: SiteSlots, query: DrawQuery) -> int:
    """With padding, the result depends only on the plan and on the day's noisy count."""
    public, count = state.public, min(query.reserved_count or 0, site.slot_count)
    day = state.ledger.get_day_counts(public)
    if query.padding == "none":
        return max(0, min(site.slot_count, site.draw_allowance - day.frame_count))
    if query.padding == "fillers":
        return count
    privacy, draw_count = public.get_federation().privacy, public.budget.draw_count + 1
    return count if compute_mean_cutoff(_deduct_slots(site, count), privacy, day, draw_count) else 0


async def reserve_slots(
    store: Store, scan: Scan, state: SiteState, site_name: str, query: DrawQuery
) -> Reservation:
    """Requests are cut off in the prepare phase, so that delaying this site adds none."""
    if not state.public.get_federation().request_quota:
        return Reservation(query)
    site, frames = query.sites[site_name], []
    count = _count_available_slots(state, site, query)
    requests = await list_requests(store, state.import_revision or math.inf)
    units = np.array([item.unit for item in requests], np.uint64)
    if count and requests:
        hashes = np.array([item.frame_hash for item in requests], np.uint64)
        is_new = ~(await read_index(store)).table.find_rows(units)[1]
        found = await scan.fetch_frames(units[is_new], hashes[is_new])
        frames = [replace(frame, chance=NO_CHANCE) for frame in found[:count]]
    count = len(frames) if query.padding == "none" else count
    if query.padding != "fillers":
        query = replace(query, sites=query.sites | {site_name: _deduct_slots(site, count)})
    return Reservation(query, count, frames, units)
