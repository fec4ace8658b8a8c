"""Decoding of images for the labeling page."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from PIL import Image

from fedlabel.errors import InvalidInputError
from fedlabel.services.site.previews import compute_display_range, create_preview, reduce_samples


@pytest.mark.parametrize(
    ("name", "dtype", "offset"),
    [
        ("a.png", "u1", 0),
        ("a.png", "<u2", 29_000),
        ("a.tiff", ">u2", 29_000),
        ("a.tiff", "i4", -100),
        ("a.tiff", "f4", 20.25),
    ],
)
def test_single_channel_samples_keep_their_values(tmp_path, name, dtype, offset):
    samples = (np.arange(200).reshape(10, 20) + offset).astype(dtype)
    Image.fromarray(samples).save(tmp_path / name)
    metadata, content = create_preview(tmp_path / name, 256)
    decoded = np.frombuffer(content, metadata.encoding).reshape(metadata.height, metadata.width)
    np.testing.assert_array_equal(decoded, samples)


def test_display_range_ignores_dead_pixels_and_lines_but_not_a_small_hot_spot():
    samples = np.full((50, 50), 300, np.float32)
    samples[10], samples[3, 3], samples[40:, 40:] = 0, 65_535, np.nan
    samples[20:22, 20:22] = 312
    assert compute_display_range(samples) == (300, 312)


@pytest.mark.parametrize(
    ("samples", "expected"),
    [([[7]], (7, 7)), ([[1, 1], [1, 9]], (1, 9)), ([[np.nan] * 2] * 2, (0, 0))],
)
def test_display_range_of_degenerate_images(samples, expected):
    assert compute_display_range(np.array(samples)) == expected


@settings(derandomize=True, deadline=None)
@given(st.integers(2, 6), st.integers(0, 30), st.integers(0, 36), st.sampled_from([-900, 900]))
def test_reduction_keeps_a_hot_or_cold_spot_of_one_pixel(factor, row, column, difference):
    samples = np.random.default_rng(0).integers(30_000, 30_010, (31, 37), np.uint16)
    samples[row, column] = 30_000 + difference
    assert reduce_samples(samples, factor)[row // factor, column // factor] == samples[row, column]


def test_an_image_with_too_many_pixels_is_refused(tmp_path):
    Image.new("1", (8000, 8000)).save(tmp_path / "large.png")
    with pytest.raises(InvalidInputError, match="over 50,000,000 pixels"):
        create_preview(tmp_path / "large.png", 256)


@pytest.mark.parametrize(("scale", "offset"), [(1, 0), (100, 0), (100, 27_315)])
@pytest.mark.parametrize(
    ("spot", "expected"),
    [((120, 118), (22, 118)), ((45, 44), (22, 44)), ((13, 12), (13, 30)), ((380, 31), (22, 30))],
)
def test_spot_of_two_pixels_sets_the_range_in_any_unit(scale, offset, spot, expected):
    samples = np.full((50, 50), 22)
    samples[0, 0], samples[10:40, 10:40], samples[20, 20:22] = 21, 30, spot
    for image in samples, samples.T:
        limits = compute_display_range(np.uint16(scale * image + offset))
        assert limits == tuple(scale * value + offset for value in expected)


@pytest.mark.parametrize(("dead_value", "spot_value"), [(0, 31_000), (0, 29_000)])
def test_reduction_keeps_a_spot_beside_a_dead_pixel(tmp_path, dead_value, spot_value):
    samples = np.random.default_rng(0).normal(30_000, 10, (64, 80)).astype(np.uint16)
    samples[20, 20:22] = dead_value, spot_value
    Image.fromarray(samples).save(tmp_path / "a.png")
    _, content = create_preview(tmp_path / "a.png", 40)
    assert np.frombuffer(content, "<u2").reshape(32, 40)[10, 10] == spot_value


@pytest.mark.parametrize(
    ("dead_rows", "weak_rows"), [(slice(None), 20), (slice(None), slice(None)), (20, 20)]
)
@pytest.mark.parametrize("level", [1200, 9000])
def test_dead_pixels_beside_weak_ones_do_not_set_the_range(dead_rows, weak_rows, level):
    samples = np.full((50, 50), 29_800)
    samples[30:40, 30:40], samples[dead_rows, 5], samples[weak_rows, 6] = 31_300, 0, level
    assert compute_display_range(samples) == (29_800, 31_300)


@pytest.mark.parametrize(("level", "spot_value"), [(3000, 4500), (30_315, 38_315), (3000, 65_535)])
def test_reduction_keeps_a_very_hot_pixel(tmp_path, level, spot_value):
    samples = np.random.default_rng(0).normal(level, 10, (64, 80)).astype(np.uint16)
    samples[20, 20] = spot_value
    Image.fromarray(samples).save(tmp_path / "a.png")
    _, content = create_preview(tmp_path / "a.png", 40)
    assert np.frombuffer(content, "<u2").reshape(32, 40)[10, 10] == spot_value


def test_reduction_keeps_a_hot_spot_that_fills_half_of_two_blocks():
    samples = np.tile(np.float32([[30], [32]]), (1, 4))
    samples[:, 1:3] = 255
    assert reduce_samples(samples, 2).tolist() == [[255, 255]]
