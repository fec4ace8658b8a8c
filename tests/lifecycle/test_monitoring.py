"""The import guard, drift, the defect search and the redaction of the log, without a cluster."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.core.lineage import Lineage
from fedlabel.errors import NotFoundError
from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.contradictions import ScoredLabels, find_contradictions
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.encoder import create_encoder
from fedlabel.services.protocol import models
from fedlabel.services.site.erasure import redact_frames
from fedlabel.services.site.evaluation.drift import MAX_DISTANCE, measure_drift
from fedlabel.services.site.evaluation.held_out import (
    HeldOutSet,
    read_held_out,
    remove_held_out_rows,
    write_held_out,
)
from fedlabel.services.site.evaluation.version_scores import VersionScorer
from fedlabel.services.worker.client import defect_search
from fedlabel.storage.pool.defect_ranking import rank_shard_frames
from fedlabel.storage.pool.interface import Frame, PoolView
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.store import blobs
from fedlabel.storage.store.log import ReplicatedLog
from fedlabel.storage.store.memory import MemoryStore
from tests.support.pools import create_batch

FEATURE_COUNT = 6


def draw_features(row_count, seed):
    return np.random.default_rng(seed).standard_normal((row_count, FEATURE_COUNT), np.float32)


def create_classifier(seed, classes=(1, 2), has_products=False):
    zeros, identity = np.zeros(FEATURE_COUNT, np.float32), np.eye(FEATURE_COUNT, dtype=np.float32)
    embedding = Embedding(zeros, zeros + 1, identity / 2, zeros, has_products=has_products)
    weights = 6 * draw_features(embedding.output_count, seed)[:, :2]
    return Classifier(embedding, weights, np.full(2, -3, np.float32), np.array(classes))


async def read_all_values(store):
    return b"".join(item.value for item in await store.list_items(""))


@settings(derandomize=True, max_examples=50)
@given(st.permutations(range(5)))
def test_guard_finds_exactly_the_permuted_classes(permutation):
    truth = np.repeat(range(5), 8)
    rows = ScoredLabels(np.array(permutation)[truth], 0.1 * np.eye(5)[truth] + 0.9 * np.eye(5)[0])
    expected = {(label, index) for index, label in enumerate(permutation) if label != index}
    assert (
        set(find_contradictions(rows, known=ScoredLabels(truth[:0], np.zeros((0, 5))))) == expected
    )


def test_guard_accepts_a_class_that_the_model_has_not_learned():
    labels = np.full(20, 2)
    as_other_class, as_own_class = (
        ScoredLabels(labels, np.eye(3)[[prediction] * 20]) for prediction in (1, 2)
    )
    assert find_contradictions(as_other_class, known=as_other_class) == []
    assert find_contradictions(as_other_class, known=as_own_class) == [(2, 1)]


def test_guard_needs_normal_rows_to_compare_two_of_several_defects():
    labels = np.repeat([1, 2, 3], 40)
    probabilities = np.array([[0.8, 0, 0.2, 0], [0.8, 0.2, 0, 0], [0.4, 0.3, 0.3, 0]])[labels - 1]
    rows = ScoredLabels(labels, probabilities)
    assert find_contradictions(rows, known=rows) == []


@pytest.mark.parametrize("shift", [0, 1])
async def test_drift_names_the_shifted_feature(shift):
    pool = MemoryPool(FEATURE_COUNT)
    for seed in range(24):
        features = draw_features(200, seed)
        features[:, 4] += shift * (seed >= 20)
        pool.ingest(create_batch(features, [f"{seed}-{row}" for row in range(200)]))
    assert await measure_drift(pool, sequence=4) is None
    drift = await measure_drift(pool, sequence=24)
    assert (drift.distance > MAX_DISTANCE) == bool(shift)
    assert drift.feature_index == 4 or not shift


@pytest.mark.parametrize("shifted_file_count", [2, 3])
async def test_drift_of_small_uploads_is_not_diluted_by_a_large_one(shifted_file_count):
    pool, row_counts = MemoryPool(FEATURE_COUNT), [15_000] * 2 + [500] * shifted_file_count
    for seed, row_count in enumerate(row_counts):
        features = draw_features(row_count, seed)
        features[:, 4] += 10 * (seed >= 2)
        pool.ingest(create_batch(features, [f"{seed}-{row}" for row in range(row_count)]))
    drift = await measure_drift(pool, len(row_counts))
    assert 1000 <= drift.recent_unit_count <= 500 * shifted_file_count
    assert drift.distance > MAX_DISTANCE


def test_a_drop_on_the_test_file_is_reported():
    good, swapped = create_classifier(0), create_classifier(0, classes=(2, 1))
    features = draw_features(300, 1)
    labels = predict_probabilities(good, features).argmax(axis=1)
    held_out = HeldOutSet(np.arange(300, dtype=np.uint64), features, labels)
    scorer = VersionScorer([], held_out, FEATURE_COUNT)
    for classifiers, has_drop in [({2: good, 3: swapped}, True), ({2: swapped, 3: good}, False)]:
        scores = [scorer.score_version(*item) for item in classifiers.items()]
        assert bool(scorer.describe_drop(scores, classifiers)) == has_drop


@pytest.mark.parametrize(
    ("value_count", "has_products"),
    [
        (20_000, False),
        (10**9, False),
        (10**9, True),
        pytest.param(
            2000,
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="WRONG-27: the shortlist, the fallback after a timeout, omits suspects",
            ),
        ),
    ],
)
async def test_defect_search_finds_the_best_frame_of_the_best_groups(
    monkeypatch, value_count, has_products
):
    monkeypatch.setattr(defect_search, "SHORTLIST_VALUE_COUNT", value_count)
    pool, classifier, features = (
        MemoryPool(FEATURE_COUNT),
        create_classifier(0, has_products=has_products),
        draw_features(30_000, 1),
    )
    groups, view = np.random.default_rng(2).integers(0, 10_000, len(features)), PoolView(1, 3)
    for rows in np.split(np.arange(len(features)), 3):
        pool.ingest(
            create_batch(features[rows], list(map(str, rows)), list(map(str, groups[rows])))
        )

    async def rank_units(units):
        return rank_shard_frames(pool.segments, view, classifier, units, 20)

    encoder = create_encoder(classifier.embedding)
    found = await defect_search.search_shortlists(
        pool, rank_units, view, len(features), encoder, classifier, 20
    )
    order = predict_probabilities(classifier, features)[:, 0].argsort()
    expected = order[np.sort(np.unique(groups[order], return_index=True)[1])][:20]
    assert [int(frame.frame_id) for frame in found] == expected.tolist()


async def test_approved_version_outlives_its_generation(monkeypatch):
    monkeypatch.setattr(models, "GENERATION_BYTES", 1)
    registry = models.ModelRegistry(MemoryStore())
    for version in range(1, 22):
        await registry.save_version(Lineage(version), create_classifier(version))
        if version == 2:
            await registry.save_approval(models.Approval(2, "operator", 0))
    with pytest.raises(NotFoundError, match="no longer retained"):
        await registry.get_classifier(3)
    assert np.array_equal((await registry.get_classifier(2)).weights, create_classifier(2).weights)


@pytest.mark.parametrize("chunk_bytes", [100, 10_000])
async def test_erasure_leaves_no_copy_in_the_log_or_the_test_file(monkeypatch, chunk_bytes):
    monkeypatch.setattr(blobs, "CHUNK_BYTES", chunk_bytes)
    store, features = MemoryStore(), draw_features(8, 0)
    erased, kept = Frame(2**63 + 5, "erased-id", features[0]), Frame(7, "kept-id", features[1])

    def open_log():
        return ReplicatedLog(store, kept, list[Frame], lambda _, frames: frames[0], 1)

    log, stale_log = open_log(), open_log()
    for record in [erased, kept], [kept]:
        await log.append(log.state, record)
        await log.compact()
    assert await stale_log.append(stale_log.state, [erased, erased]) is None
    for row_count in 8, 7:
        rows = np.arange(row_count)
        await write_held_out(store, HeldOutSet(rows.astype(np.uint64), features[rows], rows))
    patterns = b"erased-id", features[0].tobytes()
    assert all(map((await read_all_values(store)).__contains__, patterns))

    await redact_frames(store, {erased.unit})
    await remove_held_out_rows(store, [erased])
    assert not any(map((await read_all_values(store)).__contains__, patterns))
    _, records = await open_log().read_history()
    frame_ids = [[frame.frame_id for frame in record] async for record in records]
    assert frame_ids == [["", "kept-id"], ["kept-id"]]
    assert (await read_held_out(store)).labels.tolist() == [1, 2, 3, 4, 5, 6]
