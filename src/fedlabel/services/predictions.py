"""Verdicts on frames and groups, for the site's endpoint, `Predictor` and `fedlabel predict`."""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core import codec
from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.learning.model import decisions
from fedlabel.learning.model.decisions import Thresholds
from fedlabel.learning.model.metadata import ModelMetadata, describe_untrained_version
from fedlabel.learning.model.novelty import MIN_SAMPLE_COUNT, PoolProfile
from fedlabel.storage.tables.chunk import format_names
from fedlabel.storage.tables.feature_order import FeatureOrder, list_unnumbered_names
from fedlabel.storage.tables.frames import FrameBatch, read_frame_batches
from fedlabel.storage.tables.source import TableSource


class Verdict(msgspec.Struct, frozen=True):
    """On a group, by its most suspect frame `frame_id`. A frame without a group stands alone.

    `probability` is that frame's probability of any defect. `prediction` is its likeliest defect
    from that class's `threshold` up, and else the normal class.
    `unfamiliar_frame_count` of the group's frames are unlike the site's pool; it is null if the
    pool was not measured.
    """

    group_id: str | None
    prediction: str
    probability: float
    threshold: float
    version: int | None
    frame_id: str
    frame_count: int
    unfamiliar_frame_count: int | None


class VerdictList(msgspec.Struct, frozen=True):
    """`items` are in the order of each group's first frame."""

    items: list[Verdict]
    warnings: list[str]
    next_cursor: None = None


class FramePredictions(NamedTuple):
    probabilities: np.ndarray
    class_indexes: np.ndarray
    is_unfamiliar: np.ndarray


def align_features(metadata: ModelMetadata, batch: FrameBatch) -> FrameBatch:
    """Return `batch` with its named columns in the order of the model's input."""
    if not metadata.feature_names and (names := list_unnumbered_names(batch)):
        raise InvalidInputError(
            f"the model has no feature names, so the order of {format_names(names)} is unknown; "
            "name the columns f0, f1, ... in the order of the training frames"
        )
    return FeatureOrder(metadata.feature_names).align_batch(batch)


def read_table(
    metadata: ModelMetadata, feature_count: int, source: TableSource, require_ids: bool = False
) -> Iterator[FrameBatch]:
    """Stream a frame file as an upload does, but register no feature order."""
    rule = FeatureOrder(metadata.feature_names).create_rule()
    for batch in read_frame_batches(source, feature_count, require_ids, rule):
        yield align_features(metadata, batch)


def choose_thresholds(
    metadata: ModelMetadata, threshold: float | None
) -> tuple[Thresholds, list[str]]:
    """Return `threshold` for all classes, or else the model's own, and the warnings that apply."""
    if threshold is not None:
        return Thresholds(threshold), []
    if metadata.threshold is not None:
        if len(metadata.class_thresholds) not in (0, len(metadata.classes) - 1):
            raise InvalidInputError("the model's class_thresholds need one value for each defect")
        return Thresholds(metadata.threshold, metadata.class_thresholds), list(metadata.warnings)
    return Thresholds(decisions.FALLBACK_THRESHOLD), [
        f"The model has no alarm threshold, so {decisions.FALLBACK_THRESHOLD} applies, which may "
        "miss most defects. `fedlabel model export` adds one that fits the site's labels."
    ]


class ProductionModel:
    """A trained version with a threshold. It is thread-safe, and its methods block."""

    def __init__(
        self,
        predict_probabilities: Callable[[np.ndarray], np.ndarray],
        feature_count: int,
        metadata: ModelMetadata,
        threshold: float | None = None,
    ) -> None:
        if metadata.is_trained is False:
            raise ConflictError(describe_untrained_version(metadata.version))
        self._predict_probabilities = predict_probabilities
        self.feature_count = feature_count
        self.metadata = metadata
        thresholds, self._warnings = choose_thresholds(metadata, threshold)
        self._thresholds = thresholds.expand(len(metadata.classes))
        self.profile = None
        if warning := metadata.describe_training():
            self._warnings.append(warning)
        if metadata.pool_profile:
            self.profile = codec.decode(metadata.pool_profile, PoolProfile)
        else:
            self._warnings.append(
                "Frames are not compared with the pool, so a new camera would go unnoticed. That "
                f"needs a site with {MIN_SAMPLE_COUNT} groups on running workers. A download also "
                "needs an operator's token, and a file `model export --with-pool-summary`."
            )

    def read_table(self, source: TableSource, require_ids: bool = False) -> Iterator[FrameBatch]:
        return read_table(self.metadata, self.feature_count, source, require_ids)

    def predict_frames(self, features: np.ndarray) -> FramePredictions:
        probabilities = self._predict_probabilities(features)
        is_unfamiliar = (
            self.profile.mask_unfamiliar(features)
            if self.profile
            else np.zeros(len(features), bool)
        )
        class_indexes = decisions.predict_classes(probabilities, self._thresholds)
        return FramePredictions(probabilities, class_indexes, is_unfamiliar)

    def predict_groups(self, batches: Iterable[FrameBatch]) -> VerdictList:
        """Raise at an invalid row, because it may be the one that shows its group's defect."""
        group_ids, frame_ids, parts = list[str | None](), list[str](), []
        for batch in batches:
            for row, reason in ((item.row, item.reason) for item in batch.rejections):
                raise InvalidInputError(f"no verdict, because row {row} is invalid: {reason}")
            frame_ids += batch.frame_ids.to_pylist()
            group_ids += batch.group_ids.to_pylist() if batch.group_ids else [None] * len(batch)
            parts += [self.predict_frames(batch.features)] if len(batch) else []
        if not parts:
            raise InvalidInputError("no verdict, because there is no frame")
        frames = FramePredictions(*map(np.concatenate, zip(*parts, strict=True)))
        indexes: dict[str | int, int] = {}
        groups = np.array(
            [indexes.setdefault(key or row, len(indexes)) for row, key in enumerate(group_ids)]
        )
        counts = np.bincount(groups)
        unfamiliar_counts = np.bincount(groups[frames.is_unfamiliar], minlength=len(counts))
        # Log odds order the frames whose probabilities round to 1.
        thresholds = self._thresholds[frames.probabilities[:, 1:].argmax(axis=1)]
        log_odds = decisions.compute_defect_log_odds(frames.probabilities)
        margins = log_odds - decisions.convert_to_log_odds(thresholds)
        order = np.lexsort((margins, frames.class_indexes > 0, groups))
        rows = order[counts.cumsum() - 1]
        scores = decisions.compute_defect_probabilities(frames.probabilities[rows])
        columns = rows, frames.class_indexes[rows], scores, counts, unfamiliar_counts
        items = [
            Verdict(
                group_ids[row],
                self.metadata.classes[class_index],
                score,
                thresholds.item(row),
                self.metadata.version,
                frame_ids[row],
                count,
                unfamiliar_count if self.profile else None,
            )
            for row, class_index, score, count, unfamiliar_count in zip(
                *(column.tolist() for column in columns), strict=True
            )
        ]
        return VerdictList(items, self.list_warnings(int(unfamiliar_counts.sum()), len(groups)))

    def list_warnings(self, unfamiliar_count: int, frame_count: int) -> list[str]:
        if not unfamiliar_count:
            return list(self._warnings)
        return [
            *self._warnings,
            f"{unfamiliar_count:,} of {frame_count:,} frames are unlike this site's pool. A strong "
            "defect can cause that. If it persists, check the camera, and distrust the verdicts.",
        ]
