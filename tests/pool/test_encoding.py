"""The compiled encoder against the NumPy reference."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.codebook import Codebook
from fedlabel.learning.model.encoder import Encoder, create_initial_encoder, encode_features
from fedlabel.storage.pool.encoding import quantize_frames
from fedlabel.storage.pool.quantization import EXACT_COLUMNS


def create_encoder(feature_count, outlier_thresholds=()):
    rng = np.random.default_rng(feature_count)

    def draw_array(*shape):
        return rng.standard_normal(shape, np.float32)

    embedding = replace(
        create_initial_encoder(feature_count).embedding,
        centers=draw_array(feature_count),
        scales=np.exp(draw_array(feature_count)),
        projection=draw_array(feature_count, feature_count) / feature_count,
        offsets=draw_array(feature_count) / feature_count,
        outlier_thresholds=outlier_thresholds,
    )
    centroids = draw_array(feature_count + 1, 31)
    centroids /= np.linalg.norm(centroids, axis=0)
    knots = np.linspace([-2, -2], [0, 2], 9, axis=1, dtype=np.float32)
    novelties = np.abs(draw_array(2, 9)).cumsum(axis=1)
    return Encoder(embedding, Codebook(centroids, draw_array(31) / 4, knots, novelties))


def draw_frames(row_count, feature_count):
    rng = np.random.default_rng(0)
    return np.float32(
        rng.normal(size=(row_count, feature_count)) * rng.lognormal(0, 2, (row_count, 1))
    )


def quantize_rows(encoder, features):
    """Return the signed codes and the factors, with one row for each frame."""
    codes, factors = quantize_frames(encoder, features)
    codes = codes.transpose(0, 2, 1).copy().view(np.uint8).reshape(factors[0].size, -1)
    return codes[: len(features)] - 128.0, factors.reshape(len(factors), -1).T[: len(features)]


@pytest.mark.parametrize(
    ("feature_count", "outlier_thresholds"), [(1, ()), (9, (2.0, -2.0)), (64, ()), (131, ())]
)
def test_codes_are_the_rounded_reference_columns(feature_count, outlier_thresholds):
    encoder, features = (
        create_encoder(feature_count, outlier_thresholds),
        draw_frames(9001, feature_count),
    )
    features[:4] = np.float32([[0], [3e38], [-3e38], [1e-44]])
    expected = encode_features(encoder, features)
    codes, factors = quantize_rows(encoder, features)
    np.testing.assert_allclose(factors[:, 1:], expected[:, -EXACT_COLUMNS:], atol=1e-4)
    columns, scales = expected[:, :-EXACT_COLUMNS], factors[:, :1]
    assert np.all(np.abs(codes[:, : columns.shape[1]] * scales - columns) <= scales / 2 + 1e-5)


def test_a_frame_is_encoded_independently_of_its_neighbours_and_position():
    encoder, features = create_encoder(20), draw_frames(9000, 20)
    rows = np.random.default_rng(1).permutation(len(features))[:77]
    results = quantize_rows(encoder, features), quantize_rows(encoder, features[rows])
    for all_values, values in zip(*results, strict=True):
        assert np.array_equal(all_values[rows], values)


def test_encoder_for_another_feature_count_is_refused():
    with pytest.raises(InvalidInputError, match="centers"):
        quantize_frames(create_encoder(5), draw_frames(10, 6))
