"""Runs the ONNX files that `fedlabel simulate` writes."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import onnx.utils
import onnxruntime

from fedlabel.tools.simulation.reference import split_rows

Transform = Callable[[np.ndarray], np.ndarray]


def load_model(source: Path | bytes) -> Transform:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(source, options)
    name = session.get_inputs()[0].name
    return lambda features: np.concatenate(
        [session.run(None, {name: chunk})[0] for chunk in split_rows(features)]
    )


def load_embedding(path: Path) -> Transform:
    """Return the part of a model that precedes the last `MatMul` before its `Softmax`."""
    model = onnx.shape_inference.infer_shapes(onnx.load(path))
    operators = [node.op_type for node in model.graph.node]
    nodes = model.graph.node[: operators.index("Softmax")]
    *_, head = (node for node in nodes if node.op_type == "MatMul")
    part = onnx.utils.Extractor(model).extract_model([model.graph.input[0].name], head.input[:1])
    return load_model(part.SerializeToString())
