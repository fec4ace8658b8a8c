import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.scorer import score_encoded
from fedlabel.storage.pool import cache as cache_module
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.interface import PoolView
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.pool.merge import merge_segments
from fedlabel.storage.pool.scan import scan_shard
from tests.support.pools import (
    FULL_VIEW,
    SALT,
    STRATUM_COUNT,
    create_batch,
    create_request,
    create_scorer,
    create_tails,
    draw_features,
)

ROW_COUNT = 6000
FEATURES = draw_features(ROW_COUNT, 9)
SCORER = create_scorer(9)
OTHER_ENCODER = replace(SCORER.encoder, scales=np.ones(9, np.float32))
ALL_UNITS = create_tails()


def create_pool(features=FEATURES, upload_rows=2500):
    pool = MemoryPool(features.shape[1])
    for start in range(0, len(features), upload_rows):
        part = features[start : start + upload_rows]
        pool.ingest(create_batch(part, range(start, start + len(part))))
    return pool


def scan_units(pool, scorer=SCORER, cache=None, tails=ALL_UNITS, salt=SALT, **changes):
    """Return the stratum and the score of each unit."""
    scan = scan_shard(pool.segments, create_request(scorer, **changes), cache or EncodedCache(None))
    candidates = scan.list_candidates(tails, salt, has_features=False)
    results = zip(candidates.strata.tolist(), candidates.scores.tolist(), strict=True)
    return dict(zip(candidates.units.tolist(), results, strict=True))


def record_calls(monkeypatch, name):
    calls, function = [], getattr(cache_module, name)
    monkeypatch.setattr(cache_module, name, lambda *args: calls.append(args) or function(*args))
    return calls


@pytest.fixture(scope="module")
def pool():
    return create_pool()


@pytest.mark.parametrize("feature_count", [1, 9, 64, 130, 4096])
@pytest.mark.parametrize("stratum_count", [1, 7, 128])
async def test_scores_match_the_float_reference(feature_count, stratum_count):
    features = draw_features(500, feature_count)
    features[:3] *= np.array([[0], [1e-30], [1e30]], np.float32)
    scorer = create_scorer(feature_count, stratum_count)
    scan = await create_pool(features).scan(create_request(scorer))
    candidates = await scan.list_candidates(create_tails(stratum_count), SALT, has_features=True)
    frames = await scan.fetch_frames(candidates.units)
    assert len(frames) == len(features)
    assert np.array_equal(candidates.features, features[[int(frame.frame_id) for frame in frames]])
    encoded = encode_features(scorer.encoder, candidates.features)
    strata, scores = score_encoded(scorer, encoded)
    outputs = encoded @ scorer.weights + scorer.biases
    # Only an output within the quantization error of the largest can replace it.
    assert (outputs.max(axis=1) - outputs[np.arange(500), candidates.strata]).max() < 0.012
    errors = np.abs(candidates.scores - scores)[strata == candidates.strata]
    assert len(errors) > 470
    assert errors.mean() < 0.003
    assert errors.max() < 0.012


@pytest.mark.parametrize("bin_count", [1, 16, 37])
async def test_histograms_and_tails_agree_with_the_scores(pool, bin_count):
    scan = await pool.scan(create_request(SCORER))
    every = await scan.list_candidates(ALL_UNITS, SALT, has_features=False)
    edges = np.sort(np.random.default_rng(0).choice(every.scores, (STRATUM_COUNT, bin_count)))
    edges[0, 0], edges[1, -1], edges[2] = -np.inf, np.inf, every.scores[every.strata == 2][0]
    for stratum, counts in enumerate(await scan.count_bins(edges)):
        reached = (every.scores[every.strata == stratum, None] >= edges[stratum]).sum(axis=0)
        assert np.array_equal(counts, -np.diff(reached, append=0))
    tail = await scan.list_candidates(create_tails(min_score=edges[:, 0]), SALT, has_features=False)
    assert np.array_equal(tail.units, every.units[every.scores >= edges[every.strata, 0]])
    assert tail.features is None


async def test_query_for_another_stratum_count_is_refused(pool):
    scan = await pool.scan(create_request(SCORER))
    with pytest.raises(InvalidInputError, match="edges"):
        await scan.count_bins(np.zeros((2, 4), np.float32))
    with pytest.raises(InvalidInputError, match="min_scores"):
        await scan.list_candidates(create_tails(2), SALT, has_features=False)


def test_a_result_does_not_depend_on_other_units(pool):
    tails = create_tails(rate=0.5)
    subset = scan_units(create_pool(FEATURES[:777], 100), tails=tails)
    assert len(subset) > 300
    assert subset.items() < scan_units(pool, tails=tails).items()


def test_the_earliest_of_tied_frames_is_best_in_any_segment_layout():
    pool, request = MemoryPool(9), create_request(create_scorer(9, 1, score_gains=np.zeros(1)))
    for start in (0, 100, 200):
        rows = np.arange(start, start + 100)
        pool.ingest(create_batch(FEATURES[rows], rows, rows % 50))
    first, second, third = pool.segments
    for segments in ([third, second, first], [second, merge_segments([third, first], 0)]):
        scan = scan_shard(segments, request, EncodedCache(None))
        units = scan.list_candidates(create_tails(1), SALT, has_features=False).units
        assert sorted(int(frame.frame_id) for frame in scan.fetch_frames(units)) == list(range(50))


def test_excluded_units_are_absent_from_one_scan_only(pool):
    cache = EncodedCache(None)
    results = scan_units(pool)
    excluded = {*list(results)[::7], max(results), 0, 2**64 - 1}
    remaining = scan_units(pool, cache=cache, excluded_units=np.array(sorted(excluded), np.uint64))
    assert remaining == {unit: value for unit, value in results.items() if unit not in excluded}
    assert scan_units(pool, cache=cache) == results


def test_each_stratum_is_sampled_at_its_rate_with_a_new_hash_for_each_salt(pool):
    def count_strata(results):
        return np.bincount([stratum for stratum, _ in results.values()], minlength=STRATUM_COUNT)

    rates, totals = np.linspace(0, 1, STRATUM_COUNT), count_strata(scan_units(pool))
    counts = count_strata(scan_units(pool, tails=create_tails(rate=rates)))
    assert (np.abs(counts - totals * rates) <= 4 * np.sqrt(totals * rates * (1 - rates))).all()
    first, second = (scan_units(pool, tails=create_tails(rate=0.5), salt=salt) for salt in (1, 2))
    assert len(first.keys() & second.keys()) == pytest.approx(ROW_COUNT / 4, rel=0.1)


def test_an_unchanged_scorer_scores_only_new_segments(monkeypatch):
    pool, cache = create_pool(FEATURES[:5000]), EncodedCache(None)
    other = replace(SCORER, score_offsets=SCORER.score_offsets + 1)
    assert scan_units(pool, SCORER, cache) != scan_units(pool, other, cache)
    pool.ingest(create_batch(FEATURES[5000:], range(5000, ROW_COUNT)))
    expected, calls = scan_units(pool), record_calls(monkeypatch, "score_runs")
    assert scan_units(pool, create_scorer(9, next_encoder=OTHER_ENCODER), cache) == expected
    assert [run_offsets[-1] for _, _, run_offsets in calls] == [1000]


async def test_empty_pool_has_no_candidates():
    pool = MemoryPool(9)
    assert pool.ingest(create_batch(FEATURES[:0], [])).accepted_count == 0
    scan = await pool.scan(create_request(SCORER))
    counts = await scan.count_bins(np.zeros((STRATUM_COUNT, 2), np.float32))
    assert counts.tolist() == [[0, 0]] * STRATUM_COUNT
    assert (await scan.list_candidates(ALL_UNITS, SALT, has_features=True)).features.shape == (0, 9)
    assert await scan.fetch_frames(np.array([1], np.uint64)) == []
    assert (await pool.sample_features(FULL_VIEW, 1.0, 0)).shape == (0, 9)


async def test_expired_frames_are_deleted_and_stay_duplicates():
    pool = create_pool()
    await pool.expire_units(3)
    assert sum(segment.row_count for segment in pool.segments) == 1000
    assert await pool.count_units(PoolView(3, 3)) == 1000
    assert pool.ingest(create_batch(FEATURES[:2], ["new", "ids"])).duplicate_count == 2
    assert pool.ingest(create_batch(FEATURES[:2] + 1, [0, 1])).rejected_count == 2
    assert await pool.get_sequence() == 3


@pytest.mark.parametrize("content", [b"", b"corrupt" * 100])
def test_corrupt_cache_files_are_recomputed(pool, tmp_path, content):
    expected = scan_units(pool, cache=EncodedCache(tmp_path))
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert len(contents) == len(pool.segments)
    for path in contents:
        path.write_bytes(content)
    assert scan_units(pool, cache=EncodedCache(tmp_path)) == expected
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_cache_keeps_the_current_and_next_encoder_of_retained_segments(pool, tmp_path, monkeypatch):
    cache = EncodedCache(tmp_path / "missing")
    current = replace(SCORER, next_encoder=OTHER_ENCODER)
    changed = replace(SCORER, encoder=OTHER_ENCODER)
    expected = [scan_units(pool, scorer) for scorer in (current, changed)]
    for segment in pool.segments:
        cache.encode_segment(segment, current)
    cache.retain_encoders(current)
    calls = record_calls(monkeypatch, "quantize_frames")
    assert [scan_units(pool, scorer, cache) for scorer in (current, changed)] == expected
    assert expected[0] != expected[1]
    assert not calls
    cache.retain_encoders(changed)
    assert len(list(tmp_path.glob("*/*"))) == len(pool.segments)
    cache.retain({pool.segments[0].digest})
    assert len(list(tmp_path.glob("*/*"))) == 1
