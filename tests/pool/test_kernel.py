"""The SIMD kernel against integer arithmetic, on every instruction set that this CPU can run."""

import hashlib
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.encoder import MAX_PROJECTED_COUNT, encode_features
from fedlabel.learning.model.scorer import score_encoded
from fedlabel.storage.pool import simd
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.encoding import quantize_frames
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.pool.scan import scan_shard
from fedlabel.storage.pool.scoring import compile_scorer, score_runs
from tests.support.pools import (
    SALT,
    STRATUM_COUNT,
    create_batch,
    create_request,
    create_scorer,
    create_tails,
    draw_features,
)

TARGET_FEATURES = {"avx2": "+avx2,+fma", "portable": ""}


def create_extreme_vectors(feature_count):
    """Return vectors whose products with themselves come closest to overflow and saturation."""
    columns = np.arange(feature_count)
    masks = [columns < length for length in (1, 2, 4, 16, 64, 512)] + [columns % 4 < 2]
    vectors = np.concatenate([masks, draw_features(4, feature_count)]).astype(np.float32)
    return np.concatenate([vectors, -vectors])


def score_rows(compiled, frames, row_count):
    return score_runs(compiled, frames, np.arange(row_count + 1, dtype=np.uint32))


def test_dot_products_are_exact_for_extreme_vectors():
    zero = np.zeros(1, np.float32)
    for column_count in (1, 7, 64, 65, 127, MAX_PROJECTED_COUNT * 3 // 5, MAX_PROJECTED_COUNT):
        vectors, zeros = create_extreme_vectors(column_count), np.zeros(column_count, np.float32)
        scorer = create_scorer(column_count, 1, biases=zero, score_offsets=zero)
        identity = np.eye(column_count, dtype=np.float32)
        encoder = replace(
            scorer.encoder, centers=zeros, scales=zeros + 1, projection=identity, offsets=zeros
        )
        frames = quantize_frames(encoder, vectors)
        codes = frames.codes[0].T.copy().view(np.uint8).astype(np.int64) - 128
        for vector in vectors:
            compiled = compile_scorer(replace(scorer, weights=np.append(vector, zero)[:, None]))
            weights = np.delete(compiled.codes[0, :, 0], np.s_[:: simd.SPAN_QUADS + 1])
            frames.factors[:, 0] = compiled.factors[0, 0] = 1
            scores = score_rows(compiled, frames, len(codes)).scores
            assert np.array_equal(scores, codes @ weights.view(np.int8))


@pytest.mark.parametrize("mean_length", [1, 2, 31, 3000])
@pytest.mark.parametrize("gain", [0, 1], ids=["tied", "distinct"])
def test_a_run_has_the_result_of_its_first_best_row(mean_length, gain):
    lengths = np.random.default_rng(0).geometric(1 / mean_length, 15_000 // mean_length)
    offsets = np.cumsum([0, *lengths]).astype(np.uint32)
    row_count, scorer = int(offsets[-1]), create_scorer(6)
    compiled = compile_scorer(replace(scorer, score_gains=gain * scorer.score_gains))
    frames = quantize_frames(scorer.encoder, draw_features(row_count, 6))
    strata, scores, _ = score_rows(compiled, frames, row_count)
    rows = offsets[:-1] + [part.argmax() for part in np.split(scores, offsets[1:-1])]
    result = score_runs(compiled, frames, offsets)
    assert np.array_equal(result.get_rows(np.arange(len(lengths))), rows)
    assert np.array_equal(result.strata, strata[rows])
    assert np.array_equal(result.scores, scores[rows])


@pytest.mark.parametrize("zero_count", [4, 9])
def test_strata_that_read_only_the_last_column_are_not_quantized(zero_count):
    scorer, features = create_scorer(6), draw_features(3000, 6)
    scorer.weights[:-1, :zero_count], scorer.weights[-1, :zero_count] = 0, 0.9
    result = score_rows(compile_scorer(scorer), quantize_frames(scorer.encoder, features), 3000)
    strata, scores = score_encoded(scorer, encode_features(scorer.encoder, features))
    assert np.mean(result.strata == strata) > 0.98
    is_exact = (result.strata == strata) & (strata < zero_count)
    assert is_exact.sum() > 300
    np.testing.assert_allclose(result.scores[is_exact], scores[is_exact], atol=1e-5)


def test_the_first_of_equal_strata_wins():
    scorer = create_scorer(6, biases=np.float32([-9, -9, -9, -5, -5, -5, -5, -5, -5]))
    compiled = compile_scorer(replace(scorer, weights=np.zeros_like(scorer.weights)))
    frames = quantize_frames(scorer.encoder, draw_features(100, 6))
    assert set(score_rows(compiled, frames, 100).strata) == {3}


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("weights", np.zeros((5, 9))),
        ("biases", np.full(9, np.nan)),
        ("biases", np.zeros(129)),
        ("score_gains", np.full(9, 1e30)),
        ("score_offsets", np.zeros(2)),
    ],
)
def test_malformed_scorer_is_refused(name, value):
    with pytest.raises(InvalidInputError, match=name):
        compile_scorer(create_scorer(6, **{name: value}))


def compute_scan_digest():
    pool = MemoryPool(70)
    pool.ingest(create_batch(draw_features(5000, 70), range(5000), np.arange(5000) // 3))
    scan = scan_shard(pool.segments, create_request(create_scorer(70)), EncodedCache(None))
    counts = scan.count_bins(np.tile(np.arange(20, dtype=np.float32) / 32, (STRATUM_COUNT, 1)))
    candidates = scan.list_candidates(create_tails(rate=0.8), SALT, has_features=True)
    return hashlib.sha256(codec.encode((counts, candidates))).hexdigest()


@pytest.mark.parametrize("instruction_set", TARGET_FEATURES)
def test_every_instruction_set_gives_the_same_bits(instruction_set, tmp_path):
    if simd.INSTRUCTION_SET in (instruction_set, "portable"):
        pytest.skip(f"{instruction_set} is the default of this CPU, or unsupported")
    environment = os.environ | {
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_CPU_FEATURES": TARGET_FEATURES[instruction_set],
        "NUMBA_CACHE_DIR": str(tmp_path),
    }
    command = [sys.executable, "-m", "tests.pool.test_kernel"]
    output = subprocess.check_output(command, env=environment, cwd=Path(__file__).parents[2])
    assert output.decode().split() == [instruction_set, compute_scan_digest()]


if __name__ == "__main__":
    test_dot_products_are_exact_for_extreme_vectors()
    print(simd.INSTRUCTION_SET, compute_scan_digest())
