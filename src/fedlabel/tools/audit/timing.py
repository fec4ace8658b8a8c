"""Site attribution from reply times, on a local cluster of real processes.

This is the worst case for timing. The pools are otherwise empty, so in each trial one of two sites
scores, reserves and trains on a new batch of defects while the other has nothing new.
"""

import json
import tempfile
from collections import defaultdict
from collections.abc import Iterable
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
from fedlabel.tools.audit.alliance import CLASSES, FEATURE_COUNT, RARE_DEFECT, draw_frames
from fedlabel.tools.audit.statistics import Accuracy, cross_validate
from fedlabel.tools.simulation.scenario import DEFAULT_START_TIME

_SUSPECTS = ("site_0", "site_1")
_DEFECTS_PER_TRIAL = 30
_STEP_KINDS = ("sync", "labels", "scan", "histogram", "reservation")


def audit_timing(trial_count: int, seed: int, timing: TimingSettings) -> dict[str, Accuracy]:
    """Run one round for each trial on a temporary cluster of three sites.

    Returns the accuracy from "all" reply times, and from those of each kind of step alone.
    """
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
    features = np.dstack([by_round[:-1], by_round[1:]])
    views = dict(zip(_STEP_KINDS, features.swapaxes(0, 1), strict=True))
    views["all"] = features.reshape(trial_count, -1)
    return {name: cross_validate(view, site_indexes[:-1] == 1) for name, view in views.items()}


def _run_rounds(
    cluster: LocalCluster, site_indexes: np.ndarray, generator: np.random.Generator, path: Path
) -> None:
    with ExitStack() as stack:
        coordinator = stack.enter_context(cluster.create_coordinator_client())
        operators = [stack.enter_context(cluster.create_site_client(name)) for name in _SUSPECTS]
        experts = [stack.enter_context(cluster.create_site_client(name, 0)) for name in _SUSPECTS]
        for index in trange(len(site_indexes), disable=None):
            time = DEFAULT_START_TIME.timestamp() + index * TimingSettings().round_seconds
            cluster.set_clock(ClockSetting(fixed_time=time))
            frames = draw_frames(np.full(_DEFECTS_PER_TRIAL, RARE_DEFECT), generator)
            table = pa.table({"frame_id": frames.frame_ids, "features": list(frames.features)})
            pq.write_table(table, path)
            operators[site_indexes[index]].upload_frames(path)
            coordinator.run_round(scheduled=True)
            for expert in experts:
                while assignment := expert.claim_assignment():
                    expert.save_label(assignment["assignment_id"], CLASSES[RARE_DEFECT])


def _tabulate_reply_times(events: Iterable[dict[str, Any]], round_count: int) -> np.ndarray:
    """Return `[round, suspect, step kind, 2]`: the first and the median reply time."""
    samples: dict[tuple[int, int, int], list[float]] = defaultdict(list)
    round_index, kind = 0, ""
    for event in events:
        if event["kind"] == "entry":
            round_index = event["opening"]["round_index"] if event["opening"] else round_index
            previous_kind, kind = kind, event["action"].get("query", {}).get("type", "sync")
            if kind == "histogram" and previous_kind not in ("scan", "histogram"):
                kind = "scan"
        elif event["site"] in _SUSPECTS and kind in _STEP_KINDS:
            key = round_index, _SUSPECTS.index(event["site"]), _STEP_KINDS.index(kind)
            samples[key].append(event["reply_seconds"])
    table = np.zeros((round_count, len(_SUSPECTS), len(_STEP_KINDS), 2))
    for key, seconds in samples.items():
        table[key] = seconds[0], np.median(seconds)
    return table
