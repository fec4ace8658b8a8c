"""The paired replay for one unit: does its removal change the sums by more than it was charged?"""

import asyncio
import functools
from collections import defaultdict
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core.accounting import charge_to_rho
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import CohortQuery, LearnerQuery
from fedlabel.services.site.records import EntryRecord
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.audit.alliance import Faults, Observation, StaffedAlliance
from fedlabel.tools.audit.location import compute_rho
from fedlabel.tools.audit.settings import SETTINGS, SUSPECTS, World, WorldOptions
from fedlabel.tools.audit.statistics import run_trials
from fedlabel.tools.simulation.in_process import InProcessSite

MAX_RATIO = 1.001
"""Above 1 by the rounding of other units' vectors, which depends on their row in a matrix."""
_SITE_NAME = SUSPECTS[0]
_UNITS_PER_TRIAL = 4


class RemovalResult(msgspec.Struct, frozen=True):
    options: WorldOptions
    replay_count: int
    max_rho: float
    max_ratio: float
    """Of the change of the Gaussian sums to the unit's charges for them."""
    max_count_change: int
    differing_test_count: int
    """Tests of the barrier in which the site's answer changed. Each pick pays for this chance."""


class _Replay(NamedTuple):
    rho: float
    charged_rho: float
    max_count_change: int
    differing_test_count: int


class _PairedAlliance(StaffedAlliance):
    rhos: dict[InProcessSite, float]
    count_changes: dict[InProcessSite, int]
    test_changes: dict[InProcessSite, int]

    def observe_step(self, observation: Observation) -> None:
        vector = observation.vectors[_SITE_NAME]
        for shadow, other in observation.shadow_vectors.items():
            if isinstance(observation.query, BarrierQuery):
                self.test_changes[shadow] += bool(vector) != bool(other)
            elif isinstance(observation.query, ReservationQuery):
                change = abs((vector - other).item())
                self.count_changes[shadow] = max(self.count_changes[shadow], change)
            else:
                self.rhos[shadow] += compute_rho(vector - other)


def audit_removal(
    options: WorldOptions, seeds: range, process_count: int | None = None
) -> RemovalResult:
    trials = run_trials(functools.partial(run_trial, options), seeds, process_count)
    replays = [replay for trial in trials for replay in trial]
    return RemovalResult(
        options,
        len(replays),
        max((replay.rho for replay in replays), default=0),
        max((replay.rho / replay.charged_rho for replay in replays), default=0),
        max((replay.max_count_change for replay in replays), default=0),
        sum(replay.differing_test_count for replay in replays),
    )


def run_trial(options: WorldOptions, seed: int) -> list[_Replay]:
    """Run once to find units that get a label, and again with a shadow that lacks each."""
    _, labeled_frames = _replay(options, seed, [])
    rows = np.random.default_rng(seed).permutation(len(labeled_frames))[:_UNITS_PER_TRIAL]
    return _replay(options, seed, [labeled_frames[row] for row in rows])[0]


def _replay(
    options: WorldOptions, seed: int, removed_frames: list[Frame]
) -> tuple[list[_Replay], list[Frame]]:
    scenario, faults = SETTINGS[options.setting].scenario, Faults(has_barrier=options.has_barrier)
    with asyncio.Runner() as runner:
        alliance = _PairedAlliance(scenario, seed, runner, faults)
        alliance.rhos, alliance.count_changes = defaultdict(float), defaultdict(int)
        alliance.test_changes = defaultdict(int)
        worlds, site = (
            [World(options, alliance.sites, _SITE_NAME, seed)],
            alliance.sites[_SITE_NAME],
        )
        shadows = [alliance.add_shadow(_SITE_NAME) for _ in removed_frames]
        for shadow, frame in zip(shadows, removed_frames, strict=True):
            worlds.append(World(options, {_SITE_NAME: shadow}, _SITE_NAME, seed))
            worlds[-1].omitted_frame_id = frame.frame_id
        charges = dict.fromkeys((frame.unit for frame in removed_frames), 0)
        for _ in range(options.round_count):
            for world in worlds:
                world.upload_frames(alliance)
            start_index = site.participant.log.record_count
            alliance.run_period()
            runner.run(_add_charges(site, start_index, charges))
        labels, _ = runner.run(site.queue.list_assignments())
    replays = [
        _Replay(
            alliance.rhos[shadow],
            charge_to_rho(charge),
            alliance.count_changes[shadow],
            alliance.test_changes[shadow],
        )
        for shadow, charge in zip(shadows, charges.values(), strict=True)
    ]
    return replays, [item.frame for item in labels if item.first_model_version]


async def _add_charges(site: InProcessSite, start_index: int, charges: dict[int, int]) -> None:
    """Add what the site's records from `start_index` on charge each unit for Gaussian sums."""
    log = site.participant.log
    async for record in log.read_records(start_index, log.record_count):
        assert isinstance(record, EntryRecord)
        for query, paid in record.list_paid_queries():
            for unit in charges if isinstance(query, LearnerQuery) else ():
                charges[unit] += query.charge if isinstance(query, CohortQuery) else 0
                charges[unit] += int(paid.charges[paid.units == unit].sum())
