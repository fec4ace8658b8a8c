"""Exports a classifier as an ONNX model that takes raw features."""

import json

import msgspec
import numpy as np
from onnx import ModelProto, NodeProto, TensorProto, ValueInfoProto, helper, numpy_helper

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


def _describe_matrix(name: str, column_count: int) -> ValueInfoProto:
    return helper.make_tensor_value_info(name, TensorProto.FLOAT, ["N", column_count])


def export_onnx(classifier: Classifier) -> bytes:
    """Return a model from float32 `[N, feature_count]` to `[N, class_count]` probabilities."""
    builder = _GraphBuilder()
    output = _add_probabilities(builder, classifier, _add_embedding(builder, classifier.embedding))
    graph = helper.make_graph(
        [*builder.nodes, helper.make_node("Identity", [output], [OUTPUT_NAME])],
        "fedlabel",
        [_describe_matrix(INPUT_NAME, classifier.feature_count)],
        [_describe_matrix(OUTPUT_NAME, classifier.class_count)],
        builder.initializers,
    )
    model = helper.make_model(
        graph,
        producer_name="fedlabel",
        ir_version=_IR_VERSION,
        opset_imports=[helper.make_opsetid("", _OPSET_VERSION)],
    )
    return bytes(model.SerializeToString())


def add_metadata(content: bytes, key: str, value: object) -> bytes:
    """Return the ONNX file `content` with `value`, unless it is empty, as JSON under `key`."""
    if not value and value != 0:
        return content
    model = ModelProto.FromString(content)
    model.metadata_props.add(key=key, value=json.dumps(msgspec.to_builtins(value)))
    return bytes(model.SerializeToString())
