"""Exports a classifier as an ONNX model that takes raw features."""

import numpy as np
from onnx import NodeProto, TensorProto, helper, numpy_helper

from fedlabel.model.classifier import Classifier
from fedlabel.model.encoder import MAX_STANDARDIZED, Encoder

INPUT_NAME = "features"
OUTPUT_NAME = "probabilities"
_OPSET_VERSION = 17
_IR_VERSION = 8


class _GraphBuilder:
    def __init__(self) -> None:
        self.nodes: list[NodeProto] = []
        self.initializers: list[TensorProto] = []

    def add_node(
        self, operator: str, *inputs: str | float | np.ndarray, **attributes: object
    ) -> str:
        """Return the name of the node's output. An input is a value name or a float32 constant."""
        names = [value if isinstance(value, str) else self._add_constant(value) for value in inputs]
        node = helper.make_node(operator, names, [f"{operator.lower()}_{len(self.nodes)}"])
        node.attribute.extend(helper.make_attribute(*item) for item in attributes.items())
        self.nodes.append(node)
        return str(node.output[0])

    def _add_constant(self, value: float | np.ndarray) -> str:
        name = f"constant_{len(self.initializers)}"
        self.initializers.append(numpy_helper.from_array(np.asarray(value, np.float32), name))
        return name


def _add_encoder(graph: _GraphBuilder, encoder: Encoder) -> str:
    add_node = graph.add_node
    standardized = add_node("Div", add_node("Sub", INPUT_NAME, encoder.centers), encoder.scales)
    clipped = add_node("Clip", standardized, -MAX_STANDARDIZED, MAX_STANDARDIZED)
    projected = add_node("MatMul", add_node("Asinh", clipped), encoder.projection)
    whitened = add_node("Add", projected, encoder.offsets)
    squared_norms = add_node("ReduceSumSquare", whitened, axes=[1])
    return add_node(
        "Div", whitened, add_node("Sqrt", add_node("Add", squared_norms, encoder.radius**2))
    )


def _add_logits(graph: _GraphBuilder, classifier: Classifier, encoded: str) -> str:
    add_node = graph.add_node
    return add_node("Add", add_node("MatMul", encoded, classifier.weights), classifier.biases)


def export_onnx(classifier: Classifier) -> bytes:
    """Return a model from float32 `[N, feature_count]` to `[N, class_count]` probabilities."""
    builder = _GraphBuilder()
    logits = _add_logits(builder, classifier, _add_encoder(builder, classifier.encoder))
    graph = helper.make_graph(
        [*builder.nodes, helper.make_node("Softmax", [logits], [OUTPUT_NAME], axis=1)],
        "fedlabel",
        [
            helper.make_tensor_value_info(
                INPUT_NAME, TensorProto.FLOAT, ["N", classifier.feature_count]
            )
        ],
        [
            helper.make_tensor_value_info(
                OUTPUT_NAME, TensorProto.FLOAT, ["N", classifier.class_count]
            )
        ],
        builder.initializers,
    )
    model = helper.make_model(
        graph,
        producer_name="fedlabel",
        ir_version=_IR_VERSION,
        opset_imports=[helper.make_opsetid("", _OPSET_VERSION)],
    )
    return bytes(model.SerializeToString())
