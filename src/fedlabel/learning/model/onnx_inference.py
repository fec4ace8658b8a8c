"""Runs an exported model, so that commands predict with the very file that users deploy."""

from typing import Any

import msgspec
import numpy as np
import onnxruntime

from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.metadata import ModelMetadata

_CHUNK_ROW_COUNT = 1024
_FATAL_LOG_LEVEL = 4


def create_session(content: bytes) -> Any:
    """Return a thread-safe session that computes each run on the calling thread."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = 1, _FATAL_LOG_LEVEL
    return onnxruntime.InferenceSession(content, options, ["CPUExecutionProvider"])


def _decode_metadata(texts: dict[str, str]) -> ModelMetadata:
    try:
        keys = texts.keys() & ModelMetadata.__struct_fields__
        return msgspec.convert(
            {key: msgspec.json.decode(texts[key]) for key in keys}, ModelMetadata
        )
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"the model's metadata is invalid: {error}") from error


class OnnxModel:
    """A file without class names gets the class indices as names."""

    def __init__(self, content: bytes) -> None:
        try:
            self._session = create_session(content)
        except Exception as error:  # The errors of ONNX Runtime have no other common base class.
            raise InvalidInputError("the model is not a valid ONNX file") from error
        header = self._session.get_modelmeta()
        if header.producer_name != "fedlabel":
            raise InvalidInputError(f"the model comes from {header.producer_name!r}, not fedlabel")
        model_input, output = self._session.get_inputs()[0], self._session.get_outputs()[0]
        self._input_name = model_input.name
        self.feature_count: int = model_input.shape[1]
        metadata = _decode_metadata(header.custom_metadata_map)
        classes = metadata.classes or tuple(map(str, range(output.shape[1])))
        self.metadata = msgspec.structs.replace(metadata, classes=classes)

    def predict_probabilities(self, features: np.ndarray) -> np.ndarray:
        """Work in chunks, because an embedding can be much wider than the features."""
        chunks = np.array_split(features, 1 + len(features) // _CHUNK_ROW_COUNT)
        return np.concatenate(
            [self._session.run(None, {self._input_name: chunk})[0] for chunk in chunks]
        )
