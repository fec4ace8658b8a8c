"""Enumerates fault schedules, runs them and checks each history against the five promises."""

import asyncio
import itertools
import logging
import random
from collections.abc import Iterator
from typing import NamedTuple

from fedlabel.clock import SECONDS_PER_DAY
from fedlabel.errors import FedlabelError
from fedlabel.faults.checker import check_promises
from fedlabel.faults.evidence import collect_evidence
from fedlabel.faults.history import LabelSave, select_events
from fedlabel.faults.schedules.injection import FaultKind, Schedule
from fedlabel.faults.schedules.nodes import SimulatedNodes
from fedlabel.faults.schedules.virtual_time import VirtualTimeLoop
from fedlabel.faults.schedules.workload import Workload
from fedlabel.federation import Federation, Member, TimingSettings
from fedlabel.simulation.in_process import InProcessAlliance, derive_masking_key

_INITIAL_FRAME_COUNTS = {"large": 1500, "medium": 400, "small": 40}
_EXPERTS_PER_SITE = 2
_ROUND_COUNT = 3
_ROUND_SECONDS = SECONDS_PER_DAY // 2
# 2027-12-31T00:00Z: two rounds use up a day's budget, and the third is in a new year.
_START_TIME = 1_830_211_200
_VIRTUAL_TIMEOUT_SECONDS = 300
_MAX_RANDOM_FAULT_COUNT = 12


class ScheduleResult(NamedTuple):
    schedule: Schedule
    point_count: int
    fault_count: int
    label_count: int
    violations: list[str]


class _ErrorCollector(logging.Handler):
    """Honest nodes refuse only superseded requests, and must never log an exception."""

    def __init__(self) -> None:
        super().__init__(logging.ERROR)
        self.messages: list[str] = []

    def emit(self, record: logging.LogRecord) -> None:
        if record.exc_info:
            self.messages.append(self.format(record))


def generate_schedules(seed: int) -> Iterator[Schedule]:
    """Yield every kind of fault at every point of one run, and then random combinations forever."""
    point_count = run_schedule(Schedule(seed, {})).point_count
    generator = random.Random(seed)
    single_faults = list(itertools.product(range(point_count), FaultKind))
    generator.shuffle(single_faults)
    for point, kind in single_faults:
        yield Schedule(seed, {point: kind})
    while True:
        yield draw_schedule(generator, point_count)


def draw_schedule(generator: random.Random, point_count: int) -> Schedule:
    """Draw faults that are often close together, so that some hit the recovery from others."""
    point, faults = generator.randrange(point_count // 2), {}
    for _ in range(generator.randint(2, _MAX_RANDOM_FAULT_COUNT)):
        faults[point] = generator.choice(list(FaultKind))
        point += generator.randint(1, generator.choice([8, point_count // 4]))
    return Schedule(generator.getrandbits(32), faults)


def run_schedule(schedule: Schedule) -> ScheduleResult:
    logger, errors = logging.getLogger("fedlabel"), _ErrorCollector()
    logger.addHandler(errors)
    try:
        with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
            result = runner.run(_simulate_schedule(schedule))
    finally:
        logger.removeHandler(errors)
    return result._replace(violations=result.violations + errors.messages)


async def _simulate_schedule(schedule: Schedule) -> ScheduleResult:
    federation = Federation(
        classes=("normal", "defect"),
        feature_count=2,
        members=tuple(
            Member(name, derive_masking_key(name).public_key) for name in _INITIAL_FRAME_COUNTS
        ),
        daily_label_budget=200,
        # Reply delays include unseeded jitter, which would make a schedule irreproducible.
        timing=TimingSettings(_ROUND_SECONDS, pool_reply_seconds=0, step_reply_seconds=0),
    )
    alliance = InProcessAlliance(federation, _START_TIME, schedule.seed)
    nodes = SimulatedNodes(alliance, schedule)
    try:
        async with asyncio.timeout(_VIRTUAL_TIMEOUT_SECONDS):
            await _run_workload(nodes, Workload(nodes, schedule.seed))
    except* (TimeoutError, FedlabelError) as errors:
        violations = [f"the workload did not finish: {error!r}" for error in errors.exceptions]
    else:
        stores = {name: site.store for name, site in alliance.sites.items()}
        evidence = await collect_evidence(alliance.store, stores)
        violations = [
            f"{item.promise}: {item.message}" for item in check_promises(evidence, nodes.history)
        ]
    label_count = len(select_events(nodes.history, LabelSave))
    injector = nodes.injector
    return ScheduleResult(
        schedule, injector.point_count, injector.fault_count, label_count, violations
    )


async def _run_workload(nodes: SimulatedNodes, workload: Workload) -> None:
    for site_name, frame_count in _INITIAL_FRAME_COUNTS.items():
        workload.upload_frames(site_name, frame_count)
    nodes.start_task(workload.run_uploader())
    nodes.start_task(workload.run_model_reader())
    stop_event = asyncio.Event()
    async with asyncio.TaskGroup() as experts:
        for site_name, index in itertools.product(_INITIAL_FRAME_COUNTS, range(_EXPERTS_PER_SITE)):
            experts.create_task(workload.run_expert(site_name, f"expert-{index}", stop_event))
        for _ in range(_ROUND_COUNT):
            await workload.run_round()
            nodes.alliance.time += _ROUND_SECONDS
        stop_event.set()
