"""The SIMD kernel against integer arithmetic, on every instruction set that this CPU can run."""

import hashlib
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.scorer import score_encoded
from fedlabel.storage.pool import simd
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.encoding import quantize_encoded, quantize_frames
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.pool.quantization import (
    EXACT_COLUMNS,
    SPAN_QUADS,
    QuantizedFrames,
    count_quads,
)
from fedlabel.storage.pool.scan import scan_shard
from fedlabel.storage.pool.scoring import compile_scorer, score_rows, score_runs
from tests.support.pools import create_batch, create_request, create_scorer, draw_features

TARGET_FEATURES = {"avx2": "+avx2,+fma", "portable": ""}


def create_extreme_vectors(feature_count):
    """Return vectors whose products with themselves come closest to overflow and saturation."""
    columns = np.arange(feature_count)
    masks = [columns < length for length in (1, 2, 4, 16, 64, 512)] + [columns % 4 < 2]
    vectors = np.concatenate([masks, draw_features(4, feature_count)]).astype(np.float32)
    return np.concatenate([vectors, -vectors])


def quantize_vectors(vectors):
    """Return one block of frames whose encoded columns are `vectors`."""
    quad_count, lane_count = count_quads(vectors.shape[1]), simd.BLOCK_ROWS
    codes = np.empty((1, quad_count, lane_count), np.int32)
    factors = np.zeros((1 + EXACT_COLUMNS, 1, lane_count), np.float32)
    quantize_encoded(vectors, 0, codes, factors)
    return QuantizedFrames(codes, factors)


def test_dot_products_are_exact_for_extreme_vectors():
    for feature_count in (1, 7, 64, 65, 512):
        vectors = np.pad(create_extreme_vectors(feature_count), ((0, 0), (0, EXACT_COLUMNS)))
        zero = np.zeros(1, np.float32)
        linear = {"biases": zero, "head_weights": zero + 1}
        frames = quantize_vectors(vectors)
        codes = frames.codes[0].T.copy().view(np.uint8).astype(np.int64) - 128
        for vector in vectors:
            scorer = create_scorer(feature_count, (1,), weights=vector[:, None], **linear)
            compiled = compile_scorer(scorer)
            weights = np.delete(compiled.codes[0, :, 0], np.s_[:: SPAN_QUADS + 1]).view(np.int8)
            frames.factors[0] = compiled.factors[0, 0] = 1
            assert np.array_equal(score_rows(compiled, frames, 0, len(codes)), codes @ weights)


@pytest.mark.parametrize("seed", range(8))
def test_outputs_and_columns_with_zero_weights_match_the_reference(seed):
    rng, scorer, features = np.random.default_rng(seed), create_scorer(70), draw_features(500, 70)
    weights = scorer.weights.copy()
    weights[:-EXACT_COLUMNS] *= rng.random(weights.shape[1]) < seed / 7
    weights[-1] *= seed % 2
    scorer = replace(scorer, weights=weights)
    scores = score_rows(compile_scorer(scorer), quantize_frames(scorer.encoder, features), 0, 500)
    expected = score_encoded(scorer, encode_features(scorer.encoder, features))
    assert np.abs(scores - expected).max() < 0.2 * expected.std() + 1e-5


@pytest.mark.parametrize("mean_length", [1, 2, 31, 3000])
def test_run_scores_are_the_maxima_of_row_scores(mean_length):
    lengths = np.random.default_rng(0).geometric(1 / mean_length, 15_000 // mean_length)
    offsets = np.cumsum([0, *lengths]).astype(np.uint32)
    row_count, scorer = int(offsets[-1]), create_scorer(6)
    frames = quantize_frames(scorer.encoder, draw_features(row_count, 6))
    scores = score_rows(compile_scorer(scorer), frames, 0, row_count)
    expected = np.maximum.reduceat(scores, offsets[:-1])
    assert np.array_equal(score_runs(compile_scorer(scorer), frames, offsets), expected)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("weights", np.zeros((5, 9))),
        ("biases", np.full(9, np.nan)),
        ("head_sizes", np.array([10, -1, 0])),
        ("head_weights", np.zeros(2)),
    ],
)
def test_malformed_scorer_is_refused(name, value):
    with pytest.raises(InvalidInputError, match=name):
        compile_scorer(replace(create_scorer(6), **{name: value}))


def compute_key_digest():
    pool = MemoryPool(70)
    pool.ingest(create_batch(draw_features(5000, 70), range(5000), np.arange(5000) // 3))
    request = create_request(create_scorer(70, jitter=0.3), keep_probability=0.8)
    keys = scan_shard(pool.segments, request, EncodedCache(None)).list_candidates(0).keys
    return hashlib.sha256(keys).hexdigest()


@pytest.mark.parametrize("instruction_set", TARGET_FEATURES)
def test_every_instruction_set_gives_the_same_keys(instruction_set, tmp_path):
    if simd.INSTRUCTION_SET in (instruction_set, "portable"):
        pytest.skip(f"{instruction_set} is the default of this CPU, or unsupported")
    environment = os.environ | {
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_CPU_FEATURES": TARGET_FEATURES[instruction_set],
        "NUMBA_CACHE_DIR": str(tmp_path),
    }
    command = [sys.executable, "-m", "tests.pool.test_kernel"]
    output = subprocess.check_output(command, env=environment, cwd=Path(__file__).parents[2])
    assert output.decode().split() == [instruction_set, compute_key_digest()]


if __name__ == "__main__":
    test_dot_products_are_exact_for_extreme_vectors()
    print(simd.INSTRUCTION_SET, compute_key_digest())
