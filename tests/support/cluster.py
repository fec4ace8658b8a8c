"""Small local clusters, and polling for conditions on them."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs

CLASSES = ("normal", "hot_spot", "cold_cell")
FEATURE_COUNT = 8
FAST_TIMING = TimingSettings(manual_rounds=True, pool_reply_seconds=0, step_reply_seconds=0)

T = TypeVar("T")


def create_test_cluster(
    directory: Path,
    *,
    site_count: int = 3,
    worker_count: int = 2,
    classes: tuple[str, ...] = CLASSES,
    feature_count: int = FEATURE_COUNT,
    record_transcript: bool = False,
    **federation_overrides: Any,
) -> LocalCluster:
    """Write a cluster with manual rounds, no reply delays and 4 experts a site. Starts nothing."""
    spec = ClusterSpec(
        classes,
        feature_count,
        create_site_specs(site_count, worker_count, total_expert_count=4 * site_count),
        {"timing": FAST_TIMING} | federation_overrides,
        record_transcript,
    )
    return LocalCluster.create(directory / "cluster", spec)


def wait_until(get_value: Callable[[], T | None], timeout_seconds: float = 60.0) -> T:
    """Return the first truthy result of `get_value`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"the condition is false after {timeout_seconds} s"
        time.sleep(0.05)
    return value
