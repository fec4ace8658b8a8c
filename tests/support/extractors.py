"""Small ONNX extractors."""

import onnx

from fedlabel.storage.images.extractor import Extractor

_UNNORMALIZED = {"channel_means": (0, 0, 0), "channel_deviations": (1, 1, 1)}
_POOLING_GRAPH = """
    pool (float[N, 1, 48, 64] image) => (float[N, 8] features) {
        negated = Neg(image)
        both = Concat<axis = 1>(image, negated)
        means = GlobalAveragePool(both)
        centered = Sub(both, means)
        extremes = MaxPool<kernel_shape = [24, 32], strides = [24, 32]>(centered)
        features = Flatten(extremes)
    }
"""


def write_extractor(path, graph=_POOLING_GRAPH, version=1):
    """By default, the features are the extremes of each quadrant. `version` changes the hash."""
    path.parent.mkdir(parents=True, exist_ok=True)
    header = f'<ir_version: 8, opset_import: ["" : 17], model_version: {version}>'
    onnx.save(onnx.parser.parse_model(header + graph), path)
    return path


def create_extractor(directory, shape="N, 1, 6, 6", operator="Flatten", **settings):
    output_shape = "N, D" if operator == "Flatten" else shape
    graph = f"g (float[{shape}] x) => (float[{output_shape}] y) {{ y = {operator}(x) }}"
    path = write_extractor(directory / "extractor.onnx", graph)
    return Extractor(path, None, **_UNNORMALIZED | settings)
