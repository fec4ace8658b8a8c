"""Image files, and the features that an ONNX model computes from them."""
