"""Exports a classifier as an ONNX model that takes raw features."""

import importlib.util
import json
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from fedlabel.learning.model.classifier import Classifier, KernelTerm
from fedlabel.learning.model.embedding import (
    DIRECTION_GAIN,
    MAX_STANDARDIZED,
    NORM_OFFSET,
    OUTLIER_GAIN,
    SQUARED_RADIUS,
    Embedding,
    compute_squared_norms,
    create_product_terms,
)

INPUT_NAME = "features"
OUTPUT_NAME = "probabilities"
_OPSET_VERSION = 17
_IR_VERSION = 8


def _load_messages() -> Any:
    """Load onnx's generated protobuf module without its package.

    Importing the package holds the GIL for over a second, which would stall a server's requests.
    """
    package: Any = importlib.util.find_spec("onnx")
    path = Path(package.origin).with_name("onnx_ml_pb2.py")
    spec: Any = importlib.util.spec_from_file_location("onnx.onnx_ml_pb2", path)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module


_messages = _load_messages()


class _GraphBuilder:
    def __init__(self) -> None:
        self.graph = _messages.GraphProto(name="fedlabel")

    def add_node(
        self, operator: str, *inputs: str | float | np.ndarray, **attributes: int | list[int]
    ) -> str:
        """Return the name of the node's output. An input is a value name or a float32 constant."""
        names = [value if isinstance(value, str) else self._add_constant(value) for value in inputs]
        output = f"{operator.lower()}_{len(self.graph.node)}"
        node = self.graph.node.add(op_type=operator, input=names, output=[output])
        for name, value in attributes.items():
            if isinstance(value, list):
                node.attribute.add(name=name, type="INTS", ints=value)
            else:
                node.attribute.add(name=name, type="INT", i=value)
        return output

    def _add_constant(self, value: float | np.ndarray) -> str:
        name, array = f"constant_{len(self.graph.initializer)}", np.asarray(value, "<f4")
        self.graph.initializer.add(
            name=name,
            dims=array.shape,
            data_type=_messages.TensorProto.FLOAT,
            raw_data=array.tobytes(),
        )
        return name


def _add_embedding(graph: _GraphBuilder, embedding: Embedding) -> str:
    add_node = graph.add_node
    standardized = add_node("Div", add_node("Sub", INPUT_NAME, embedding.centers), embedding.scales)
    clipped = add_node("Clip", standardized, -MAX_STANDARDIZED, MAX_STANDARDIZED)
    compressed = add_node("Asinh", clipped)
    projected = add_node("MatMul", compressed, embedding.projection)
    whitened = add_node("Add", projected, embedding.offsets)
    squares = add_node("Add", add_node("ReduceSumSquare", whitened, axes=[1]), SQUARED_RADIUS)
    columns = [
        add_node("Mul", whitened, add_node("Div", DIRECTION_GAIN, add_node("Sqrt", squares))),
    ]
    if embedding.has_products:
        first, second, means, gains = create_product_terms(embedding.feature_count)
        identity = np.eye(embedding.feature_count)
        factors = [add_node("MatMul", columns[0], identity[:, pair]) for pair in (first, second)]
        columns.append(add_node("Mul", add_node("Sub", add_node("Mul", *factors), means), gains))
    for threshold in embedding.outlier_thresholds:
        excess = add_node("Mul", add_node("Sub", compressed, threshold), np.sign(threshold))
        columns.append(add_node("Mul", add_node("Tanh", add_node("Relu", excess)), OUTLIER_GAIN))
    columns.append(add_node("Sub", NORM_OFFSET, add_node("Div", SQUARED_RADIUS, squares)))
    return add_node("Concat", *columns, axis=1)


def _add_kernel_term(graph: _GraphBuilder, term: KernelTerm) -> str:
    add_node, points = graph.add_node, _add_embedding(graph, term.embedding)
    squared_norms = add_node("ReduceSumSquare", points, axes=[1])
    squared_norms = add_node("Add", squared_norms, compute_squared_norms(term.landmarks).T)
    exponents = add_node("Sub", add_node("MatMul", points, 2 * term.landmarks.T), squared_norms)
    similarities = add_node("Exp", add_node("Mul", exponents, term.gamma))
    columns = add_node("Concat", points, similarities, axis=1)
    return add_node("MatMul", columns, np.pad(term.weights, ((0, 0), (1, 0))))


def _add_probabilities(graph: _GraphBuilder, classifier: Classifier, embedded: str) -> str:
    add_node = graph.add_node
    products = add_node("MatMul", embedded, np.pad(classifier.weights, ((0, 0), (1, 0))))
    if classifier.kernel_term:
        products = add_node("Add", products, _add_kernel_term(graph, classifier.kernel_term))
    softmax = add_node("Softmax", add_node("Add", products, np.append(0, classifier.biases)))
    return add_node("Min", add_node("MatMul", softmax, classifier.create_class_indicators()), 1.0)


def _describe_matrix(name: str, column_count: int) -> dict[str, object]:
    shape = {"dim": [{"dim_param": "N"}, {"dim_value": column_count}]}
    return {
        "name": name,
        "type": {"tensor_type": {"elem_type": _messages.TensorProto.FLOAT, "shape": shape}},
    }


def export_onnx(classifier: Classifier) -> bytes:
    """Return a model from float32 `[N, feature_count]` to `[N, class_count]` probabilities."""
    builder = _GraphBuilder()
    output = _add_probabilities(builder, classifier, _add_embedding(builder, classifier.embedding))
    graph = builder.graph
    graph.node.add(op_type="Identity", input=[output], output=[OUTPUT_NAME])
    graph.input.add(**_describe_matrix(INPUT_NAME, classifier.feature_count))
    graph.output.add(**_describe_matrix(OUTPUT_NAME, classifier.class_count))
    model = _messages.ModelProto(
        graph=graph,
        producer_name="fedlabel",
        ir_version=_IR_VERSION,
        opset_import=[{"domain": "", "version": _OPSET_VERSION}],
    )
    return bytes(model.SerializeToString())


def add_metadata(content: bytes, key: str, value: object) -> bytes:
    """Return the ONNX file `content` with `value`, unless it is empty, as JSON under `key`."""
    if not value and value != 0:
        return content
    model = _messages.ModelProto.FromString(content)
    model.metadata_props.add(key=key, value=json.dumps(msgspec.to_builtins(value)))
    return bytes(model.SerializeToString())
