"""Random histories of uploads, merges and expiry, compared with a model made of dictionaries."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.candidates import merge_candidates
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import PoolView
from fedlabel.storage.pool.lookup import count_units, sample_features
from fedlabel.storage.pool.merge import merge_segments
from fedlabel.storage.pool.probe import probe_segments
from fedlabel.storage.pool.scan import scan_shard
from fedlabel.storage.pool.upload import Upload
from tests.support.pools import (
    create_batch,
    create_request,
    create_scorer,
    create_tails,
    draw_features,
)

FEATURE_COUNT = 5
VECTORS = draw_features(150, FEATURE_COUNT)
SCORER = create_scorer(FEATURE_COUNT)

ROWS = st.lists(
    st.tuples(st.integers(0, 149), st.integers(0, 149), st.none() | st.integers(0, 7)),
    min_size=1,
    max_size=25,
)
UPLOADS = st.lists(st.tuples(ROWS, st.integers(0, 3)), min_size=1, max_size=7)


class ShardedPool:
    def __init__(self, shard_count):
        self.shards = [[] for _ in range(shard_count)]

    def ingest_rows(self, rows, sequence):
        frame_ids, vectors, groups = zip(*rows, strict=True)
        upload = Upload(create_batch(VECTORS[list(vectors)], frame_ids, groups), len(self.shards))
        results = [
            probe_segments(shard, upload.get_probe(index))
            for index, shard in enumerate(self.shards)
        ]
        segments = upload.build_segments(results, sequence)
        for index, segment in segments.items():
            self.shards[index].append(segment)
        return sum(segment.row_count for segment in segments.values())

    def merge_newest(self, segment_count, min_sequence):
        for shard in self.shards:
            if shard and segment_count:
                shard[-segment_count:] = [merge_segments(shard[-segment_count:], min_sequence)]

    def scan_units(self, view):
        """Return the (score, stratum, features) and the id of the best frame of each unit."""
        request = create_request(SCORER, view=view)
        scans = [scan_shard(shard, request, EncodedCache(None)) for shard in self.shards]
        parts = [scan.list_candidates(create_tails(), 0, has_features=True) for scan in scans]
        candidates = merge_candidates(parts, FEATURE_COUNT)
        assert (candidates.units[:-1] < candidates.units[1:]).all()
        results = zip(
            candidates.scores, candidates.strata, candidates.features.tolist(), strict=True
        )
        scores = dict(zip(candidates.units.tolist(), results, strict=True))
        frames = [frame for scan in scans for frame in scan.fetch_frames(candidates.units)]
        return {frame.unit: (scores[frame.unit], int(frame.frame_id)) for frame in frames}


def score_vectors():
    pool = ShardedPool(1)
    pool.ingest_rows([(index, index, None) for index in range(len(VECTORS))], 1)
    return {vector: score for score, vector in pool.scan_units(PoolView(1, 1)).values()}


@settings(derandomize=True, deadline=None, max_examples=120)
@given(UPLOADS, st.integers(1, 3), st.integers(0, 3), st.integers(1, 7))
def test_pool_matches_the_model(uploads, shard_count, min_sequence, max_sequence):
    pool, vector_scores = ShardedPool(shard_count), score_vectors()
    stored_ids, stored_vectors, unit_sequences, expected = set(), set(), {}, {}
    for sequence, (rows, merge_count) in enumerate(uploads, start=1):
        seen_ids, seen_vectors, old_count = set(stored_ids), set(stored_vectors), len(stored_ids)
        for frame_id, vector, group in rows:
            if frame_id not in seen_ids and vector not in seen_vectors:
                stored_ids.add(frame_id)
                stored_vectors.add(vector)
                unit = hash_unit(str(frame_id), None if group is None else str(group))
                unit_sequence = unit_sequences.setdefault(unit, sequence)
                if unit_sequence >= min_sequence and sequence <= max_sequence:
                    frame = vector_scores[vector], frame_id
                    expected[unit] = max(expected.get(unit, frame), frame)
            seen_ids.add(frame_id)
            seen_vectors.add(vector)
        assert pool.ingest_rows(rows, sequence) == len(stored_ids) - old_count
        pool.merge_newest(merge_count, min_sequence)

    view = PoolView(min_sequence, max_sequence)
    assert pool.scan_units(view) == expected
    assert sum(count_units(shard, view) for shard in pool.shards) == len(expected)
    samples = [sample_features(shard, view, 1.0, 0, FEATURE_COUNT) for shard in pool.shards]
    assert len(np.concatenate(samples)) == len(expected)
