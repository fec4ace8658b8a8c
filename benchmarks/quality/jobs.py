"""Which combinations of scenario, method, staffing and seed the summary uses."""

import itertools
from collections.abc import Iterable

from benchmarks.quality.measurement import Job
from benchmarks.quality.scenarios.catalog import SCENARIOS
from benchmarks.quality.scenarios.staffing import ABSENCE_STAFFINGS, MAIN_STAFFING, STAFFINGS

METHOD_STAFFINGS = {
    "default": STAFFINGS,
    "quota": (MAIN_STAFFING,),
    "no-index": (MAIN_STAFFING,),
    "cluster": ("on-call",),
    "alone": ("on-call",),
    **dict.fromkeys(("random", "full", "features"), ("any",)),
}
DISCOVERY_STAFFINGS = *ABSENCE_STAFFINGS, "rationed", "sittings", "on-call"
_ALL_DAY_SCENARIOS = "wardrobe", "garments", "heating", "nonlinear", "fashion", "combined"


def is_required(job: Job) -> bool:
    scenario = SCENARIOS[job.scenario]
    if job.method in ("full", "features", "cluster") and job.seed > 0:
        return False
    if scenario.tier == "long":
        return (job.method, job.staffing) == ("default", "on-call")
    if scenario.tier == "discovery":
        return job.method == "full" or (
            job.method in ("default", "no-index") and job.staffing in DISCOVERY_STAFFINGS
        )
    if job.staffing == "all-day":
        return job.scenario in _ALL_DAY_SCENARIOS
    return job.method != "cluster" or job.scenario == "wardrobe"


def has_breakdown(job: Job) -> bool:
    if SCENARIOS[job.scenario].tier == "discovery":
        return False
    return job[1:] == ("default", "on-call", 0)


def list_jobs(names: Iterable[str], methods: Iterable[str], seed_count: int) -> list[Job]:
    jobs = (
        Job(name, method, staffing, seed)
        for name, method, seed in itertools.product(names, methods, range(seed_count))
        for staffing in METHOD_STAFFINGS[method]
    )
    return list(filter(is_required, jobs))
