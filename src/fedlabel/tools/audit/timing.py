"""Site attribution from reply times, on a local cluster of real processes.

Rounds are scheduled, and each starts a day, which is the worst case: one of two sites then admits
new defects, and receives uploads throughout the round. It can also import labels or erase a frame.
"""

import functools
import json
import math
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from tqdm import trange

from fedlabel.client import Client
from fedlabel.core.federation import SECONDS_PER_DAY, TimingSettings
from fedlabel.errors import InvalidInputError
from fedlabel.learning.hyperparameters import Hyperparameters
from fedlabel.learning.index.fitting import MIN_FIT_COUNT
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, SiteSpec
from fedlabel.services.site.api.imports import MAX_LABEL_FILE_ROW_COUNT
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.tools.audit.alliance import (
    CLASSES,
    FEATURE_COUNT,
    NORMAL,
    RARE_DEFECT,
    draw_frames,
    draw_ordinary_frames,
    parse_label,
)
from fedlabel.tools.audit.statistics import Accuracy, cross_validate, run_trials
from fedlabel.tools.benchmark.schedule import MIDNIGHT, RoundSchedule, create_calendar

Activity = Literal["uploads", "import", "erasure"]

MIN_TRIAL_COUNT = 10
_SUSPECTS = ("site_0", "site_1")
_DEFECTS_PER_TRIAL = 30
_FRAMES_PER_UPLOAD = 2000
_LABELS_PER_TRIAL = 150
_FIRST_POOL_SIZE = 20_000
_GAP_SECONDS = 1.5
_MAX_ERASURE_LEAD_SECONDS = 3.0
_STEP_KINDS = ("prepare", "barrier", "pool", "labels", "draw", "commit")
_FILE_KEYS = ("features", "secrets")
_MIN_LATE_SECONDS = 0.2
_MIN_LATE_SHARE = 0.05
"""A reply is late if it follows the other site's by the sum of both, which exceeds the jitter."""


class TrialOptions(NamedTuple):
    timing: TimingSettings
    activity: Activity = "uploads"
    has_index: bool = False
    """About the first 24 rounds of each cluster also fit the private index."""
    end_time: float = math.inf
    """No trial starts after this Unix time."""


def record_trials(
    directory: Path, trial_count: int, seed: int, cluster_count: int, options: TrialOptions
) -> None:
    """Run one round for each trial, on temporary clusters of three sites. Each writes one file."""
    # Imported labels stay in the sums for many rounds, so each import needs a new cluster.
    run_count = trial_count if options.activity == "import" else cluster_count
    record = functools.partial(_record_cluster, directory, -(-trial_count // run_count), options)
    run_trials(record, range(seed, seed + run_count), cluster_count)


def evaluate_trials(directory: Path) -> dict[str, Accuracy | int]:
    """Return the accuracy from "all" reply times, and from those of each kind of step alone.

    The counts of late trials are those in which that site replied later than the other more often.
    """
    results = [np.load(path) for path in sorted(directory.rglob("timing-*.npz"))]
    if (count := sum(len(item["secrets"]) for item in results)) < MIN_TRIAL_COUNT:
        raise InvalidInputError(f"{directory} has {count} trials, but {MIN_TRIAL_COUNT} are needed")
    features, secrets = (np.concatenate([item[key] for item in results]) for key in _FILE_KEYS)
    views = dict(zip(_STEP_KINDS, features.swapaxes(0, 1), strict=True))
    views["all"] = features.reshape(len(secrets), -1)
    busy_lateness = features[:, :, 0].sum(axis=1) * np.where(secrets, 1, -1)
    return {name: cross_validate(view, secrets) for name, view in views.items()} | {
        "trial_count": count,
        "busy_site_late_count": int(np.sum(busy_lateness > 0)),
        "idle_site_late_count": int(np.sum(busy_lateness < 0)),
    }


def _record_cluster(directory: Path, trial_count: int, options: TrialOptions, seed: int) -> None:
    if time.time() < options.end_time:
        arrays = _measure_trials(trial_count, options, seed)
        np.savez(directory / f"timing-{seed}.npz", features=arrays[0], secrets=arrays[1])


def _measure_trials(
    trial_count: int, options: TrialOptions, seed: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return `[trial, step kind, feature]` values, and whether `site_1` was the busy site."""
    sites = [SiteSpec(f"site_{index}", 2, 20, create_calendar(20)) for index in range(3)]
    timing = replace(options.timing, round_seconds=SECONDS_PER_DAY)
    overrides = {"timing": timing, "daily_label_budget": _LABELS_PER_TRIAL}
    if options.has_index:
        overrides["learner_options"] = {"on_call_test_share": Hyperparameters().region_test_share}
    spec = ClusterSpec(CLASSES, FEATURE_COUNT, sites, overrides, record_transcript=True)
    generator = np.random.default_rng(seed)
    # The first round is not staged. A trial's labels are trained on in the round after it.
    site_indexes = generator.integers(2, size=trial_count + 2)
    with tempfile.TemporaryDirectory(prefix="fedlabel-") as directory:
        cluster = LocalCluster.create(Path(directory), spec)
        cluster.set_clock(ClockSetting(MIDNIGHT - SECONDS_PER_DAY // 2))
        with cluster:
            site_indexes = site_indexes[: _run_rounds(cluster, site_indexes, options, generator)]
        paths = [config.transcript_file for config in cluster.configs.values()]
        transcripts = [path.read_bytes() for path in paths if path and path.exists()]
    events = list(map(json.loads, b"".join(transcripts).splitlines()))
    seconds = _tabulate_reply_times(events, len(site_indexes))
    differences = seconds[:, 1] - seconds[:, 0]
    # Reply times have heavy tails, which ranks and signs remove.
    ranks = (differences[:, None] > differences).sum(axis=1)
    # Relative to the prepare phase, an overrun stands out on a server whose holds are all longer.
    ratios = np.log(seconds[:, 1] + 0.01) - np.log(seconds[:, 0] + 0.01)
    overruns = np.rint((ratios - ratios[:, :1]) * (differences != 0) / np.log(2)).clip(-1, 1)
    lateness = _count_late_replies(events, len(site_indexes))
    by_round = np.dstack([lateness, differences, ranks, np.sign(differences), overruns])
    return np.dstack([by_round[1:-1], by_round[2:]]), site_indexes[1:-1] == 1


def _import_labels(operator: Client, generator: np.random.Generator) -> None:
    batch = draw_frames(np.full(MAX_LABEL_FILE_ROW_COUNT, NORMAL), generator)
    labels = pa.repeat(CLASSES[NORMAL], len(batch))
    operator.import_labels(batch.encode_parquet(label=labels), confirm=True)


def _erase_frame(operator: Client, frame_id: str, real_time: float) -> None:
    time.sleep(max(0, real_time - time.time()))
    operator.start_erasure(frame_id=frame_id)


def _run_rounds(
    cluster: LocalCluster,
    site_indexes: np.ndarray,
    options: TrialOptions,
    generator: np.random.Generator,
) -> int:
    """Return the number of rounds, of which the first and the last are no trials."""
    activity, pool_size = options.activity, MIN_FIT_COUNT if options.has_index else _FIRST_POOL_SIZE
    with ExitStack() as stack:
        schedule = RoundSchedule(cluster, stack)
        operators = [stack.enter_context(cluster.create_site_client(name)) for name in _SUSPECTS]
        executor = stack.enter_context(ThreadPoolExecutor(2))
        for operator in operators:
            operator.upload_frames(draw_ordinary_frames(pool_size, generator).encode_parquet())
        for index in trange(len(site_indexes), disable=None):
            operator, is_last = operators[site_indexes[index]], time.time() > options.end_time
            defects = draw_frames(np.full(_DEFECTS_PER_TRIAL, RARE_DEFECT), generator)
            operator.upload_frames(defects.encode_parquet())
            if activity == "import" and index == 1:
                _import_labels(operator, generator)
            tick_time = schedule.approach_tick(MIDNIGHT + index * SECONDS_PER_DAY, _GAP_SECONDS)
            tasks: list[Future[Any]] = [executor.submit(schedule.wait_for_delivery, index)]
            if activity == "erasure":
                erasure_time = tick_time - generator.uniform(0, _MAX_ERASURE_LEAD_SECONDS)
                frame_id = defects.frame_ids[0].as_py()
                tasks.append(executor.submit(_erase_frame, operator, frame_id, erasure_time))
            while not tasks[0].done():
                batch = draw_frames(np.full(_FRAMES_PER_UPLOAD, NORMAL), generator)
                operator.upload_frames(batch.encode_parquet())
            for task in tasks:
                task.result()
            schedule.label_queues(lambda frame_id: CLASSES[parse_label(frame_id)])
            if is_last and index > 1:
                return index + 1
    return len(site_indexes)


def _get_round_index(event: dict[str, Any]) -> int:
    return round((int(event["time"]) - MIDNIGHT) / SECONDS_PER_DAY)


def _iterate_replies(events: list[dict[str, Any]]) -> Iterator[tuple[int, int, int, int, float]]:
    """Yield the round, the suspect, the step kind, the log's length and the time of each reply."""
    entries = {event["index"]: event for event in events if event["kind"] == "entry"}
    for reply in (event for event in events if event.get("site") in _SUSPECTS):
        entry = entries.get(reply["next_index"] - 1)
        round_index, kind = _get_round_index(reply), "prepare"
        if entry and _get_round_index(entry) == round_index:
            kind = entry["action"].get("query", entry["action"])["type"]
        column = _STEP_KINDS.index(kind if kind in _STEP_KINDS else "pool")
        suspect = _SUSPECTS.index(reply["site"])
        yield round_index, suspect, column, reply["next_index"], reply["reply_seconds"]


def _tabulate_reply_times(events: list[dict[str, Any]], round_count: int) -> np.ndarray:
    """Return `[round, suspect, step kind, 2]`: the shortest and the longest reply time."""
    samples: dict[tuple[int, int, int], list[float]] = defaultdict(list)
    for round_index, suspect, column, _, reply_seconds in _iterate_replies(events):
        samples[round_index, suspect, column].append(reply_seconds)
    table = np.zeros((round_count, len(_SUSPECTS), len(_STEP_KINDS), 2))
    for key, seconds in samples.items():
        table[key] = min(seconds), max(seconds)
    return table


def _count_late_replies(events: list[dict[str, Any]], round_count: int) -> np.ndarray:
    """Return `[round, step kind]`: the steps in which `site_1` was late, less those of `site_0`."""
    steps = defaultdict[tuple[int, int, int], dict[int, float]](dict)
    for round_index, suspect, column, next_index, reply_seconds in _iterate_replies(events):
        steps[round_index, column, next_index].setdefault(suspect, reply_seconds)
    table = np.zeros((round_count, len(_STEP_KINDS)))
    for (round_index, column, _), seconds in steps.items():
        earliest, latest = min(seconds.values()), max(seconds.values())
        # A label sum's time includes the wait for the tick, which has no jitter.
        jitter_seconds = _MIN_LATE_SHARE * earliest * (_STEP_KINDS[column] != "labels")
        if latest - earliest > _MIN_LATE_SECONDS + jitter_seconds:
            table[round_index, column] += np.sign(seconds[1] - seconds[0])
    return table
