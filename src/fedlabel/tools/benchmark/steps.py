"""Where a round's time goes, from the coordinators' transcripts."""

import statistics
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec

from fedlabel.operations.cluster.local import LocalCluster


def _iterate_replies(path: Path) -> Iterator[tuple[str, int, float]]:
    """Yield the kind of step, the log index and the duration of each site's reply."""
    kind, index = "", 0
    with path.open("rb") as file:
        for event in map(msgspec.json.decode, file):
            if event["kind"] == "entry":
                action = event["action"].get("query", event["action"])
                kind, index = action.get("name", action["type"]), event["index"]
            elif event["request"] == "step":
                yield kind, index, event["reply_seconds"]


def measure_step_seconds(cluster: LocalCluster) -> dict[str, float]:
    """Return the median time until the last site's reply, for each kind of private sum."""
    slowest: defaultdict[str, dict[int, float]] = defaultdict(dict)
    for config in cluster.configs.values():
        if config.transcript_file and config.transcript_file.exists():
            for kind, index, seconds in _iterate_replies(config.transcript_file):
                slowest[kind][index] = max(seconds, slowest[kind].get(index, 0.0))
    return {kind: statistics.median(steps.values()) for kind, steps in slowest.items()}
