"""Batches, scorers and scan requests for tests of the pool."""

from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from benchmarks.support.scorers import create_random_encoder, create_random_scorer
from fedlabel.core.mechanisms.sums import Tails
from fedlabel.learning.model.embedding import Embedding, normalize_rows
from fedlabel.learning.model.region_map import Cells, Leaves, RegionMap
from fedlabel.learning.model.scorer import Scorer
from fedlabel.storage.pool.interface import PoolView, ScanRequest
from fedlabel.storage.tables.frames import FrameBatch

STRATUM_COUNT = 9
SALT = 2**64 - 7
FULL_VIEW = PoolView(0, 2**31)


def create_batch(
    features: Any, frame_ids: Sequence[object], group_ids: Sequence[object] | None = None
) -> FrameBatch:
    def convert(values: Sequence[object]) -> pa.StringArray:
        return pa.array([None if value is None else str(value) for value in values], pa.string())

    groups = None if group_ids is None else convert(group_ids)
    return FrameBatch(convert(frame_ids), np.array(features, np.float32), groups)


def draw_features(row_count: int, feature_count: int, seed: int = 0) -> np.ndarray:
    return np.random.default_rng(seed).standard_normal((row_count, feature_count), np.float32)


def create_scorer(feature_count: int, stratum_count: int = STRATUM_COUNT, **changes: Any) -> Scorer:
    scorer = create_random_scorer(create_random_encoder(feature_count), stratum_count)
    return msgspec.structs.replace(scorer, **changes)


def create_region_map(feature_count: int, seed: int = 0) -> RegionMap:
    """Return 5 cells and 6 leaves for standard normal features."""
    identity, zeros = np.eye(feature_count, dtype=np.float32), np.zeros(feature_count, np.float32)
    embedding = Embedding(zeros, zeros + 1, identity * feature_count**-0.5, zeros)
    directions = normalize_rows(draw_features(11, feature_count, seed))
    cells = Cells(embedding, directions[:5] / 4, identity, np.full(5, -0.2), np.array([0, 0.1]))
    leaves = Leaves(directions[5:], np.arange(6) % 3, np.full(6, feature_count**-0.5))
    return RegionMap(cells, leaves)


def create_tails(
    stratum_count: int = STRATUM_COUNT, min_score: Any = -np.inf, rate: Any = 1.0
) -> Tails:
    return Tails(np.full(stratum_count, min_score, np.float32), np.full(stratum_count, rate))


def create_request(scorer: Scorer, **changes: Any) -> ScanRequest:
    request = ScanRequest(FULL_VIEW, scorer, np.empty(0, np.uint64), deadline_seconds=60.0)
    return msgspec.structs.replace(request, **changes)
