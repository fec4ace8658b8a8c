"""Reproducible uploads for the fault workload."""

import numpy as np
import pyarrow as pa

from fedlabel.storage.tables.frames import FrameBatch

CLASSES = ("normal", "hot_spot", "cold_cell")
FEATURE_COUNT = 8
_CLASS_PROBABILITIES = (0.9, 0.07, 0.03)
_FRAMES_PER_GROUP = 2


def parse_site_index(site: str) -> int:
    return int(site.removeprefix("site_"))


def get_site_weight(site: str) -> float:
    """Return a site's size relative to the largest. The ninth site is 27 times smaller."""
    return float((parse_site_index(site) % 9 + 1) ** -1.5)


def create_upload(site_index: int, batch_id: int) -> bytes:
    return create_batch(site_index, batch_id).encode_parquet()


def create_batch(site_index: int, batch_id: int) -> FrameBatch:
    """A frame id ends with the frame's class.

    A negative `batch_id` gives other frames of the groups of the positive one.
    """
    generator = np.random.default_rng([site_index, abs(batch_id), batch_id < 0])
    row_count = _FRAMES_PER_GROUP * max(2, int(500 * get_site_weight(f"site_{site_index}")))
    labels = generator.choice(len(CLASSES), row_count, p=_CLASS_PROBABILITIES)
    features = generator.standard_normal((row_count, FEATURE_COUNT), np.float32)
    features[np.arange(row_count), labels] += 4
    prefix = f"{site_index}-{abs(batch_id)}"
    frame_ids = [f"{prefix}-{batch_id < 0:d}-{row}-{label}" for row, label in enumerate(labels)]
    group_ids = [f"{prefix}-{row // _FRAMES_PER_GROUP:03d}" for row in range(row_count)]
    return FrameBatch(pa.array(frame_ids), features, pa.array(group_ids))


def parse_true_label(frame_id: str) -> int:
    return int(frame_id.rpartition("-")[2])
