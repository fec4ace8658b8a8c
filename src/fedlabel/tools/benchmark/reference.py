"""A site's pool in the benchmark's own process, with no worker, failover or reused score."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeVar

import numpy as np

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.scorer import Scorer, score_encoded
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.candidates import merge_candidates
from fedlabel.storage.pool.hashing import Domain, get_shards, sample_units
from fedlabel.storage.pool.interface import Candidates, Frame, ScanRequest
from fedlabel.storage.pool.scan import ShardScan
from fedlabel.storage.pool.scoring import compile_scorer, score_runs
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.text import expand_ranges

T = TypeVar("T")
U = TypeVar("U")


class ReferenceShard(NamedTuple):
    segments: list[Segment]
    cache: EncodedCache


def _map_in_threads(function: Callable[[T], U], items: Sequence[T]) -> list[U]:
    with ThreadPoolExecutor(count_usable_cpus()) as executor:
        return list(executor.map(function, items))


class ReferenceScan:
    def __init__(self, shards: Sequence[ReferenceShard], request: ScanRequest) -> None:
        self._shards = [
            ReferenceShard([item for item in segments if item.intersects_view(request.view)], cache)
            for segments, cache in shards
        ]
        self._request = request
        self._compiled = compile_scorer(request.scorer)
        self._scans = _map_in_threads(self._score_shard, self._shards)

    def list_candidates(self, tails: Tails, salt: int) -> Candidates:
        parts = _map_in_threads(lambda scan: scan.list_candidates(tails, salt, True), self._scans)
        return merge_candidates(parts, self._request.scorer.encoder.feature_count)

    def fetch_frames(self, units: np.ndarray) -> list[Frame]:
        indexes = np.unique(get_shards(units, len(self._shards)))
        return [frame for index in indexes for frame in self._scans[index].fetch_frames(units)]

    def score_in_float(self, units: np.ndarray) -> Candidates:
        """Apply the NumPy definitions of the encoder and the scorer to every frame of `units`."""
        scorer = self._request.scorer
        row_units, features = [units[:0]], [np.empty((0, scorer.encoder.feature_count), np.float32)]
        for index in np.unique(get_shards(units, len(self._shards))):
            for segment in self._shards[index].segments:
                starts = segment.run_units.searchsorted(units)
                runs = expand_ranges(starts, segment.run_units.searchsorted(units, "right"))
                for run in runs[segment.mask_visible_runs(self._request.view, runs)]:
                    features.append(segment.features[slice(*segment.run_offsets[run : run + 2])])
                    row_units.append(np.full(len(features[-1]), segment.run_units[run]))
        raw, all_units = np.concatenate(features), np.concatenate(row_units)
        strata, scores = score_encoded(scorer, encode_features(scorer.encoder, raw))
        order = np.lexsort((-scores, all_units))
        best = order[np.unique(all_units[order], return_index=True)[1]]
        return Candidates(all_units[best], strata[best], scores[best], raw[best])

    def _score_shard(self, shard: ReferenceShard) -> ShardScan:
        scores = {}
        for segment in shard.segments:
            frames = shard.cache.get_frames(segment, self._request.scorer)
            scores[segment] = score_runs(self._compiled, frames, segment.run_offsets)
        return ShardScan(scores, self._request, shard.cache)


def mask_tail_units(candidates: Candidates, tails: Tails, salt: int) -> np.ndarray:
    """The definition of `Tails`."""
    is_sampled = sample_units(candidates.units, Domain.TAIL, salt, tails.rates[candidates.strata])
    return np.asarray(is_sampled & (candidates.scores >= tails.min_scores[candidates.strata]))


def measure_score_error(scorer: Scorer, tail: Candidates) -> float:
    """Return the largest difference from the float32 score of the same frame and stratum."""
    assert tail.features is not None
    outputs = encode_features(scorer.encoder, tail.features) @ scorer.weights + scorer.biases
    scores = outputs * scorer.score_gains + scorer.score_offsets
    return float(np.abs(scores[np.arange(len(scores)), tail.strata] - tail.scores).max(initial=0))
