"""Batches, scorers and scan requests for tests of the pool."""

from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from fedlabel.learning.model.encoder import create_initial_encoder
from fedlabel.learning.model.scorer import Scorer
from fedlabel.storage.pool.interface import PoolView, ScanRequest
from fedlabel.storage.tables.frames import FrameBatch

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


def create_scorer(
    feature_count: int, head_sizes: Sequence[int] = (3, 1, 5), **changes: Any
) -> Scorer:
    encoder = create_initial_encoder(feature_count)
    outputs = draw_features(encoder.output_count + 1, sum(head_sizes), seed=101)
    [head_weights] = draw_features(1, len(head_sizes), seed=102)
    scorer = Scorer(
        encoder=encoder,
        weights=outputs[1:],
        biases=outputs[0],
        head_sizes=np.array(head_sizes, np.int64),
        head_weights=head_weights,
        margin_weight=0.5 if len(head_sizes) > 1 else 0.0,
    )
    return msgspec.structs.replace(scorer, **changes)


def create_request(scorer: Scorer, **changes: Any) -> ScanRequest:
    request = ScanRequest(
        view=FULL_VIEW,
        scorer=scorer,
        salt=2**64 - 7,
        excluded_units=np.empty(0, np.uint64),
        keep_probability=1.0,
        deadline_seconds=60.0,
    )
    return msgspec.structs.replace(request, **changes)
