"""Computes a feature vector from an image with ONNX Runtime.

All sites must compute equal features, so the preprocessing is part of the stored format.
"""

import hashlib
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from PIL import Image

from fedlabel.core.federation import ExtractorSettings
from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.onnx_inference import create_session
from fedlabel.storage.images.decoding import ImageFile, read_pixels
from fedlabel.storage.images.scaling import compute_display_range, scale_samples

_POOLED_OUTPUT_NAMES = ("image_embeds", "pooler_output")
_CHANNEL_COUNTS = (1, 3)


class _PreprocessorConfig(msgspec.Struct):
    """The file that a Hugging Face export has beside the model."""

    do_normalize: bool = True
    image_mean: list[float] | float = 0.5
    image_std: list[float] | float = 0.5
    do_center_crop: bool | None = None
    crop_size: dict[str, int | None] | int | None = None
    size: dict[str, int | None] | int | None = None


class Extractor:
    """A model with one float32 input, `[N, C, H, W]` or `[N, H, W, C]`. It is thread-safe.

    It must match `pinned`. Otherwise its `settings` come from `overrides`, from the model's input,
    and from a `preprocessor_config.json` beside it, in that order.
    """

    def __init__(self, path: Path, pinned: ExtractorSettings | None, **overrides: Any) -> None:
        content = path.read_bytes()
        sha256 = hashlib.sha256(content).hexdigest()
        if pinned is not None and pinned.sha256 != sha256:
            raise InvalidInputError(
                f"--extractor {path} has the SHA-256 hash {sha256}, but the federation's "
                f"extractor has {pinned.sha256}; use a copy of that file"
            )
        self._path = path
        self._session = _create_session(path, content, is_verified=pinned is not None)
        (self._input, *other_inputs) = self._session.get_inputs()
        shape = self._input.shape
        if other_inputs or len(shape) != 4 or self._input.type != "tensor(float)":
            raise InvalidInputError(
                f"--extractor {path} must have one float32 input of shape [N, C, H, W] or "
                "[N, H, W, C]; export only the image encoder"
            )
        self._is_channel_last = shape[3] in _CHANNEL_COUNTS and shape[1] not in _CHANNEL_COUNTS
        channel_count, height, width = (
            (shape[3], *shape[1:3]) if self._is_channel_last else shape[1:]
        )
        self._channel_count = 1 if channel_count == 1 else 3
        if isinstance(width, int) and isinstance(height, int):
            overrides.setdefault("image_size", (width, height))
        self.settings = pinned or ExtractorSettings(sha256, **_read_preprocessing(path) | overrides)
        self._batch_size = shape[0] if isinstance(shape[0], int) else 1
        names = [output.name for output in self._session.get_outputs()]
        self._output_name = next((name for name in _POOLED_OUTPUT_NAMES if name in names), names[0])
        self.feature_count = len(self._run_model(np.zeros((*self.settings.image_size[::-1], 1))))

    def compute_features(self, file: ImageFile) -> np.ndarray:
        """Use one core, and one image for each run, so that no batch affects the result."""
        return self._run_model(self._resize_image(read_pixels(file)))

    def _resize_image(self, pixels: np.ndarray) -> np.ndarray:
        """Return `[height, width, channels]` values from 0 to 1. Nothing is cropped."""
        if pixels.dtype != np.uint8:
            image, full_scale = Image.fromarray(self._scale_samples(pixels)), 1
        elif self.settings.value_range:
            raise InvalidInputError(
                "it is a color or 8-bit picture, but value_range needs radiometric samples"
            )
        else:
            is_gray = pixels.ndim == 2 or self._channel_count == 1
            image, full_scale = Image.fromarray(pixels).convert("L" if is_gray else "RGB"), 255
        resized = image.resize(self.settings.image_size, Image.Resampling.BILINEAR)
        return np.atleast_3d(np.asarray(resized, np.float32) / full_scale)

    def _scale_samples(self, samples: np.ndarray) -> np.ndarray:
        low, high = self.settings.value_range or compute_display_range(samples)
        scaled = scale_samples(samples, low, high)
        if self.settings.value_range and not ((scaled > 0) & (scaled < 1)).any():
            raise InvalidInputError(f"no pixel is within value_range, {low:g} to {high:g}")
        return scaled

    def _run_model(self, pixels: np.ndarray) -> np.ndarray:
        means = np.array(self.settings.channel_means[: self._channel_count], np.float32)
        deviations = np.array(self.settings.channel_deviations[: self._channel_count], np.float32)
        values = ((pixels - means) / deviations).astype(np.float32)
        inputs = (values if self._is_channel_last else values.transpose(2, 0, 1))[None]
        inputs = inputs.repeat(self._batch_size, axis=0)
        try:
            (output,) = self._session.run([self._output_name], {self._input.name: inputs})
        except Exception as error:  # The errors of ONNX Runtime have no other common base class.
            raise InvalidInputError(f"--extractor {self._path} failed: {error}") from error
        output = output[: len(output) // self._batch_size]
        if output.ndim == 4 and not self._has_channels_last(output):
            output = np.moveaxis(output, 1, -1)
        return np.asarray(output.reshape(-1, output.shape[-1]).mean(axis=0), np.float32)

    def _has_channels_last(self, output: np.ndarray) -> bool:
        """The spatial axes keep the input's aspect ratio. In a tie, the layout is the input's."""
        width, height = self.settings.image_size
        ratios = np.divide(output.shape[1:3], output.shape[2:])
        last_error, first_error = np.abs(np.log(ratios * width / height))
        return self._is_channel_last if last_error == first_error else last_error < first_error


def _read_preprocessing(model_path: Path) -> dict[str, Any]:
    path = model_path.with_name("preprocessor_config.json")
    if not path.exists():
        return {}
    try:
        config = msgspec.json.decode(path.read_bytes(), type=_PreprocessorConfig)
        statistics = (config.image_mean, config.image_std) if config.do_normalize else (0.0, 1.0)
        means, deviations = (tuple(np.broadcast_to(values, 3).tolist()) for values in statistics)
    except (msgspec.DecodeError, ValueError) as error:
        raise InvalidInputError(f"{path} is invalid: {error}") from error
    size = config.crop_size if config.do_center_crop else config.size
    sides = size if isinstance(size, dict) else {"shortest_edge": size}
    image_size = tuple(
        sides.get(name) or sides.get("shortest_edge") for name in ("width", "height")
    )
    settings = {"channel_means": means, "channel_deviations": deviations}
    return settings | ({"image_size": image_size} if all(image_size) else {})


def _check_embedded_weights(path: Path, content: bytes) -> None:
    import onnx  # Its import takes over a second.

    tensors = onnx.load_model_from_string(content).graph.initializer
    if any(tensor.data_location == onnx.TensorProto.EXTERNAL for tensor in tensors):
        raise ValueError(
            "its weights are in another file, which the hash would not cover; join them in "
            f"Python with onnx.save(onnx.load({str(path)!r}), 'joined.onnx')"
        )


def _create_session(path: Path, content: bytes, *, is_verified: bool) -> Any:
    """A pinned file `is_verified`, because it was checked when it was pinned."""
    try:
        if not is_verified:
            _check_embedded_weights(path, content)
        return create_session(content)
    except Exception as error:
        raise InvalidInputError(f"--extractor {path} is no usable ONNX model: {error}") from error
