"""Refuses an import that contradicts the latest model, because it would harm every site."""

import asyncio
from collections.abc import Sequence

import numpy as np

from fedlabel.errors import ConflictError
from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.contradictions import ScoredLabels, find_contradictions
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.frames import FrameBatch

_KNOWN_LABEL_COUNT = 3000
"""Assignments are ordered by a hash, so the first ones are a uniform sample."""
_CHUNK_ROW_COUNT = 1000
_MAX_RELATIVE_ERROR = 0.2
"""Between two vectors of one image. It is far above the error of the pool's quantization."""


def _score_rows(
    classifier: Classifier, rows: Sequence[tuple[Frame, int | None]], class_count: int
) -> ScoredLabels:
    rows = [row for row in rows if len(row[0].features)]
    probabilities = np.zeros((len(rows), class_count), np.float32)
    for start in range(0, len(rows), _CHUNK_ROW_COUNT):
        chunk = slice(start, start + _CHUNK_ROW_COUNT)
        features = np.stack([frame.features for frame, _ in rows[chunk]])
        probabilities[chunk, : classifier.class_count] = predict_probabilities(classifier, features)
    return ScoredLabels(np.array([label for _, label in rows], np.int64), probabilities)


def _format_confusion(confusion: np.ndarray, classes: Sequence[str]) -> str:
    columns = np.flatnonzero(confusion.any(axis=0)).tolist()
    rows = [["file \\ model", *(classes[index] for index in columns)]] + [
        [classes[label], *map(str, confusion[label, columns])]
        for label in np.flatnonzero(confusion.any(axis=1)).tolist()
    ]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.rjust, row, widths)) for row in rows)


def check_extractor_features(
    batch: FrameBatch, stored_frames: Sequence[Frame], imported_frames: Sequence[Frame]
) -> None:
    """Raise `ConflictError` if the import would store features from another extractor.

    A label file names no extractor, so the evidence is its rows for the `stored_frames`.
    """
    stored = {frame.frame_id: frame.features for frame in stored_frames if len(frame.features)}
    if not batch.features.size or all(frame.frame_id in stored for frame in imported_frames):
        return
    rows = zip(batch.frame_ids.to_pylist(), batch.features, strict=True)
    shared_rows = [(frame_id, features) for frame_id, features in rows if frame_id in stored]
    mismatched_ids = [
        frame_id
        for frame_id, features in shared_rows
        if np.linalg.norm(features - stored[frame_id])
        > _MAX_RELATIVE_ERROR * np.linalg.norm(stored[frame_id])
    ]
    if 2 * len(mismatched_ids) > len(shared_rows):
        raise ConflictError(
            f"nothing was imported, because the file's features differ from the extractor's for "
            f"{len(mismatched_ids):,} stored frames, such as frame_id {mismatched_ids[0]!r}. "
            "Ingest the other images with --extractor first, or remove their rows"
        )


async def check_against_model(
    models: ModelRegistry,
    queue: LabelingQueue,
    classes: Sequence[str],
    labeled_frames: Sequence[tuple[Frame, int]],
) -> None:
    """Raise `ConflictError`, with the confusion table, if `labeled_frames` contradict the model."""
    version = await models.get_latest_version()
    if version is None or not labeled_frames:
        return
    classifier = await models.get_classifier(version)
    stored, _ = await queue.list_labels(limit=_KNOWN_LABEL_COUNT)
    known_rows = [(assignment.frame, assignment.label) for assignment in stored]
    known = await asyncio.to_thread(_score_rows, classifier, known_rows, len(classes))
    rows = await asyncio.to_thread(_score_rows, classifier, labeled_frames, len(classes))
    findings = [
        f"the frames labeled {classes[label]!r} look like {classes[prediction]!r}"
        for label, prediction in await asyncio.to_thread(find_contradictions, rows, known)
    ]
    if findings:
        raise ConflictError(
            f"nothing was imported, because the file contradicts model version {version}: "
            f"{'; '.join(findings)}.\n{_format_confusion(rows.count_confusion(), classes)}\n"
            "If the labels are right, repeat the import with --confirm (confirm=true in the API)"
        )
