"""Every encoding of one scene gives its features and its preview, or an error with the cause."""

import imagecodecs
import numpy as np
import pytest
import tifffile
from hypothesis import given, settings
from hypothesis import strategies as st
from PIL import ExifTags, Image, ImageOps

from fedlabel.errors import InvalidInputError
from fedlabel.services.site.previews import create_preview
from fedlabel.storage.images.decoding import read_pixels
from tests.support.extractors import create_extractor
from tests.support.thermal_files import (
    convert_to_centikelvin,
    encode_dji_jpeg,
    encode_flir_jpeg,
    render_celsius,
)

CELSIUS = render_celsius()
CENTIKELVIN = convert_to_centikelvin(CELSIUS)
GRAY_ALPHA = np.dstack([CENTIKELVIN, np.full_like(CENTIKELVIN, 65_535)])
INTERIOR = np.s_[6:-6]
"""The rows that no encoding overwrites."""


def overwrite(samples, region, value):
    samples = samples.copy()
    samples[region] = value
    return samples


def create_tiff_writer(samples, **options):
    return lambda path: tifffile.imwrite(path, samples, **options)


def create_byte_writer(content):
    return lambda path: path.write_bytes(content)


def create_nodata_writer(samples, text):
    masked = overwrite(samples, np.s_[:6, :40], float(text))
    return create_tiff_writer(masked, extratags=[("GDAL_NODATA", "s", 0, text)])


def write_thumbnail_first(path):
    with tifffile.TiffWriter(path) as writer:
        writer.write(np.zeros((15, 20), np.uint8), subfiletype=1)
        writer.write(CENTIKELVIN)


TELEMETRY = np.pad(np.random.default_rng(1).integers(0, 58_000, (2, 30)), [(0, 0), (0, 130)])
WRITERS = {
    "flir": create_byte_writer(encode_flir_jpeg(CELSIUS)),
    "flir-png": create_byte_writer(encode_flir_jpeg(CELSIUS, is_compressed=True)),
    "nodata": create_nodata_writer(CELSIUS, "-9999"),
    "nodata-zero": create_nodata_writer(CELSIUS, "0"),
    "nodata-float-minimum": create_nodata_writer(CELSIUS, "-3.4028234663852886e+38"),
    "nodata-uint16": create_nodata_writer(CENTIKELVIN, "65535"),
    "transparent-value-png": lambda path: Image.fromarray(
        overwrite(CENTIKELVIN, np.s_[:6, :40], 29_000)
    ).save(path, "PNG", transparency=29_000),
    "telemetry": create_tiff_writer(overwrite(CENTIKELVIN, np.s_[-2:], TELEMETRY)),
    "zero-rows": create_tiff_writer(overwrite(CENTIKELVIN, np.s_[:4], 0)),
    "dead-block-low": create_tiff_writer(overwrite(CENTIKELVIN, np.s_[4:6, 8:10], 0)),
    "dead-block-high": create_tiff_writer(overwrite(CENTIKELVIN, np.s_[4:6, 8:10], 65_535)),
    "dead-block-celsius": create_tiff_writer(overwrite(CELSIUS, np.s_[4:6, 8:10], -273.15)),
    "white-is-zero": create_tiff_writer(~CENTIKELVIN, photometric="miniswhite"),
    "rgb16": create_tiff_writer(np.dstack([CENTIKELVIN] * 3), photometric="rgb"),
    "rgb16-planar": create_tiff_writer(np.stack([CENTIKELVIN] * 3), photometric="rgb"),
    "rgb16-png": create_byte_writer(imagecodecs.png_encode(np.dstack([CENTIKELVIN] * 3))),
    "gray-alpha": create_tiff_writer(GRAY_ALPHA, photometric="minisblack", extrasamples=[2]),
    "gray-alpha-png": create_byte_writer(imagecodecs.png_encode(GRAY_ALPHA)),
    "thumbnail-first": write_thumbnail_first,
    "float64": create_tiff_writer(CELSIUS.astype(np.float64)),
    "float16": create_tiff_writer(CELSIUS.astype(np.float16)),
    "big-endian-lzw": create_tiff_writer(CELSIUS, byteorder=">", compression="lzw"),
    "tiled-predictor": create_tiff_writer(
        CELSIUS, compression="zlib", predictor=True, tile=(64, 64)
    ),
    "negative-int16": create_tiff_writer(np.int16(CELSIUS * 100 - 4000)),
}


@pytest.fixture(scope="module")
def extractor(tmp_path_factory):
    """Its features are the scaled pixels."""
    return create_extractor(tmp_path_factory.mktemp("extractor"), "N, 1, 120, 160")


def read_preview(path):
    metadata, content = create_preview(path, 256)
    return metadata, np.frombuffer(content, metadata.encoding).reshape(metadata.height, -1)


def paint_preview(path):
    metadata, samples = read_preview(path)
    return np.interp(samples, metadata.display_range, [0, 1])


@pytest.mark.parametrize("name", WRITERS)
def test_encoding_gives_the_scene(tmp_path, extractor, name):
    WRITERS[name](path := tmp_path / name)
    expected = np.interp(CELSIUS, [21.93, 44.55], [0, 1])
    for levels in (extractor.compute_features(path).reshape(120, 160), paint_preview(path)):
        np.testing.assert_allclose(levels[INTERIOR], expected[INTERIOR], atol=0.01)


@pytest.mark.parametrize("is_png_swapped", [True, False])
def test_png_in_a_flir_file_may_have_either_byte_order(tmp_path, is_png_swapped):
    content = encode_flir_jpeg(CELSIUS, is_compressed=True, is_png_swapped=is_png_swapped)
    (path := tmp_path / "a.jpg").write_bytes(content)
    np.testing.assert_allclose(read_pixels(path), CELSIUS, atol=0.01)


def test_value_range_applies_to_the_celsius_of_a_flir_file(tmp_path):
    extractor = create_extractor(tmp_path, "N, 1, 120, 160", value_range=(0, 100))
    WRITERS["flir"](path := tmp_path / "a.jpg")
    np.testing.assert_allclose(100 * extractor.compute_features(path), CELSIUS.ravel(), atol=0.01)
    Image.new("RGB", (160, 120), "purple").save(path)
    with pytest.raises(InvalidInputError, match="value_range needs radiometric samples"):
        extractor.compute_features(path)


@pytest.mark.parametrize(
    ("camera", "content"),
    [("DJI M3T", encode_dji_jpeg()), ("FLIR E40", encode_flir_jpeg(CELSIUS, sensor_record_type=9))],
    ids=["dji", "flir"],
)
def test_unreadable_temperatures_give_no_features_but_a_preview(
    tmp_path, extractor, camera, content
):
    (path := tmp_path / "a.jpg").write_bytes(content)
    with pytest.raises(InvalidInputError, match=f"{camera}.*float TIFF"):
        extractor.compute_features(path)
    assert create_preview(path, 256)[0].encoding == "jpeg"


@settings(derandomize=True, deadline=None, max_examples=30)
@given(
    st.integers(21, 96),
    st.integers(16, 141),
    st.sampled_from([(1, 3), (3, 1), (1, 2), (2, 2), (5, 5)]),
    st.sampled_from([420, 3000]),
)
def test_small_hot_spot_is_brighter_than_its_pack(
    tmp_path_factory, extractor, row, column, size, difference
):
    samples = convert_to_centikelvin(render_celsius(has_hot_spot=False))
    samples[row : row + size[0], column : column + size[1]] = 30_315 + difference
    samples[8:10, 8:10], samples[-2:] = 65_535, TELEMETRY
    tifffile.imwrite(path := tmp_path_factory.getbasetemp() / "spot.tif", samples)
    for levels in (extractor.compute_features(path).reshape(120, 160), paint_preview(path)):
        assert levels[row, column] == 1
        assert np.median(levels[20:100, 15:145]) == pytest.approx(
            800 / (800 + difference), abs=0.02
        )


def test_saturated_area_sets_the_range(tmp_path):
    tifffile.imwrite(
        path := tmp_path / "a.tif", overwrite(CENTIKELVIN, np.s_[50:53, 50:53], 65_535)
    )
    assert create_preview(path, 256)[0].display_range[1] == 65_535


def test_16_bit_colors_share_one_range(tmp_path):
    extractor = create_extractor(tmp_path, "N, 3, 120, 160")
    tifffile.imwrite(path := tmp_path / "a.tif", np.dstack([CENTIKELVIN + i for i in (0, 0, 200)]))
    red, _, blue = extractor.compute_features(path).reshape(3, -1)
    assert len(np.unique(red)) > 100
    assert np.median(blue - red) == pytest.approx(200 / 2460, abs=0.01)


@pytest.mark.parametrize("orientation", range(1, 9))
@pytest.mark.parametrize(("name", "dtype"), [("a.tif", "u2"), ("a.tif", "u1"), ("a.png", "u2")])
def test_image_is_turned_upright(tmp_path, name, dtype, orientation):
    image = Image.fromarray(np.arange(6, dtype=dtype).reshape(2, 3))
    image.getexif()[ExifTags.Base.Orientation] = orientation
    expected = np.asarray(ImageOps.exif_transpose(image))
    image.save(tmp_path / name, exif=image.getexif())
    np.testing.assert_array_equal(read_preview(tmp_path / name)[1], expected)


@pytest.mark.parametrize("name", ["a.gif", "a.png", "a.webp", "a.tif"])
def test_sequence_is_refused(tmp_path, extractor, name):
    first, second = (Image.new("L", (16, 12), level) for level in (0, 200))
    first.save(path := tmp_path / name, save_all=True, append_images=[second])
    for read_file in (extractor.compute_features, read_preview):
        with pytest.raises(InvalidInputError, match="is a sequence of 2 frames"):
            read_file(path)


def test_csv_matrix_gets_advice(tmp_path, extractor):
    np.savetxt(path := tmp_path / "a.csv", CELSIUS, "%.2f", ",")
    with pytest.raises(InvalidInputError, match=r"CSV matrix.*float TIFF"):
        extractor.compute_features(path)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.sampled_from(sorted(WRITERS.keys() - {"thumbnail-first"})), st.floats(0, 0.9))
def test_truncated_file_is_refused(tmp_path_factory, extractor, name, share):
    WRITERS[name](path := tmp_path_factory.getbasetemp() / "truncated")
    path.write_bytes(path.read_bytes()[: int(share * path.stat().st_size)])
    with pytest.raises(InvalidInputError, match="corrupt"):
        extractor.compute_features(path)


@pytest.mark.parametrize("dtype", [np.uint8, np.uint16])
def test_png_with_a_zero_filled_tail_is_refused(tmp_path, dtype):
    path = tmp_path / "a.png"
    Image.fromarray(np.random.default_rng(0).normal(100, 10, (64, 80)).astype(dtype)).save(path)
    content = path.read_bytes()
    for byte_count in range(100, len(content) - 20, 100):
        path.write_bytes(content[:byte_count].ljust(len(content), b"\0"))
        with pytest.raises(InvalidInputError, match="corrupt"):
            read_pixels(path)


def test_flir_file_with_a_corrupt_png_is_refused(tmp_path):
    content, path = encode_flir_jpeg(CELSIUS, is_compressed=True), tmp_path / "a.jpg"
    end = content.index(b"IEND") - 8  # The checksum of the pixel data starts here.
    for start in range(end - 1000, end, 50):
        path.write_bytes(content[:start].ljust(end, b"\0") + content[end:])
        with pytest.raises(InvalidInputError, match="corrupt"):
            read_pixels(path)


@pytest.mark.parametrize("options", [{}, {"lossless": True}])
def test_webp_with_a_zero_filled_tail_is_refused(tmp_path, options):
    pixels = np.random.default_rng(0).normal(100, 10, (64, 80)).astype(np.uint8)
    Image.fromarray(pixels).save(path := tmp_path / "a.webp", **options)
    content = path.read_bytes()
    for byte_count in range(300, len(content) - 300, 100):
        path.write_bytes(content[:byte_count].ljust(len(content), b"\0"))
        with pytest.raises(InvalidInputError, match="corrupt"):
            read_pixels(path)


def test_valid_webp_may_end_in_zeros(tmp_path):
    pixels = np.zeros((960, 1280), np.uint8)
    pixels[:120, :160] = np.interp(CELSIUS, [21, 45], [0, 255])
    Image.fromarray(pixels).save(path := tmp_path / "a.webp")
    assert path.read_bytes().endswith(bytes(64))
    assert read_pixels(path).shape == (960, 1280, 3)
    Image.fromarray(pixels[:120, :160]).save(path, xmp=b"<x/>" + bytes(64))
    assert read_pixels(path).shape == (120, 160, 3)


@pytest.mark.parametrize(
    ("suffix", "dtype", "shape"),
    [
        (".tiff", np.uint8, (64, 80)),
        (".tiff", np.uint16, (64, 80)),
        (".tiff", np.float32, (64, 80)),
        (".bmp", np.uint8, (64, 80)),
        (".bmp", np.uint8, (64, 80, 3)),
    ],
)
def test_zero_filled_tail_from_within_a_row_is_refused(tmp_path, suffix, dtype, shape):
    pixels = np.random.default_rng(0).normal(100, 10, shape).astype(dtype)
    Image.fromarray(pixels).save(path := tmp_path / f"a{suffix}")
    content = path.read_bytes()
    for row_count in 1.5, 20.25, 60.75:
        byte_count = int(row_count * pixels[0].nbytes)
        path.write_bytes(content[:-byte_count] + bytes(byte_count))
        with pytest.raises(InvalidInputError, match="ends in zeros"):
            read_pixels(path)


@pytest.mark.parametrize("suffix", [".tiff", ".bmp"])
def test_valid_uncompressed_image_may_end_in_zeros(tmp_path, suffix):
    rows, columns = np.mgrid[-32:32, -40:40]
    generator, path = np.random.default_rng(0), tmp_path / f"a{suffix}"
    is_inside_border = abs(rows) < 25
    masks = [is_inside_border, np.hypot(rows, columns) < 25, abs(rows + columns / 20) < 25]
    masks += [is_inside_border & (generator.random(rows.shape) < 0.3), rows > 100]
    for mask in masks:
        Image.fromarray(pixels := np.uint8(100 * mask)).save(path)
        np.testing.assert_array_equal(read_pixels(path), pixels)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="WRONG-89: whole rows look like a border"
)
def test_uncompressed_tiff_with_a_zero_filled_tail_is_refused(tmp_path):
    path = tmp_path / "a.tiff"
    Image.fromarray(np.full((64, 80), 30_000, np.uint16)).save(path)
    path.write_bytes(path.read_bytes()[:-3200] + bytes(3200))
    with pytest.raises(InvalidInputError):
        read_pixels(path)
