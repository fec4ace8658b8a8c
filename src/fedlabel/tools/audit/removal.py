"""The paired replay for one unit: does its removal change more than it was charged for?"""

import asyncio
import dataclasses
import functools
import random
from statistics import NormalDist

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import accounting
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.barrier import BarrierQuery, compute_wait_moments
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import CohortQuery, LearnerQuery
from fedlabel.services.site.assignments import CLAIM_PREFIX, Assignment
from fedlabel.services.site.cancellation import (
    cancel_unanswered_picks,
    find_cancelled_batches,
    has_served_wait,
)
from fedlabel.services.site.progress import read_progress
from fedlabel.services.site.records import EntryRecord
from fedlabel.storage.pool.interface import Frame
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
_PROBE_SECONDS = 300
_RETURN_RATE = 0.03
"""The chance in each round that the expert who left a frame open answers it."""


class RemovalResult(msgspec.Struct, frozen=True):
    options: WorldOptions
    replay_count: int
    max_rho: float
    max_ratio: float
    """Of the change of the Gaussian sums to the unit's charges for them."""
    max_barrier_ratio: float
    """Of the divergence of the site's answers to the barrier, to a pick's charge for it."""
    max_count_change: int
    max_moved_count: int
    """Of other labels that entered another version, outside the batches with a cancellation."""
    violation_count: int
    near_violation_count: int
    """Replays in which a test at the worst of all other times would have exceeded the charge."""


@dataclasses.dataclass
class _Replay:
    unit: int
    rho: float = 0
    charge: int = 0
    test_ratio: float = 0
    probe_ratio: float = 0
    count_change: int = 0
    moved_count: int = 0

    @property
    def ratio(self) -> float:
        return self.rho / accounting.charge_to_rho(self.charge)


def compute_barrier_ratio(probabilities: list[float], settings: PrivacySettings) -> float:
    """Return the Renyi divergence of two chances to pass a test, in units of a pick's charge."""
    order, _ = accounting.compute_renyi_cap(settings)
    delta = settings.delta * accounting.BARRIER_DELTA_SHARE
    passes = np.clip(probabilities, delta, 1 - 1e-12)
    outcomes = np.array([passes, 1 - passes])
    moment = (outcomes**order * outcomes[:, ::-1] ** (1 - order)).sum(axis=0).max()
    charge = accounting.compute_budgets(settings)[accounting.Purpose.BARRIER]
    return float(np.log(moment) / (order - 1) / order / accounting.charge_to_rho(charge))


class _PairedAlliance(StaffedAlliance):
    replays: dict[InProcessSite, _Replay]

    async def observe_step(self, observation: Observation) -> None:
        query, vector = observation.query, observation.vectors[_SITE_NAME]
        for shadow, other in observation.shadow_vectors.items():
            replay = self.replays[shadow]
            if isinstance(query, BarrierQuery):
                replay.test_ratio += await self._compare_answers(shadow, query.test_time)
            elif isinstance(query, ReservationQuery):
                replay.count_change = max(replay.count_change, abs((vector - other).item()))
            else:
                replay.rho += compute_rho(vector - other)

    async def probe_barrier(self) -> None:
        """Few real tests are close, so also try tests at other times of the last period."""
        for shadow, replay in self.replays.items():
            for age in range(0, self.federation.timing.round_seconds, _PROBE_SECONDS):
                ratio = await self._compare_answers(shadow, int(self.time) - age)
                replay.probe_ratio = max(replay.probe_ratio, ratio)

    async def _compare_answers(
        self, shadow: InProcessSite, time: int, ignores_open_frames: bool = False
    ) -> float:
        public, chances = shadow.participant.log.state.public, []
        public = replace(public, batch=(batch := replace(public.batch, deadline=0)))
        privacy = self.federation.privacy
        wait = NormalDist(*compute_wait_moments(privacy, max(1, len(batch.releases))))
        for site in self.sites[_SITE_NAME], shadow:
            progress = await read_progress(
                site.store,
                public,
                _SITE_NAME,
                BarrierQuery(time, True),
                reads_attendance=not ignores_open_frames,
            )
            is_open = progress.open_count and not ignores_open_frames
            chances.append(0 if is_open else wait.cdf(progress.idle_slot_count))
        return compute_barrier_ratio(chances, privacy)

    async def disturb_queues(self, setting: Setting) -> None:
        """Leave or answer an open frame, or cancel picks, in the same rounds at every copy."""
        leave, answer, cancel = np.random.default_rng([self.seed, 4, self.round_index]).random(3)
        original, time = self.sites[_SITE_NAME], int(self.time)
        for site in original, *self.replays:
            if answer < _RETURN_RATE and await site.store.get(CLAIM_PREFIX + "absent"):
                claim = await site.queue.claim("absent")
                assert claim
                label = parse_label(claim.frame.frame_id)
                await site.queue.save_label(claim.assignment_id, "absent", label, now=self.time)
            if leave < setting.open_frame_rate:
                await site.queue.claim("absent", self.time)
        if cancel >= setting.cancellation_rate:
            return
        # Like the result of a test, this one is shared, and its divergence is measured.
        state = original.participant.log.state
        if not state.public.batch.releases:
            return
        copies = original, *self.replays  # All must draw, or their noise would no longer be equal.
        wait, *_ = [await site.participant.builder.read_or_draw_wait(state) for site in copies]
        is_wait_served = await has_served_wait(original.store, state.public, _SITE_NAME, time, wait)
        for shadow, replay in self.replays.items():
            replay.test_ratio += await self._compare_answers(shadow, time, ignores_open_frames=True)
        for site in copies:
            await cancel_unanswered_picks(site.store, state.public, is_wait_served)

    async def add_charges(self, start_index: int) -> None:
        """Add what the site's records from `start_index` on charge each unit for Gaussian sums."""
        log = self.sites[_SITE_NAME].participant.log
        async for record in log.read_records(start_index, log.record_count):
            assert isinstance(record, EntryRecord)
            for query, paid in record.list_paid_queries():
                for replay in self.replays.values() if isinstance(query, LearnerQuery) else ():
                    replay.charge += query.charge if isinstance(query, CohortQuery) else 0
                    for table in paid, paid.new_labels or Contribution():
                        replay.charge += int(table.charges[table.units == replay.unit].sum())


def audit_removal(
    options: WorldOptions, seeds: range, process_count: int | None = None
) -> RemovalResult:
    trials = run_trials(functools.partial(run_trial, options), seeds, process_count)
    replays = [replay for trial in trials for replay in trial]
    rows = [(r.rho, r.ratio, r.test_ratio, r.count_change, r.moved_count) for r in replays]
    rho, ratio, barrier_ratio, change, moved = np.max([(0,) * 5, *rows], axis=0).tolist()
    counts = int(change), int(moved), sum(max(row[1:]) > MAX_RATIO or row[4] > 0 for row in rows)
    near_count = sum(replay.probe_ratio > MAX_RATIO for replay in replays)
    return RemovalResult(options, len(rows), rho, ratio, barrier_ratio, *counts, near_count)


def run_trial(options: WorldOptions, seed: int) -> list[_Replay]:
    """Run once to find units that get a label, and again with a shadow that lacks each."""
    _, labels = _replay(options, seed, [])
    random.Random(seed).shuffle(labels)
    # The first pick of a release moves all others.
    ordered = sorted(labels, key=lambda item: -(item.claimed_at or 0))
    first_ids = {item.round_index: item.assignment_id for item in ordered}.values()
    first = [item for item in labels if item.assignment_id in first_ids][: _UNITS_PER_TRIAL // 2]
    others = [item for item in labels if item.assignment_id not in first_ids]
    return _replay(options, seed, [item.frame for item in first + others][:_UNITS_PER_TRIAL])[0]


def _replay(
    options: WorldOptions, seed: int, removed_frames: list[Frame]
) -> tuple[list[_Replay], list[Assignment]]:
    with asyncio.Runner() as runner:
        alliance = options.create_alliance(_PairedAlliance, seed, runner)
        alliance.replays, site = {}, alliance.sites[_SITE_NAME]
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
            alliance.work_period(summary)
            runner.run(alliance.probe_barrier())
        versions = runner.run(_read_label_versions(site))
        for shadow, replay in alliance.replays.items():
            changes = versions.items() ^ runner.run(_read_label_versions(shadow)).items()
            replay.moved_count = len({unit for unit, _ in changes} - {replay.unit})
        labels, _ = runner.run(site.queue.list_assignments(limit=_MAX_PICK_COUNT))
    return [*alliance.replays.values()], [item for item in labels if item.first_model_version]


async def _read_label_versions(site: InProcessSite) -> dict[int, int]:
    picks, _ = await site.queue.list_assignments(limit=_MAX_PICK_COUNT)
    return {
        item.frame.unit: item.first_model_version
        for item, batch in zip(picks, await find_cancelled_batches(site.store, picks), strict=True)
        if item.first_model_version and batch < 0
    }
