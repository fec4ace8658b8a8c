"""The preprocessing gives fixed values, whatever the file's encoding and the model's layout."""

import numpy as np
import pytest
from PIL import Image

from fedlabel.cli.input_files import IMAGE_SUFFIXES, find_common_directory, find_files
from fedlabel.errors import InvalidInputError
from fedlabel.storage.images.extractor import Extractor
from fedlabel.storage.images.frames import ImageReader
from tests.support.extractors import write_extractor

LEVELS = np.kron([[0, 0.2], [0.6, 1]], np.ones((3, 3)))
UNNORMALIZED = {"channel_means": (0, 0, 0), "channel_deviations": (1, 1, 1)}


def create_extractor(directory, shape="N, 1, 6, 6", operator="Flatten", **settings):
    output_shape = "N, D" if operator == "Flatten" else shape
    graph = f"g (float[{shape}] x) => (float[{output_shape}] y) {{ y = {operator}(x) }}"
    path = write_extractor(directory / "extractor.onnx", graph)
    return Extractor(path, None, **UNNORMALIZED | settings)


def write_image(path, samples):
    path.parent.mkdir(parents=True, exist_ok=True)
    Image.fromarray(samples).save(path)
    return path


@pytest.mark.parametrize(
    ("name", "dtype", "dead_value"),
    [("a.png", "u2", 65_535), ("a.tif", ">u2", 0), ("a.tif", "i4", -1), ("a.tif", "f4", np.nan)],
)
def test_radiometric_image_is_scaled_without_its_dead_pixel(tmp_path, name, dtype, dead_value):
    samples = (29_500 + 100 * LEVELS).astype(dtype)
    samples[0, 0] = dead_value
    features = create_extractor(tmp_path).compute_features(write_image(tmp_path / name, samples))
    np.testing.assert_allclose(features[1:], LEVELS.ravel()[1:], atol=1e-6)
    assert features[0] in (0, 1)


def test_value_range_keeps_absolute_values_and_refuses_another_unit(tmp_path):
    extractor = create_extractor(tmp_path, value_range=(29_400, 29_600))
    path = write_image(tmp_path / "a.png", (29_500 + 100 * LEVELS).astype(np.uint16))
    np.testing.assert_allclose(extractor.compute_features(path), 0.5 + LEVELS.ravel() / 2, 1e-6)
    with pytest.raises(InvalidInputError, match="no pixel is within value_range"):
        extractor.compute_features(write_image(tmp_path / "a.tif", np.float32(22 + LEVELS)))


@pytest.mark.parametrize("shape", ["N, 3, H, W", "1, 10, 12, 3", "N, C, H, W"])
def test_color_channels_are_normalized_and_pooled_in_each_layout(tmp_path, shape):
    settings = {"channel_means": (0.5, 0, 0.1), "channel_deviations": (0.25, 1, 0.1)}
    extractor = create_extractor(tmp_path, shape, "Identity", **settings)
    path = write_image(tmp_path / "a.png", np.tile(np.uint8([255, 51, 0]), (5, 7, 1)))
    np.testing.assert_allclose(extractor.compute_features(path), [2, 0.2, -1], 1e-3)


def test_model_without_an_image_input_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="must have one float32 input"):
        create_extractor(tmp_path, "N, 8")


def test_unreadable_images_do_not_stop_the_others(tmp_path):
    path = write_image(tmp_path / "valid.png", np.uint8(255 * LEVELS))
    (tmp_path / "truncated.png").write_bytes(path.read_bytes()[:50])
    page = Image.fromarray(np.uint16(1000 * LEVELS))
    page.save(tmp_path / "sequence.tif", save_all=True, append_images=[page])
    reader = ImageReader(create_extractor(tmp_path), 2, tmp_path, tmp_path)
    batch, failures = reader.read_images(find_files([tmp_path], IMAGE_SUFFIXES))
    assert batch.frame_ids.to_pylist() == ["valid.png"]
    assert "is a sequence" in failures[tmp_path / "sequence.tif"]
    assert "is corrupt" in failures[tmp_path / "truncated.png"]


@pytest.mark.parametrize("arguments", [["day"], ["day/a", "day/b", "day/single.png"]])
def test_ids_and_groups_do_not_depend_on_a_shell_pattern(tmp_path, arguments):
    expected = {"day/a/1.png": "day/a", "day/b/_DSC1.PNG": "day/b", "day/single.png": None}
    for name in (*expected, "day/a/.partial.png"):
        write_image(tmp_path / name, np.uint8(255 * LEVELS))
    paths = [tmp_path / argument for argument in arguments]
    reader = ImageReader(create_extractor(tmp_path), 1, find_common_directory(paths), tmp_path)
    batch, _ = reader.read_images(find_files(paths, IMAGE_SUFFIXES))
    assert (
        dict(zip(batch.frame_ids.to_pylist(), batch.group_ids.to_pylist(), strict=True)) == expected
    )
