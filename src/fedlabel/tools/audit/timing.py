"""Site attribution from reply times, on a local cluster of real processes.

This is the worst case for timing: every round is a batch. In each trial, one of two sites scores,
reserves and trains on new defects and receives a large upload during the round. The other is idle.
"""

import functools
import json
import tempfile
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace
from tqdm import trange

from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs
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
from fedlabel.tools.simulation.scenario import DEFAULT_START_TIME

_SUSPECTS = ("site_0", "site_1")
_DEFECTS_PER_TRIAL = 30
_UPLOADED_FRAMES_PER_TRIAL = 5000
_STEP_KINDS = ("sync", "barrier", "labels", "histogram", "tail", "reservation")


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
    overrides = {"timing": replace(timing, manual_rounds=True)}
    spec = ClusterSpec(
        CLASSES, FEATURE_COUNT, create_site_specs(3), overrides, record_transcript=True
    )
    generator = np.random.default_rng(seed)
    # A trial's labels are trained on in the next round, so one more round follows the last trial.
    site_indexes = generator.integers(2, size=trial_count + 1)
    with tempfile.TemporaryDirectory(prefix="fedlabel-") as directory:
        with LocalCluster.create(Path(directory) / "cluster", spec) as cluster:
            _run_rounds(cluster, site_indexes, generator, Path(directory) / "frames.parquet")
        paths = [config.transcript_file for config in cluster.configs.values()]
        transcripts = [path.read_bytes() for path in paths if path and path.exists()]
    events = map(json.loads, b"".join(transcripts).splitlines())
    seconds = _tabulate_reply_times(events, len(site_indexes))
    differences = seconds[:, 1] - seconds[:, 0]
    # Reply times have heavy tails, which ranks and signs remove.
    by_round = np.dstack([differences.argsort(axis=0).argsort(axis=0), np.sign(differences)])
    return np.dstack([by_round[:-1], by_round[1:]]), site_indexes[:-1] == 1


def _write_frames(path: Path, label: int, count: int, generator: np.random.Generator) -> Path:
    frames = draw_frames(np.full(count, label), generator)
    pq.write_table(
        pa.table({"frame_id": frames.frame_ids, "features": list(frames.features)}), path
    )
    return path


def _run_rounds(
    cluster: LocalCluster, site_indexes: np.ndarray, generator: np.random.Generator, path: Path
) -> None:
    with ExitStack() as stack:
        coordinator = stack.enter_context(cluster.create_coordinator_client())
        operators = [stack.enter_context(cluster.create_site_client(name)) for name in _SUSPECTS]
        experts = [stack.enter_context(cluster.create_site_client(name, 0)) for name in _SUSPECTS]
        executor = stack.enter_context(ThreadPoolExecutor(1))
        for index in trange(len(site_indexes), disable=None):
            time = DEFAULT_START_TIME.timestamp() + index * TimingSettings().round_seconds
            cluster.set_clock(ClockSetting(fixed_time=time))
            upload_frames = operators[site_indexes[index]].upload_frames
            upload_frames(_write_frames(path, RARE_DEFECT, _DEFECTS_PER_TRIAL, generator))
            _write_frames(path, NORMAL, _UPLOADED_FRAMES_PER_TRIAL, generator)
            running = executor.submit(coordinator.run_round)
            while not running.done():
                upload_frames(path)
            running.result()
            for expert in experts:
                while assignment := expert.claim_assignment():
                    label = CLASSES[parse_label(assignment["frame_id"])]
                    expert.save_label(assignment["assignment_id"], label)


def _tabulate_reply_times(events: Iterable[dict[str, Any]], round_count: int) -> np.ndarray:
    """Return `[round, suspect, step kind, 2]`: the first and the median reply time."""
    samples: dict[tuple[int, int, int], list[float]] = defaultdict(list)
    round_index, kind = 0, ""
    for event in events:
        if event["kind"] == "entry":
            round_index = event["opening"]["round_index"] if event["opening"] else round_index
            kind = event["action"].get("query", {}).get("type", "sync")
        elif event["site"] in _SUSPECTS and kind in _STEP_KINDS:
            key = round_index, _SUSPECTS.index(event["site"]), _STEP_KINDS.index(kind)
            samples[key].append(event["reply_seconds"])
    table = np.zeros((round_count, len(_SUSPECTS), len(_STEP_KINDS), 2))
    for key, seconds in samples.items():
        table[key] = seconds[0], np.median(seconds)
    return table
