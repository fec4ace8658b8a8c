"""The paired replay for one unit: does its removal change more than it has paid for?

The shadow that lacks the unit is coupled as in docs/privacy.md. In the unit's draw, the noise of
the unit's count is 1 lower, and every other unit keeps its slot.
"""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import random

import msgspec
import numpy as np

from fedlabel.core.accounting import (
    FULL_WEIGHT,
    MAX_FILLER_WEIGHT,
    Purpose,
    charge_to_rho,
    compute_budgets,
)
from fedlabel.core.ledger import Draw
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.slots import get_slot_noise
from fedlabel.core.mechanisms.sums import CohortQuery, LabelQuery, TailQuery
from fedlabel.errors import EarlyClaimError
from fedlabel.services.site.queue.picks import cancel_unanswered_picks
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.storage.pool.interface import Frame, ScanRequest
from fedlabel.storage.pool.memory import MemoryScan
from fedlabel.tools.audit.alliance import Observation, StaffedAlliance, parse_label
from fedlabel.tools.audit.location import compute_rho
from fedlabel.tools.audit.settings import SETTINGS, SUSPECTS, Setting, World, WorldOptions
from fedlabel.tools.audit.statistics import run_trials
from fedlabel.tools.simulation.in_process import InProcessSite

MAX_RATIO = 1.001
"""Above 1 by the rounding of other units' vectors, which depends on their row in a matrix."""
_SITE_NAME = SUSPECTS[0]
_UNITS_PER_TRIAL = 6
_MAX_PICK_COUNT = 10**6
_RETURN_RATE = 0.03
"""The chance in each round that the expert who left a frame open answers it."""


class RemovalResult(msgspec.Struct, frozen=True):
    options: WorldOptions
    replay_count: int
    max_rho: float
    max_pool_ratio: float
    """Of the change of the sums over the pool to the unit's charges for them."""
    max_label_ratio: float
    """Of the change of the label sums to what the unit's draw has paid for it."""
    draw_change_count: int
    """Replays in which another unit's draw changed, or the weights by more than the bound."""
    timing_change_count: int
    """Replays in which a test of the barrier changed, or another label's first version."""
    violation_count: int


@dataclasses.dataclass
class _Replay:
    unit: int
    pool_rho: float = 0
    pool_charge: int = 0
    label_rho: float = 0
    label_charge: float = 0
    max_distance: int = 0
    """The bound on the summed changes of the weights in the current step's draw."""
    has_draw_changed: bool = False
    has_timing_changed: bool = False

    def compute_ratios(self) -> tuple[float, float]:
        pairs = (self.pool_rho, self.pool_charge), (self.label_rho, self.label_charge)
        pool, label = (rho / charge_to_rho(max(1, int(charge))) for rho, charge in pairs)
        return pool, label


def _get_draw(site: InProcessSite) -> Draw:
    return site.participant.log.state.ledger.pending_draw or Draw()


def _map_weights(draw: Draw) -> dict[int, int]:
    return dict(zip(draw.units.tolist(), draw.weights.tolist(), strict=True))


class _PairedAlliance(StaffedAlliance):
    replays: dict[InProcessSite, _Replay]
    drawn_frames: dict[int, tuple[Frame, int]]
    """Each unit that a draw has read, with the index of the noisy count that includes it."""
    drawn_weights: dict[int, int]

    def observe_draws(self) -> None:
        self.replays, self.drawn_frames, self.drawn_weights = {}, {}, {}
        site = self.sites[_SITE_NAME]
        scan_pool, noise = site.pool.scan, self.noises[site]

        async def scan_observed_pool(request: ScanRequest) -> MemoryScan:
            fetch_frames = (scan := await scan_pool(request)).fetch_frames

            async def fetch_observed_frames(
                units: np.ndarray, hashes: np.ndarray | None = None
            ) -> list[Frame]:
                frames = await fetch_frames(units, hashes)
                self.drawn_frames |= {item.unit: (item, noise.gaussian_count) for item in frames}
                return frames

            scan.fetch_frames = fetch_observed_frames  # type: ignore[assignment]
            return scan

        site.pool.scan = scan_observed_pool  # type: ignore[method-assign]

    def couple_shadow(self, shadow: InProcessSite) -> None:
        replay, site = self.replays[shadow], self.sites[_SITE_NAME]
        draw, query = _get_draw(site), site.participant.log.state.public.pending_query
        replay.max_distance = 0
        if not isinstance(query, DrawQuery) or replay.unit not in (units := draw.units.tolist()):
            return
        has_fillers, count_index = query.padding == "fillers", self.drawn_frames[replay.unit][1]
        privacy, row = self.federation.privacy, units.index(replay.unit)
        noise = get_slot_noise(privacy, has_fillers)
        amplitude = (noise.fillers if count_index else noise.picks).amplitude
        shifts = self.noises[shadow].shifts
        shifts[count_index] = -amplitude
        if row < len(draw.pick_groups) and (group := draw.pick_groups[row]):
            shifts[group] = -noise.groups.amplitude
        if draw.weights[row]:
            self.noises[shadow].move_uniform(row, len(draw.slot_rows))
        pick_distance = FULL_WEIGHT + has_fillers * MAX_FILLER_WEIGHT
        replay.max_distance = 2 * MAX_FILLER_WEIGHT if count_index else pick_distance
        budgets = compute_budgets(privacy)
        noise_charge = sum(shift**2 for shift in shifts.values())
        replay.label_charge = budgets[Purpose.SLOTS] + budgets[Purpose.TRAINING] - noise_charge

    async def observe_step(self, observation: Observation) -> None:
        query, vectors, shadow_vectors = observation
        vector, draw = vectors[_SITE_NAME], _get_draw(self.sites[_SITE_NAME])
        self.drawn_weights |= _map_weights(draw)
        for shadow, other in shadow_vectors.items():
            if (replay := self.replays[shadow]).has_timing_changed:
                continue
            if isinstance(query, BarrierQuery):
                is_blocked = any(vectors[name].any() for name in vectors if name != _SITE_NAME)
                replay.has_timing_changed = not is_blocked and vector.any() != other.any()
            elif isinstance(query, DrawQuery):
                replay.has_draw_changed |= not _is_coupled(replay, draw, _get_draw(shadow))
            elif isinstance(query, LabelQuery):
                replay.label_rho += compute_rho(vector - other)
            else:
                replay.pool_rho += compute_rho(vector - other)

    async def disturb_queues(self, setting: Setting) -> None:
        """Leave or answer an open frame, or cancel picks, in the same rounds at every copy."""
        leave, answer, cancel = np.random.default_rng([self.seed, 4, self.round_index]).random(3)
        for site in self.sites[_SITE_NAME], *self.replays:
            if answer < _RETURN_RATE and (claim := await site.queue.resume_claim("absent")):
                label = parse_label(claim.frame.frame_id)
                await site.queue.save_label(claim.assignment_id, "absent", label, now=self.time)
            if leave < setting.open_frame_rate:
                with contextlib.suppress(EarlyClaimError):
                    await site.queue.claim("absent", self.time)
            if cancel < setting.cancellation_rate:
                await cancel_unanswered_picks(site.store)

    async def add_charges(self, start_index: int) -> None:
        """Add what the site's records from `start_index` on charge for sums over the pool."""
        log = self.sites[_SITE_NAME].participant.log
        async for record in log.read_records(start_index, log.record_count):
            assert isinstance(record, EntryRecord)
            for query, paid in record.list_paid_queries():
                for replay in self.replays.values():
                    if isinstance(query, CohortQuery):
                        replay.pool_charge += query.charge
                    elif isinstance(query, TailQuery):
                        replay.pool_charge += int(paid.charges[paid.units == replay.unit].sum())


def _is_coupled(replay: _Replay, draw: Draw, other: Draw) -> bool:
    """Return whether the draws differ only by the unit and by a bounded change of the weights."""
    weights, other_weights = _map_weights(draw), _map_weights(other)
    distance = sum(abs(weight - other_weights.get(unit, 0)) for unit, weight in weights.items())
    return (
        weights.keys() - {replay.unit} == other_weights.keys()
        and distance <= replay.max_distance
        and len(draw.slot_rows) == len(other.slot_rows)
        and draw.day_counts.noisy_count == other.day_counts.noisy_count
    )


def audit_removal(
    options: WorldOptions, seeds: range, process_count: int | None = None
) -> RemovalResult:
    trials = run_trials(functools.partial(run_trial, options), seeds, process_count)
    replays = [replay for trial in trials for replay in trial]
    rows = [(item.pool_rho + item.label_rho, *item.compute_ratios()) for item in replays]
    flags = [(item.has_draw_changed, item.has_timing_changed) for item in replays]
    violation_count = sum(
        any(flag) or max(row[1:]) > MAX_RATIO for flag, row in zip(flags, rows, strict=True)
    )
    rho, pool_ratio, label_ratio = np.max([(0, 0, 0), *rows], axis=0).tolist()
    draw_count, timing_count = np.sum([(0, 0), *flags], axis=0).tolist()
    counts = draw_count, timing_count, violation_count
    return RemovalResult(options, len(rows), rho, pool_ratio, label_ratio, *counts)


def run_trial(options: WorldOptions, seed: int) -> list[_Replay]:
    """Run once to find drawn units, and again with a shadow that lacks each of a few."""
    alliance = _replay(options, seed, [])
    groups: dict[tuple[int, bool, int], list[Frame]] = {}
    for unit, weight in alliance.drawn_weights.items():
        frame, count_index = alliance.drawn_frames[unit]
        key = weight, count_index > 0, parse_label(frame.frame_id)
        groups.setdefault(key, []).append(frame)
    # Picks, fillers and discards of each class take turns.
    generator = random.Random(seed)
    shuffled = [generator.sample(group, len(group)) for group in groups.values()]
    generator.shuffle(shuffled)
    frames = [frame for row in itertools.zip_longest(*shuffled) for frame in row if frame]
    return [*_replay(options, seed, frames[:_UNITS_PER_TRIAL]).replays.values()]


def _replay(options: WorldOptions, seed: int, removed_frames: list[Frame]) -> _PairedAlliance:
    with asyncio.Runner() as runner:
        alliance = options.create_alliance(_PairedAlliance, seed, runner)
        alliance.observe_draws()
        site = alliance.sites[_SITE_NAME]
        worlds = [World(options, alliance.sites, _SITE_NAME, seed)]
        for frame in removed_frames:
            shadow = alliance.add_shadow(_SITE_NAME)
            alliance.replays[shadow] = _Replay(frame.unit)
            worlds.append(World(options, {_SITE_NAME: shadow}, _SITE_NAME, seed))
            worlds[-1].omitted_frame_id = frame.frame_id
        for _ in range(options.round_count):
            for world in worlds:
                world.upload_frames(alliance)
            start_index = site.participant.log.record_count
            summary = runner.run(alliance.run_round())
            runner.run(alliance.add_charges(start_index))
            runner.run(alliance.disturb_queues(SETTINGS[options.setting]))
            alliance.work_period(summary.releases_picks)
        versions = runner.run(_read_label_versions(site))
        for shadow, replay in alliance.replays.items():
            others = runner.run(_read_label_versions(shadow))
            units = versions.keys() & others.keys()
            replay.has_timing_changed |= any(versions[unit] != others[unit] for unit in units)
    return alliance


async def _read_label_versions(site: InProcessSite) -> dict[int, int | None]:
    picks, _ = await site.queue.list_assignments(limit=_MAX_PICK_COUNT)
    return {item.frame.unit: item.first_model_version for item in picks}
