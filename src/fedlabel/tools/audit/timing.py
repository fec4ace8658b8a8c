"""Site attribution from reply times, on a local cluster of real processes.

Rounds are scheduled, and each starts a day, which is the worst case: one of two sites then admits
new defects, and receives uploads throughout the round. It can also import labels or erase a frame.
"""

import functools
import json
import tempfile
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from tqdm import trange

from fedlabel.client import Client
from fedlabel.core.federation import SECONDS_PER_DAY, TimingSettings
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

_SUSPECTS = ("site_0", "site_1")
_DEFECTS_PER_TRIAL = 30
_FRAMES_PER_UPLOAD = 2000
_LABELS_PER_TRIAL = 150
_FIRST_POOL_SIZE = 20_000
_GAP_SECONDS = 1.5
_MAX_ERASURE_LEAD_SECONDS = 3.0
_STEP_KINDS = ("prepare", "barrier", "pool", "labels", "draw", "commit")


def audit_timing(
    trial_count: int,
    seed: int,
    timing: TimingSettings,
    cluster_count: int = 1,
    activity: Activity = "uploads",
    has_index: bool = False,
) -> dict[str, Accuracy]:
    """Run one round for each trial, on temporary clusters of three sites.

    With `has_index`, about the first 24 rounds of each cluster also fit the private index.
    Returns the accuracy from "all" reply times, and from those of each kind of step alone.
    """
    # Imported labels stay in the sums for many rounds, so each import needs a new cluster.
    run_count = trial_count if activity == "import" else cluster_count
    run_length = -(-trial_count // run_count)
    measure = functools.partial(_measure_trials, run_length, timing, activity, has_index)
    results = run_trials(measure, range(seed, seed + run_count), cluster_count)
    features, secrets = map(np.concatenate, zip(*results, strict=True))
    views = dict(zip(_STEP_KINDS, features.swapaxes(0, 1), strict=True))
    views["all"] = features.reshape(len(secrets), -1)
    return {name: cross_validate(view, secrets) for name, view in views.items()}


def _measure_trials(
    trial_count: int, timing: TimingSettings, activity: Activity, has_index: bool, seed: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return `[trial, step kind, feature]` values, and whether `site_1` was the busy site."""
    sites = [SiteSpec(f"site_{index}", 2, 20, create_calendar(20)) for index in range(3)]
    timing = replace(timing, round_seconds=SECONDS_PER_DAY)
    overrides = {"timing": timing, "daily_label_budget": _LABELS_PER_TRIAL}
    if has_index:
        overrides["learner_options"] = {"on_call_test_share": Hyperparameters().region_test_share}
    pool_size = MIN_FIT_COUNT if has_index else _FIRST_POOL_SIZE
    spec = ClusterSpec(CLASSES, FEATURE_COUNT, sites, overrides, record_transcript=True)
    generator = np.random.default_rng(seed)
    # The first round is not staged. A trial's labels are trained on in the round after it.
    site_indexes = generator.integers(2, size=trial_count + 2)
    with tempfile.TemporaryDirectory(prefix="fedlabel-") as directory:
        cluster = LocalCluster.create(Path(directory), spec)
        cluster.set_clock(ClockSetting(MIDNIGHT - SECONDS_PER_DAY // 2))
        with cluster:
            _run_rounds(cluster, site_indexes, activity, pool_size, generator)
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
    by_round = np.dstack([differences, ranks, np.sign(differences), overruns])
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
    activity: Activity,
    pool_size: int,
    generator: np.random.Generator,
) -> None:
    with ExitStack() as stack:
        schedule = RoundSchedule(cluster, stack)
        operators = [stack.enter_context(cluster.create_site_client(name)) for name in _SUSPECTS]
        executor = stack.enter_context(ThreadPoolExecutor(2))
        for operator in operators:
            operator.upload_frames(draw_ordinary_frames(pool_size, generator).encode_parquet())
        for index in trange(len(site_indexes), disable=None):
            operator = operators[site_indexes[index]]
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


def _get_round_index(event: dict[str, Any]) -> int:
    return round((int(event["time"]) - MIDNIGHT) / SECONDS_PER_DAY)


def _tabulate_reply_times(events: list[dict[str, Any]], round_count: int) -> np.ndarray:
    """Return `[round, suspect, step kind, 2]`: the shortest and the longest reply time."""
    entries = {event["index"]: event for event in events if event["kind"] == "entry"}
    samples: dict[tuple[int, int, int], list[float]] = defaultdict(list)
    for reply in (event for event in events if event.get("site") in _SUSPECTS):
        entry = entries.get(reply["next_index"] - 1)
        round_index, kind = _get_round_index(reply), "prepare"
        if entry and _get_round_index(entry) == round_index:
            kind = entry["action"].get("query", entry["action"])["type"]
        column = _STEP_KINDS.index(kind if kind in _STEP_KINDS else "pool")
        samples[round_index, _SUSPECTS.index(reply["site"]), column].append(reply["reply_seconds"])
    table = np.zeros((round_count, len(_SUSPECTS), len(_STEP_KINDS), 2))
    for key, seconds in samples.items():
        table[key] = min(seconds), max(seconds)
    return table
