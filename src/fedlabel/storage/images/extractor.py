"""Computes a feature vector from an image with ONNX Runtime.

All sites must compute equal features, so the preprocessing is part of the stored format.
"""

import hashlib
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from PIL import Image

from fedlabel.core.federation import ExtractorSettings
from fedlabel.errors import InvalidInputError
from fedlabel.storage.images.decoding import compute_display_range, has_one_channel, open_image

_POOLED_OUTPUT_NAMES = ("image_embeds", "pooler_output")
_CHANNEL_COUNTS = (1, 3)
_FATAL_LOG_LEVEL = 4


class Extractor:
    """A model with one float32 input, `[N, C, H, W]` or `[N, H, W, C]`. It is thread-safe.

    It must match `pinned`. Otherwise `overrides` replace the defaults of its `settings`.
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
        self._session = _create_session(path, content)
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
        self.settings = pinned or ExtractorSettings(sha256, **overrides)
        names = [output.name for output in self._session.get_outputs()]
        self._output_name = next((name for name in _POOLED_OUTPUT_NAMES if name in names), names[0])
        self.feature_count = len(self._run_model(np.zeros((*self.settings.image_size[::-1], 1))))

    def compute_features(self, path: Path) -> np.ndarray:
        """Use one core, and one image for each run, so that no batch affects the result."""
        with open_image(path) as image:
            pixels = self._resize_image(image)
            if image.format == "TIFF" and _has_second_page(image):
                raise InvalidInputError(f"{path.name} is a sequence; save each page as a file")
        return self._run_model(pixels)

    def _resize_image(self, image: Image.Image) -> np.ndarray:
        """Return `[height, width, channels]` values from 0 to 1. Nothing is cropped."""
        if has_one_channel(image) and image.mode != "L":
            image, full_scale = Image.fromarray(self._scale_samples(image)), 1
        else:
            is_gray = image.mode == "L" or self._channel_count == 1
            image, full_scale = image.convert("L" if is_gray else "RGB"), 255
        resized = image.resize(self.settings.image_size, Image.Resampling.BILINEAR)
        return np.atleast_3d(np.asarray(resized, np.float32) / full_scale)

    def _scale_samples(self, image: Image.Image) -> np.ndarray:
        samples = np.asarray(image).astype(np.float32)
        samples[np.isinf(samples)] = np.nan
        low, high = self.settings.value_range or compute_display_range(samples)
        scaled = np.nan_to_num((samples - low) / (high - low or 1)).clip(0, 1)
        if self.settings.value_range and not ((scaled > 0) & (scaled < 1)).any():
            raise InvalidInputError(f"no pixel is within value_range, {low:g} to {high:g}")
        return scaled

    def _run_model(self, pixels: np.ndarray) -> np.ndarray:
        means = np.array(self.settings.channel_means[: self._channel_count], np.float32)
        deviations = np.array(self.settings.channel_deviations[: self._channel_count], np.float32)
        values = ((pixels - means) / deviations).astype(np.float32)
        inputs = (values if self._is_channel_last else values.transpose(2, 0, 1))[None]
        try:
            (output,) = self._session.run([self._output_name], {self._input.name: inputs})
        except Exception as error:  # The errors of ONNX Runtime have no other common base class.
            raise InvalidInputError(f"--extractor {self._path} failed: {error}") from error
        if output.ndim == 4 and not self._is_channel_last:
            output = np.moveaxis(output, 1, -1)
        return np.asarray(output.reshape(-1, output.shape[-1]).mean(axis=0), np.float32)


def _has_second_page(image: Image.Image) -> bool:
    """A smaller second image is a thumbnail."""
    size = image.size
    try:
        image.seek(1)
    except EOFError:
        return False
    return image.size == size


def _create_session(path: Path, content: bytes) -> Any:
    try:
        import onnxruntime
    except ModuleNotFoundError as error:
        raise InvalidInputError(
            "--extractor needs ONNX Runtime; run `pip install 'fedlabel[images]'`"
        ) from error
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = 1, _FATAL_LOG_LEVEL
    try:
        tensors = onnx.load_model_from_string(content).graph.initializer
        if any(tensor.data_location == onnx.TensorProto.EXTERNAL for tensor in tensors):
            raise ValueError("its weights are in another file, which the hash would not cover")
        return onnxruntime.InferenceSession(content, options, ["CPUExecutionProvider"])
    except Exception as error:
        raise InvalidInputError(f"--extractor {path} is no usable ONNX model: {error}") from error
