"""Scores a sample of a shard's units by all of their frames, as a verdict does."""

from collections.abc import Callable, Sequence

import numpy as np

from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.decisions import compute_class_scores
from fedlabel.storage.pool.defect_ranking import iterate_chunks
from fedlabel.storage.pool.hashing import Domain, sample_units
from fedlabel.storage.pool.interface import SampleRequest, UnitScores
from fedlabel.storage.pool.segment import Segment


def merge_unit_scores(request: SampleRequest, parts: Sequence[UnitScores]) -> UnitScores:
    """Give each unit of `parts` its highest scores."""
    shape = 0, len(request.classifiers), request.defect_class_count
    units = np.concatenate([np.zeros(0, np.uint64), *(part.units for part in parts)])
    sequences = np.concatenate([np.zeros(0, np.int64), *(part.sequences for part in parts)])
    scores = np.concatenate([np.zeros(shape, np.float32), *(part.scores for part in parts)])
    order = units.argsort(kind="stable")
    units, starts = np.unique(units[order], return_index=True)
    return UnitScores(units, sequences[order[starts]], np.maximum.reduceat(scores[order], starts))


def score_shard_units(
    segments: Sequence[Segment], request: SampleRequest, on_chunk: Callable[[], None] = lambda: None
) -> UnitScores:
    """`on_chunk` runs before each chunk is scored. It may block to pause the work, or raise."""
    parts, class_count = [], 1 + request.defect_class_count
    for segment in filter(lambda segment: segment.intersects_view(request.view), segments):
        is_sampled = sample_units(segment.run_units, Domain.SAMPLE, 0, request.sample_rate)
        selected = np.union1d(segment.run_units[is_sampled], request.included_units)
        for _, units, features in iterate_chunks(segment, request.view, selected):
            on_chunk()
            scores = [
                compute_class_scores(predict_probabilities(classifier, features), class_count)
                for classifier in request.classifiers
            ]
            sequences = segment.unit_sequences[segment.run_units.searchsorted(units)]
            part = UnitScores(units, sequences, np.stack(scores, axis=1, dtype=np.float32))
            parts.append(merge_unit_scores(request, [part]))
        segment.release_pages()
    return merge_unit_scores(request, parts)
