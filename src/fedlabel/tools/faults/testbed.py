"""The local cluster of a fault run."""

import contextlib
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from fedlabel.core.federation import TimingSettings
from fedlabel.errors import InvalidInputError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, SiteSpec
from fedlabel.services.site.outbound_log import OUTBOUND_LOG_NAME, OutboundRecord
from fedlabel.tools.faults.frames import CLASSES, FEATURE_COUNT, get_site_weight
from fedlabel.tools.faults.history import (
    SentMessage,
)
from fedlabel.tools.faults.network import PORT_FILE_NAME, move_listeners

# 32 rounds use up a day's budget: most rounds select frames, and most days reach the limit.
_ROUND_SECONDS = 2700


def _create_cluster(
    directory: Path, site_count: int, expert_count: int, worker_count: int
) -> LocalCluster:
    """Write a cluster of very uneven sites, each with at least two experts, behind proxies."""
    weights = [get_site_weight(index) for index in range(site_count)]
    spare_count = max(0, expert_count - 2 * site_count)
    counts = [2 + int(spare_count * weight / sum(weights)) for weight in weights]
    counts[0] += max(0, expert_count - sum(counts))
    sites = [
        SiteSpec(f"site_{index}", worker_count=worker_count + (index == 0), expert_count=count)
        for index, count in enumerate(counts)
    ]
    timing = TimingSettings(round_seconds=_ROUND_SECONDS, manual_rounds=True)
    cluster = LocalCluster.create(
        directory, ClusterSpec(CLASSES, FEATURE_COUNT, sites, {"timing": timing})
    )
    move_listeners(cluster)
    return cluster


def open_cluster(
    directory: Path, site_count: int, expert_count: int, worker_count: int = 2
) -> LocalCluster:
    """Create a cluster, or open that of an earlier run. Faults erase data, so no other is used."""
    if sys.platform != "linux":
        raise InvalidInputError(f"fault runs need Linux, not {sys.platform}")
    if (directory / PORT_FILE_NAME).exists():
        return LocalCluster(directory)
    if any(directory.glob("*")):
        raise InvalidInputError(f"{directory} must be empty, or hold an earlier fault run")
    return _create_cluster(directory, site_count, expert_count, worker_count)


def read_sent_messages(cluster: LocalCluster) -> Iterator[SentMessage]:
    for config in cluster.configs.values():
        for path in config.data_directory.glob(f"{OUTBOUND_LOG_NAME}*"):
            for line in path.read_bytes().splitlines():
                with contextlib.suppress(msgspec.DecodeError):  # A power loss tears the last line.
                    record = msgspec.json.decode(line, type=OutboundRecord)
                    if record.kind == "vector" and config.site:
                        yield SentMessage(config.site, record.next_index - 1, record.vector_digest)
