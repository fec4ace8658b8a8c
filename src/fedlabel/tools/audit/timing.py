"""Site attribution from reply times, on a local cluster of real processes.

Rounds are scheduled, and each starts a day, which is the worst case: one of two sites then admits
new defects that no prefetch has covered, and receives uploads throughout the round.
"""

import functools
import json
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace
from tqdm import trange

from fedlabel.core.federation import SECONDS_PER_DAY, TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, SiteSpec
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.tools.audit.alliance import (
    CLASSES,
    FEATURE_COUNT,
    NORMAL,
    RARE_DEFECT,
    draw_frames,
    parse_label,
)
from fedlabel.tools.audit.statistics import Accuracy, cross_validate, run_trials
from fedlabel.tools.benchmark.schedule import MIDNIGHT, RoundSchedule, create_calendar

_SUSPECTS = ("site_0", "site_1")
_DEFECTS_PER_TRIAL = 30
_FRAMES_PER_UPLOAD = 2000
_LABELS_PER_TRIAL = 150
_GAP_SECONDS = 0.6
_STEP_KINDS = ("prepare", "barrier", "learner", "draw", "commit")


def audit_timing(
    trial_count: int, seed: int, timing: TimingSettings, cluster_count: int = 1
) -> dict[str, Accuracy]:
    """Run one round for each trial, on temporary clusters of three sites.

    Returns the accuracy from "all" reply times, and from those of each kind of step alone.
    """
    measure = functools.partial(_measure_trials, -(-trial_count // cluster_count), timing)
    results = run_trials(measure, range(seed, seed + cluster_count), cluster_count)
    features, secrets = map(np.concatenate, zip(*results, strict=True))
    views = dict(zip(_STEP_KINDS, features.swapaxes(0, 1), strict=True))
    views["all"] = features.reshape(len(secrets), -1)
    return {name: cross_validate(view, secrets) for name, view in views.items()}


def _measure_trials(
    trial_count: int, timing: TimingSettings, seed: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return `[trial, step kind, feature]` values, and whether `site_1` was the busy site."""
    sites = [SiteSpec(f"site_{index}", 2, 20, create_calendar(20)) for index in range(3)]
    timing = replace(timing, round_seconds=SECONDS_PER_DAY)
    overrides = {"timing": timing, "daily_label_budget": _LABELS_PER_TRIAL}
    spec = ClusterSpec(CLASSES, FEATURE_COUNT, sites, overrides, record_transcript=True)
    generator = np.random.default_rng(seed)
    # A trial's labels are trained on in the next round, so one more round follows the last trial.
    site_indexes = generator.integers(2, size=trial_count + 1)
    with tempfile.TemporaryDirectory(prefix="fedlabel-") as directory:
        cluster = LocalCluster.create(Path(directory), spec)
        cluster.set_clock(ClockSetting(MIDNIGHT - 1))
        with cluster:
            _run_rounds(cluster, site_indexes, generator)
        paths = [config.transcript_file for config in cluster.configs.values()]
        transcripts = [path.read_bytes() for path in paths if path and path.exists()]
    events = list(map(json.loads, b"".join(transcripts).splitlines()))
    seconds = _tabulate_reply_times(events, len(site_indexes))
    differences = seconds[:, 1] - seconds[:, 0]
    # Reply times have heavy tails, which ranks and signs remove.
    ranks = (differences[:, None] > differences).sum(axis=1)
    # Relative to the prepare phase, an overrun stands out however long a server's holds are.
    ratios = np.log(seconds[:, 1] + 0.01) - np.log(seconds[:, 0] + 0.01)
    overruns = np.rint((ratios - ratios[:, :1]) * (differences != 0) / np.log(2)).clip(-1, 1)
    by_round = np.dstack([differences, ranks, np.sign(differences), overruns])
    return np.dstack([by_round[:-1], by_round[1:]]), site_indexes[:-1] == 1


def _create_file(label: int, count: int, generator: np.random.Generator) -> bytes:
    return draw_frames(np.full(count, label), generator).encode_parquet()


def _run_rounds(
    cluster: LocalCluster, site_indexes: np.ndarray, generator: np.random.Generator
) -> None:
    with ExitStack() as stack:
        schedule = RoundSchedule(cluster, stack)
        operators = [stack.enter_context(cluster.create_site_client(name)) for name in _SUSPECTS]
        executor = stack.enter_context(ThreadPoolExecutor(1))
        for index in trange(len(site_indexes), disable=None):
            tick_time = MIDNIGHT + index * SECONDS_PER_DAY
            upload_frames = operators[site_indexes[index]].upload_frames
            upload_frames(_create_file(RARE_DEFECT, _DEFECTS_PER_TRIAL, generator))
            executor.submit(schedule.wait_for_tick, tick_time, _GAP_SECONDS)
            delivery = executor.submit(schedule.wait_for_delivery, index)
            while not delivery.done():
                upload_frames(_create_file(NORMAL, _FRAMES_PER_UPLOAD, generator))
            delivery.result()
            schedule.label_queues(lambda frame_id: CLASSES[parse_label(frame_id)])


def _tabulate_reply_times(events: list[dict[str, Any]], round_count: int) -> np.ndarray:
    """Return `[round, suspect, step kind, 2]`: the shortest and the longest reply time."""
    entries = {event["index"]: event for event in events if event["kind"] == "entry"}
    samples: dict[tuple[int, int, int], list[float]] = defaultdict(list)
    for reply in (event for event in events if event.get("site") in _SUSPECTS):
        entry = entries.get(reply["next_index"] - 1)
        if not entry or entry["time"] // SECONDS_PER_DAY < reply["time"] // SECONDS_PER_DAY:
            kind = "prepare"
        else:
            kind = entry["action"].get("query", entry["action"])["type"]
        column = _STEP_KINDS.index(kind if kind in _STEP_KINDS else "learner")
        round_index = (reply["time"] - MIDNIGHT) // SECONDS_PER_DAY
        samples[round_index, _SUSPECTS.index(reply["site"]), column].append(reply["reply_seconds"])
    table = np.zeros((round_count, len(_SUSPECTS), len(_STEP_KINDS), 2))
    for key, seconds in samples.items():
        table[key] = min(seconds), max(seconds)
    return table
