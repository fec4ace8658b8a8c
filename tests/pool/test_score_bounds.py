"""The bounds from quantized frames contain each exact score, so the search omits no unit."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.defect_search import (
    Example,
    compute_defect_scores,
    create_neighbour_scorer,
)
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.encoder import Encoder, create_encoder
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.defect_ranking import bound_shard_units, rank_shard_frames
from fedlabel.storage.pool.encoding import quantize_frames
from fedlabel.storage.pool.interface import PoolView
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.pool.score_bounds import bound_scores, compile_classifier
from tests.support.pools import create_batch


def create_classifier(generator, feature_count, component_count, gain):
    size = min(feature_count, 127)
    centers, offsets = (
        generator.standard_normal(count, np.float32) for count in (feature_count, size)
    )
    projection = (
        generator.standard_normal((feature_count, size), np.float32) / (feature_count * size) ** 0.5
    )
    embedding = Embedding(
        centers / 10, np.ones(feature_count, np.float32), projection, offsets / 100
    )
    weights = gain * generator.standard_normal((size + 1, component_count), np.float32)
    biases = generator.standard_normal(component_count, np.float32) - 5
    return Classifier(embedding, weights, biases, 1 + np.arange(component_count))


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.sampled_from([1, 3, 30, 64, 384]),
    st.integers(1, 12),
    st.sampled_from([0.01, 3, 300]),
    st.sampled_from([0, 1e-6, 1, 30, 1e30]),
)
def test_bounds_contain_the_exact_score(feature_count, component_count, gain, scale):
    generator = np.random.default_rng(0)
    classifier = create_classifier(generator, feature_count, component_count, gain)
    features = np.float32(scale * generator.standard_t(3, (1000, feature_count)))
    features[::2] *= generator.random((500, feature_count)) < 0.05
    frames = quantize_frames(create_encoder(classifier.embedding), features)
    rows, bounds = bound_scores(compile_classifier(classifier), frames, -np.inf)
    scores, (lower, upper) = compute_defect_scores(classifier, features), bounds[: len(features)].T
    assert rows[: len(features)].tolist() == list(range(len(features)))
    assert (lower <= scores).all() and (scores <= upper).all()
    assert np.median(upper - lower) < 0.1 * np.linalg.norm(classifier.weights, axis=0).max()


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize(("spread", "max_count"), [(1, 100), (1e-4, 640)])
def test_candidates_include_the_best_units_in_view(is_cached, spread, max_count):
    generator, pool, cache = np.random.default_rng(0), MemoryPool(40), EncodedCache(None)
    classifier, view = create_classifier(generator, 40, 5, 3), PoolView(2, 3)
    for index, row_count in enumerate([1000, 70_001, 30, 1000]):
        features = 1 + spread * generator.standard_normal((row_count, 40), np.float32)
        groups = map(str, generator.integers(0, 20_000, row_count))
        pool.ingest(
            create_batch(features, [f"{index}-{row}" for row in range(row_count)], [*groups])
        )
    encoder = create_encoder(classifier.embedding)
    for segment in pool.segments * is_cached:
        cache.encode_segment(segment, create_neighbour_scorer(encoder, features))
    assert (cache.find_frames(pool.segments[0], encoder) is not None) == is_cached
    units = bound_shard_units(pool.segments, view, classifier, 20, cache.find_frames).units
    found, expected = (
        [frame.frame_id for frame in rank_shard_frames(pool.segments, view, classifier, some, 20)]
        for some in (units, None)
    )
    assert found == expected and len(units) <= max_count


@pytest.mark.parametrize("feature_count", [1, 8, 200])
def test_estimated_distances_find_the_nearest_frames_despite_whitening(feature_count):
    generator, pool = np.random.default_rng(0), MemoryPool(feature_count)
    deviations, size = 0.3 / np.arange(1, feature_count + 1), min(feature_count, 127)
    axes = np.linalg.qr(generator.standard_normal((feature_count, feature_count)))[0]
    features = np.float32(generator.standard_normal((50_000, feature_count)) * deviations @ axes.T)
    pool.ingest(create_batch(features[5:], list(map(str, range(5, len(features))))))
    zeros, projection = np.zeros(feature_count, np.float32), axes / deviations / size**0.5
    encoder = Encoder(zeros, zeros + 1, np.float32(projection[:, :size]), zeros[:size] + 0.01)
    for query in features[:5]:
        arguments = pool.segments, PoolView(1, 1), Example(encoder, query)
        units = bound_shard_units(*arguments, 50, lambda *_: None).units
        found = [int(frame.frame_id) for frame in rank_shard_frames(*arguments, units, 10)]
        distances = np.linalg.norm(features[5:].astype(float) - query, axis=1)
        assert distances[np.subtract(found, 5)].tolist() == np.sort(distances)[:10].tolist()
        assert len(units) < 60
