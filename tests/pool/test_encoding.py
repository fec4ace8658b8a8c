"""The compiled encoder against the NumPy reference."""

import numpy as np
import pytest

from benchmarks.support.scorers import create_random_encoder
from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.encoder import MAX_PROJECTED_COUNT, encode_features
from fedlabel.storage.pool.encoding import quantize_frames


def draw_frames(row_count, feature_count):
    rng = np.random.default_rng(0)
    return np.float32(
        rng.normal(size=(row_count, feature_count)) * rng.lognormal(0, 2, (row_count, 1))
    )


def quantize_rows(encoder, features):
    """Return the signed codes and the factors, with one row for each frame."""
    codes, factors = (
        array.transpose(0, 2, 1).reshape(-1, array.shape[1])[: len(features)].copy()
        for array in quantize_frames(encoder, features)
    )
    return codes.view(np.uint8) - 128.0, factors


@pytest.mark.parametrize(
    ("feature_count", "projected_count"),
    [(1, 1), (9, 30), (64, 64), (131, 65), (4096, MAX_PROJECTED_COUNT)],
)
def test_codes_are_the_rounded_reference_columns(feature_count, projected_count):
    encoder = create_random_encoder(feature_count, projected_count)
    features = draw_frames(1100, feature_count)
    features[:4] = np.float32([[0], [3e38], [-3e38], [1e-44]])
    expected = encode_features(encoder, features)
    codes, factors = quantize_rows(encoder, features)
    np.testing.assert_allclose(factors[:, 1], expected[:, -1], atol=1e-5)
    errors = codes[:, :projected_count] * factors[:, :1] - expected[:, :-1]
    assert np.all(np.abs(errors) <= 1.2 * factors[:, :1] + 1e-5)
    assert np.linalg.norm(errors, axis=1).max() < 0.016
    assert np.abs((errors * expected[:, :-1]).sum(axis=1)).max() < 1e-5


@pytest.mark.parametrize("feature_count", [20, 768])
def test_a_frame_is_encoded_independently_of_its_neighbours_and_position(feature_count):
    encoder, features = create_random_encoder(feature_count), draw_frames(3000, feature_count)
    rows = np.random.default_rng(1).permutation(len(features))[:77]
    results = quantize_rows(encoder, features), quantize_rows(encoder, features[rows])
    for all_values, values in zip(*results, strict=True):
        assert np.array_equal(all_values[rows], values)


def test_malformed_encoder_is_refused():
    with pytest.raises(InvalidInputError, match="centers"):
        quantize_frames(create_random_encoder(5), draw_frames(10, 6))
    with pytest.raises(InvalidInputError, match="offsets"):
        quantize_frames(create_random_encoder(6, MAX_PROJECTED_COUNT + 1), draw_frames(10, 6))
