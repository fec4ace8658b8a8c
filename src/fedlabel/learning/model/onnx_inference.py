"""Runs an exported model, so that commands predict with the very file that users deploy."""

import json

import msgspec
import numpy as np
import onnx
from onnx.reference import ReferenceEvaluator

from fedlabel.core.federation import ExtractorSettings
from fedlabel.errors import InvalidInputError

CLASSES_KEY = "classes"
EXTRACTOR_KEY = "extractor"
FEATURE_NAMES_KEY = "feature_names"
FORMER_CLASSES_KEY = "former_class_names"
THRESHOLD_KEY = "threshold"
VERSION_KEY = "version"


def add_metadata(content: bytes, key: str, value: object) -> bytes:
    """Return the ONNX file `content` with `value`, unless it is empty, as JSON under `key`."""
    if not value and value != 0:
        return content
    model = onnx.load_model_from_string(content)
    model.metadata_props.add(key=key, value=json.dumps(msgspec.to_builtins(value)))
    return bytes(model.SerializeToString())


class OnnxModel:
    """A file without class names gets the class indices as names."""

    def __init__(self, content: bytes) -> None:
        try:
            onnx.checker.check_model(content)
        except (ValueError, onnx.checker.ValidationError) as error:
            raise InvalidInputError("the model is not a valid ONNX file") from error
        model = onnx.load_model_from_string(content)
        if model.producer_name != "fedlabel":
            raise InvalidInputError(f"the model comes from {model.producer_name!r}, not fedlabel")
        self._input_name = model.graph.input[0].name
        self._evaluator = ReferenceEvaluator(model)
        self.feature_count: int = model.graph.input[0].type.tensor_type.shape.dim[1].dim_value
        class_count = model.graph.output[0].type.tensor_type.shape.dim[1].dim_value
        metadata = {entry.key: entry.value for entry in model.metadata_props}
        self.feature_names = tuple(map(str, json.loads(metadata.get(FEATURE_NAMES_KEY, "[]"))))
        self.extractor: ExtractorSettings | None = msgspec.json.decode(
            metadata.get(EXTRACTOR_KEY, "null"), type=ExtractorSettings | None
        )
        self.former_names: dict[str, str] = json.loads(metadata.get(FORMER_CLASSES_KEY, "{}"))
        self.threshold: float | None = json.loads(metadata.get(THRESHOLD_KEY, "null"))
        names = json.loads(metadata.get(CLASSES_KEY, "[]"))
        self.classes = [str(name) for name in names or range(class_count)]

    def predict_probabilities(self, features: np.ndarray) -> np.ndarray:
        (probabilities,) = self._evaluator.run(None, {self._input_name: features})
        return np.asarray(probabilities)
