"""Enumerates fault schedules, runs them and checks each history against the five promises."""

import asyncio
import itertools
import logging
import random
from collections.abc import Iterator
from typing import NamedTuple

from fedlabel.errors import FedlabelError
from fedlabel.tools.faults.checker import check_promises
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import LabelSave, select_events
from fedlabel.tools.faults.schedules.injection import FaultKind, Schedule
from fedlabel.tools.faults.schedules.nodes import SimulatedNodes
from fedlabel.tools.faults.schedules.operations import Operator
from fedlabel.tools.faults.schedules.variants import INITIAL_FRAME_COUNTS, VARIANTS, Variant
from fedlabel.tools.faults.schedules.virtual_time import VirtualTimeLoop
from fedlabel.tools.faults.schedules.workload import Workload
from fedlabel.tools.simulation.in_process import InProcessAlliance

_EXPERTS_PER_SITE = 2
_JOINING_FRAME_COUNT = 800
# 2027-12-31T00:00Z, so that the second budget day is in a new year.
_START_TIME = 1_830_211_200
_MAX_RETURN_ROUND_COUNT = 6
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


def generate_schedules(seed: int, workload: str = "basic") -> Iterator[Schedule]:
    """Yield every kind of fault at every point of one run, and then random combinations forever.

    Other workloads than "basic" start with the combinations, whose seeds vary their operations.
    """
    point_count = run_schedule(Schedule(seed, {}, workload)).point_count
    generator = random.Random(seed)
    if workload == "basic":
        single_faults = list(itertools.product(range(point_count), FaultKind))
        generator.shuffle(single_faults)
        for point, kind in single_faults:
            yield Schedule(seed, {point: kind})
    while True:
        yield draw_schedule(generator, point_count)._replace(workload=workload)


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
            nodes, evidence = runner.run(_simulate_schedule(schedule))
    finally:
        logger.removeHandler(errors)
    violations = check_promises(evidence, nodes.history) if evidence else []
    texts = [f"{item.promise}: {item.message}" for item in violations] + errors.messages
    injector, label_count = nodes.injector, len(select_events(nodes.history, LabelSave))
    return ScheduleResult(schedule, injector.point_count, injector.fault_count, label_count, texts)


async def _simulate_schedule(schedule: Schedule) -> tuple[SimulatedNodes, Evidence | None]:
    variant, evidence = VARIANTS[schedule.workload], None
    alliance = InProcessAlliance(variant.create_federation(), _START_TIME, schedule.seed)
    nodes = SimulatedNodes(alliance, schedule)
    operator = Operator(nodes, schedule.seed, variant)
    try:
        async with asyncio.timeout(variant.timeout_seconds):
            await _run_workload(nodes, Workload(nodes, schedule.seed, variant), operator, variant)
        evidence = await operator.collect_evidence()
    except* (TimeoutError, FedlabelError):
        logging.getLogger(__name__).exception("the workload did not finish")
    return nodes, evidence


async def _run_workload(
    nodes: SimulatedNodes, workload: Workload, operator: Operator, variant: Variant
) -> None:
    nodes.start_task(workload.run_uploader())
    nodes.start_task(workload.run_model_reader())
    stop_event, started_site_count = asyncio.Event(), 0
    async with asyncio.TaskGroup() as tasks:
        for round_index in range(variant.round_count):
            for name in list(nodes.alliance.sites)[started_site_count:]:
                started_site_count += 1
                workload.upload_frames(name, INITIAL_FRAME_COUNTS.get(name, _JOINING_FRAME_COUNT))
                for index in range(_EXPERTS_PER_SITE):
                    tasks.create_task(workload.run_expert(name, f"expert-{index}", stop_event))
            if round_index:
                await workload.wait_for_next_round(round_index >= variant.round_count - 2)
            # The last two rounds have no operation, so that every label gets its version.
            if variant.operations and round_index < variant.round_count - 2:
                await operator.run_operation(tasks.create_task(workload.run_round()))
            else:
                await operator.end_outages()
                await workload.run_round()
        for _ in range(_MAX_RETURN_ROUND_COUNT):
            if await operator.list_missing_sites():
                await workload.wait_for_next_round(must_finish=True)
                await workload.run_round()
        if names := await operator.list_missing_sites():
            raise FedlabelError(f"the sites {sorted(names)} have not returned")
        stop_event.set()
