"""The preprocessing gives fixed values, whatever the file's encoding and the model's layout."""

import json
import re

import numpy as np
import onnx
import pytest
from PIL import Image

from fedlabel.cli.input_files import IMAGE_SUFFIXES, find_common_directory, find_files
from fedlabel.errors import InvalidInputError
from fedlabel.storage.images.extractor import Extractor
from fedlabel.storage.images.frames import ImageReader
from tests.support.extractors import create_extractor, write_extractor

LEVELS = np.kron([[0, 0.2], [0.6, 1]], np.ones((3, 3)))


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


def write_patch_encoder(path, permutation="0, 1, 2, 3", input_shape="1, 3, 224, 224", **options):
    """The model gives 96 features for each patch of 32 by 32 pixels."""
    graph = f"""g (float[{input_shape}] x) => (float[A, B, C, D] y) {{
        patches = Conv<strides = [32, 32]>(x, weights)
        y = Transpose<perm = [{permutation}]>(patches)
    }}"""
    model = onnx.load(write_extractor(path, graph))
    weights = np.random.default_rng(0).normal(0, 0.02, (96, 3, 32, 32)).astype(np.float32)
    model.graph.initializer.append(onnx.numpy_helper.from_array(weights, "weights"))
    onnx.save(model, path, **options)
    return path


@pytest.mark.parametrize(
    "options", [{"permutation": "0, 2, 3, 1"}, {"input_shape": "8, 3, 224, 224"}]
)
def test_output_layout_and_batch_size_do_not_change_the_features(tmp_path, options):
    image = write_image(tmp_path / "a.png", np.uint8(255 * LEVELS))
    expected = Extractor(write_patch_encoder(tmp_path / "a.onnx"), None).compute_features(image)
    extractor = Extractor(write_patch_encoder(tmp_path / "b.onnx", **options), None)
    assert extractor.feature_count == 96
    np.testing.assert_allclose(extractor.compute_features(image), expected, atol=1e-5)


def test_remedy_for_external_weights_works(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InvalidInputError, match="join them") as error:
        Extractor(write_patch_encoder(tmp_path / "a.onnx", save_as_external_data=True), None)
    exec(re.search(r"onnx\.save.*", str(error.value))[0])
    assert Extractor(tmp_path / "joined.onnx", None).feature_count == 96


@pytest.mark.parametrize(
    ("config", "expected"),
    [
        ({"size": {"height": 384, "width": 256}}, (0.4, 0.2, (256, 384))),
        ({"size": 256, "do_normalize": False}, (0, 1, (256, 256))),
        (
            {"size": {"shortest_edge": 256}, "do_center_crop": True, "crop_size": 192},
            (0.4, 0.2, (192, 192)),
        ),
    ],
)
def test_preprocessor_config_applies_unless_settings_are_pinned(tmp_path, config, expected):
    path = write_patch_encoder(tmp_path / "model.onnx", input_shape="N, 3, H, W")
    pinned = Extractor(path, None).settings
    config = config | {"image_mean": [0.4] * 3, "image_std": [0.2] * 3}
    (tmp_path / "preprocessor_config.json").write_text(json.dumps(config))
    found = Extractor(path, None).settings
    assert (found.channel_means[2], found.channel_deviations[2], found.image_size) == expected
    assert Extractor(path, pinned).settings == pinned
