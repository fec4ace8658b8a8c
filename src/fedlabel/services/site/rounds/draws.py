"""Draws a site's picks and fillers, and puts them into its public number of slots."""

from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.ledger import Draw
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.slots import (
    DayCounts,
    FillerSearch,
    Truncation,
    compute_mean_cutoff,
    truncate_picks,
)
from fedlabel.core.noise import NoiseSource
from fedlabel.learning.interface import FillerLearner, GroupLearner, RankingLearner, UnitBatch
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.rounds.isolation import Result, sum_isolated_rows
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.pool.hashing import mix_bits
from fedlabel.storage.pool.interface import Frame

_MIN_FILLER_WEIGHT = 1e-12

FrameReader = Callable[[np.ndarray], Awaitable[list[Frame]]]
"""Returns the frames of those units that are reachable and not imported."""


class UnitChances(NamedTuple):
    """Each value depends only on its own unit, the public state and the site's secret."""

    units: np.ndarray
    uniforms: np.ndarray
    probabilities: np.ndarray
    """A unit is a pick if its uniform value is lower."""
    filler_weights: np.ndarray
    filler_keys: np.ndarray
    """Any other unit is a filler if its key is below the rate of fillers."""
    groups: np.ndarray
    """Those of a `GroupLearner` for the picks, and otherwise 0."""
    ranks: np.ndarray
    """The same for a `RankingLearner`."""

    @property
    def is_picked(self) -> np.ndarray:
        return np.asarray(self.uniforms < self.probabilities)

    @property
    def pick_priorities(self) -> np.ndarray:
        ratios = self.probabilities / (self.filler_weights + _MIN_FILLER_WEIGHT)
        return np.asarray(ratios * (self.ranks == 0) + self.ranks / _MIN_FILLER_WEIGHT)

    def rank_picks(self, rows: np.ndarray) -> np.ndarray:
        """Return the units of `rows`, with those last that are most like a filler."""
        ratios = self.pick_priorities[rows]
        return np.asarray(self.units[rows[np.lexsort((self.filler_keys[rows], -ratios))]])


def compute_chances(
    state: SiteState, units: np.ndarray, batch: UnitBatch, salts: tuple[int, int]
) -> UnitChances:
    public, learner = state.public, get_learner(state.public.get_federation())

    def compute_rows(method: Callable[..., np.ndarray], rows: UnitBatch = batch) -> np.ndarray:
        def compute_chunk(chunk: UnitBatch, limits: np.ndarray) -> Result:
            return np.zeros(0, np.int64), method(public.learner, chunk) * limits

        return sum_isolated_rows(public, compute_chunk, rows, np.ones(len(rows.features)), 0)[1]

    probabilities, weights = compute_rows(learner.compute_pick_probabilities), np.ones(len(units))
    if isinstance(learner, FillerLearner):
        weights = compute_rows(learner.compute_filler_weights)
    uniforms, filler_uniforms = (mix_bits(units ^ np.uint64(salt)) * 2.0**-64 for salt in salts)
    keys = filler_uniforms / (weights + _MIN_FILLER_WEIGHT)
    groups, ranks = np.zeros(len(units), int), np.zeros(len(units))
    chances = UnitChances(units, uniforms, probabilities, weights, keys, groups, ranks)
    picks = UnitBatch._make(column[chances.is_picked] for column in batch)
    if isinstance(learner, GroupLearner):
        groups[chances.is_picked] = compute_rows(learner.compute_pick_groups, picks)
    if isinstance(learner, RankingLearner):
        ranks[chances.is_picked] = compute_rows(learner.compute_pick_ranks, picks)
    return chances


async def _read_in_order(read_frames: FrameReader, units: np.ndarray) -> list[Frame]:
    frames = (
        {frame.unit: frame for frame in await read_frames(np.sort(units))} if len(units) else {}
    )
    return [frames[unit] for unit in units.tolist() if unit in frames]


async def _draw_fillers(
    search: FillerSearch, chances: UnitChances, pick_rows: np.ndarray, read_frames: FrameReader
) -> list[Frame]:
    rows = np.setdiff1d(np.arange(len(chances.units)), pick_rows)
    rows = rows[chances.filler_keys[rows].argsort()]
    keys, fillers = chances.filler_keys[rows], []
    while stage := search.plan_stage():
        units = chances.units[rows[slice(*keys.searchsorted(stage))]]
        fillers += (frames := await _read_in_order(read_frames, units))
        search.add_stage(len(frames))
    return fillers


async def draw_slots(
    state: SiteState,
    site_name: str,
    query: DrawQuery,
    chances: UnitChances,
    pick_rows: np.ndarray,
    read_frames: FrameReader,
    source: NoiseSource,
) -> tuple[Draw, Sequence[Frame]]:
    """Return the draw, and the frames of its first units, which are those with a slot."""
    site, budget = query.sites[site_name], state.public.budget
    privacy, day = state.public.get_federation().privacy, state.ledger.get_day_counts(state.public)
    max_count = max(0, min(site.slot_count, site.draw_allowance - day.frame_count))
    picks, groups = chances.rank_picks(pick_rows), np.zeros(0, int)
    if query.padding == "fillers":
        frames = await _read_in_order(read_frames, picks)
        search = FillerSearch(site, privacy, source, len(frames))
        units = np.array([frame.unit for frame in frames], np.uint64)
        groups = chances.groups[chances.units.searchsorted(units)]
        is_excess = search.mark_excess_picks(groups, query.group_limits)
        rows = np.argsort(is_excess, kind="stable")
        frames, groups = [frames[row] for row in rows], groups[rows]
        frames += await _draw_fillers(search, chances, pick_rows, read_frames)
        kept = search.truncate_units(int(np.count_nonzero(~is_excess)), query.reserved_count or 0)
    elif query.padding == "none":
        frames = await _read_in_order(read_frames, picks[:max_count])
        kept = Truncation(len(frames), len(frames), len(frames))
    elif (cutoff := compute_mean_cutoff(site, privacy, day, budget.draw_count + 1)) > 0:
        frames = await _read_in_order(read_frames, picks)
        kept = truncate_picks(len(frames), cutoff, max_count, privacy, source)
    else:
        frames, kept = [], Truncation(0, 0, 0)
    weights = np.zeros(len(frames), np.int16)
    weights[: kept.frame_count], weights[: kept.full_count] = site.filler_weight, FULL_WEIGHT
    slot_count = site.slot_count if query.padding == "blanks" else kept.frame_count
    order = np.argsort([source.draw_uniform() for _ in range(slot_count)])
    draw = Draw(
        np.array([frame.unit for frame in frames], np.uint64),
        weights,
        np.where(order < kept.frame_count, order, -1).astype(np.int32),
        budget.period_index,
        DayCounts(day.frame_count + kept.frame_count, day.noisy_count + kept.noisy_count),
        is_padded=query.padding != "none",
        pick_groups=tuple(groups.tolist()),
    )
    return draw, frames[: kept.frame_count]
