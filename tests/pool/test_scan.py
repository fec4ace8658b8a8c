import msgspec
import numpy as np
import pytest

from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.ranking import MAX_KEY, key_to_score
from fedlabel.learning.model.scorer import score_encoded
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.interface import PoolView
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.pool.scan import scan_shard
from tests.support.pools import (
    FULL_VIEW,
    create_batch,
    create_request,
    create_scorer,
    draw_features,
)

ROW_COUNT = 6000
FEATURES = draw_features(ROW_COUNT, 9)
SCORER = create_scorer(9)


def create_pool(features=FEATURES, upload_rows=2500):
    pool = MemoryPool(features.shape[1])
    for start in range(0, len(features), upload_rows):
        part = features[start : start + upload_rows]
        pool.ingest(create_batch(part, range(start, start + len(part))))
    return pool


def scan_keys(pool, scorer=SCORER, cache=None, **changes):
    scan = scan_shard(pool.segments, create_request(scorer, **changes), cache or EncodedCache(None))
    candidates = scan.list_candidates(0)
    return dict(zip(candidates.units.tolist(), candidates.keys.tolist(), strict=True))


@pytest.fixture(scope="module")
def pool():
    return create_pool()


@pytest.mark.parametrize("feature_count", [1, 9, 64, 130, 512])
@pytest.mark.parametrize("head_sizes", [(1,), (1, 1, 1), (17, 2, 6)])
async def test_scores_match_the_float_reference(feature_count, head_sizes):
    features = draw_features(500, feature_count)
    features[:3] *= np.array([[0], [1e-30], [1e30]], np.float32)
    scorer = create_scorer(feature_count, head_sizes)
    scan = await create_pool(features).scan(create_request(scorer))
    candidates = await scan.list_candidates(0)
    frames = await scan.fetch_frames(candidates.units)
    assert len(frames) == len(features)
    raw = np.stack([frame.features for frame in frames])
    expected = score_encoded(scorer, encode_features(scorer.encoder, raw))
    # An output has a standard deviation of about 1, and a quantization error of about 1.5% of it.
    gain = np.abs(scorer.head_weights).sum() + 2 * scorer.margin_weight
    errors = np.abs(key_to_score(candidates.keys) - expected) / gain
    assert errors.mean() < 0.015
    assert errors.max() < 0.06


@pytest.mark.parametrize("scorer", [SCORER, create_scorer(9, ())], ids=["distinct", "all tied"])
async def test_histograms_and_tails_agree_with_the_keys(pool, scorer):
    scan = await pool.scan(create_request(scorer, keep_probability=0.9))
    keys = (await scan.list_candidates(0)).keys
    assert (keys[:-1] > keys[1:]).all()
    for edges in (keys[::-97], keys[40::-3] + 1, keys[:1], np.array([0, 1, MAX_KEY], np.uint64)):
        at_least = [int((keys >= edge).sum()) for edge in edges]
        assert (await scan.count_bins(edges)).tolist() == (-np.diff([*at_least, 0])).tolist()
    for min_key in (0, int(keys[700]), int(keys[700]) + 1, MAX_KEY):
        for limit in (None, 0, 1, 30, 1000, 10**6):
            tail = await scan.list_candidates(min_key, limit)
            assert np.array_equal(tail.keys, keys[keys >= min_key][:limit])


async def test_scorer_of_the_last_columns_is_exact_and_capped(pool):
    weights = SCORER.weights.copy()
    weights[:-2] = 0
    encoded = encode_features(SCORER.encoder, FEATURES)
    max_score = float(np.median(score_encoded(create_scorer(9, weights=weights), encoded)))
    scorer = create_scorer(9, weights=weights, max_score=max_score)
    keys = (await (await pool.scan(create_request(scorer))).list_candidates(0)).keys
    assert np.allclose(key_to_score(keys[::-1]), np.sort(score_encoded(scorer, encoded)), atol=1e-5)


def test_a_key_does_not_depend_on_other_units(pool):
    scorer = create_scorer(9, jitter=0.5)
    subset = scan_keys(create_pool(FEATURES[:777], 100), scorer, keep_probability=0.5)
    assert len(subset) > 300
    assert subset.items() < scan_keys(pool, scorer, keep_probability=0.5).items()


def test_excluded_units_are_absent(pool):
    keys = scan_keys(pool)
    excluded = {*list(keys)[::7], 0, MAX_KEY}
    remaining = scan_keys(pool, excluded_units=np.array(sorted(excluded), np.uint64))
    assert remaining == {unit: key for unit, key in keys.items() if unit not in excluded}


def test_keep_probability_drops_other_units_in_each_round(pool):
    first, second = (scan_keys(pool, keep_probability=0.5, salt=salt) for salt in (1, 2))
    assert len(first) == pytest.approx(ROW_COUNT / 2, rel=0.05)
    assert len(first.keys() & second.keys()) == pytest.approx(ROW_COUNT / 4, rel=0.1)
    assert not scan_keys(pool, keep_probability=0.0)


def test_jitter_is_uniform(pool):
    scores = key_to_score(list(scan_keys(pool, create_scorer(9, (), jitter=2.0)).values()))
    assert np.allclose(np.sort(scores), np.linspace(0, 2, ROW_COUNT), atol=0.05)


async def test_empty_pool_has_no_candidates():
    pool = MemoryPool(9)
    assert pool.ingest(create_batch(FEATURES[:0], [])).accepted_count == 0
    scan = await pool.scan(create_request(SCORER))
    assert (await scan.count_bins(np.array([0, 5], np.uint64))).tolist() == [0, 0]
    assert len((await scan.list_candidates(0, 10)).units) == 0
    assert await scan.fetch_frames(np.array([1], np.uint64)) == []
    assert (await pool.sample_features(FULL_VIEW, 1.0, 0)).shape == (0, 9)


async def test_expired_frames_are_deleted_and_stay_duplicates():
    pool = create_pool()
    await pool.expire_units(3)
    assert sum(segment.row_count for segment in pool.segments) == 1000
    assert await pool.count_units(PoolView(3, 3)) == 1000
    assert pool.ingest(create_batch(FEATURES[:2], ["new", "ids"])).duplicate_count == 2
    assert pool.ingest(create_batch(FEATURES[:2] + 1, [0, 1])).duplicate_count == 2
    assert await pool.get_sequence() == 3


@pytest.mark.parametrize("content", [b"", b"corrupt" * 100])
def test_corrupt_cache_files_are_recomputed(pool, tmp_path, content):
    expected = scan_keys(pool, cache=EncodedCache(tmp_path))
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert len(contents) == len(pool.segments)
    for path in contents:
        path.write_bytes(content)
    assert scan_keys(pool, cache=EncodedCache(tmp_path)) == expected
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_cache_keeps_one_encoder_of_retained_segments(pool, tmp_path):
    cache = EncodedCache(tmp_path / "missing")
    scan_keys(pool, cache=cache)
    embedding = msgspec.structs.replace(SCORER.encoder.embedding, scales=np.ones(9, np.float32))
    changed = create_scorer(9, encoder=msgspec.structs.replace(SCORER.encoder, embedding=embedding))
    assert scan_keys(pool, changed, cache) == scan_keys(pool, changed) != scan_keys(pool)
    assert len(list(tmp_path.glob("*/*"))) == len(pool.segments)
    cache.retain({pool.segments[0].digest})
    assert len(list(tmp_path.glob("*/*"))) == 1
