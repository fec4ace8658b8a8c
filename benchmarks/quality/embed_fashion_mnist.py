"""Write ResNet-18 embeddings of the 70,000 Fashion-MNIST images as a labeled Parquet table.

It needs torch, safetensors, huggingface_hub and pyarrow, which fedlabel does not all depend on, so
run it in its own environment. The images and labels are by Zalando Research (MIT license), and
Debian ships them as `dataset-fashion-mnist`. The weights are timm's, trained on ImageNet.

Usage: python embed_fashion_mnist.py /usr/share/datasets/fashion-mnist fashion.parquet
"""

import gzip
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from huggingface_hub import hf_hub_download
from safetensors.torch import load_file
from torch.nn import functional

CLASSES = "t_shirt trouser pullover dress coat sandal shirt sneaker bag ankle_boot"
IMAGE_SIZE = 64
FEATURE_COUNT = 128
IMAGENET_MEAN = torch.tensor([0.485, 0.456, 0.406])[:, None, None]
IMAGENET_STD = torch.tensor([0.229, 0.224, 0.225])[:, None, None]


def read_idx_files(directory: Path, suffix: str, header_bytes: int) -> np.ndarray:
    paths = [directory / f"{split}-{suffix}-ubyte.gz" for split in ("train", "t10k")]
    contents = [gzip.decompress(path.read_bytes()) for path in paths]
    return np.concatenate([np.frombuffer(data, np.uint8, offset=header_bytes) for data in contents])


def embed_images(weights: dict[str, torch.Tensor], images: torch.Tensor) -> torch.Tensor:
    """Return the pooled output of the last stage of ResNet-18."""

    def apply_layer(values: torch.Tensor, convolution: str, norm: str, stride: int) -> torch.Tensor:
        kernel = weights[f"{convolution}.weight"]
        values = functional.conv2d(values, kernel, stride=stride, padding=kernel.shape[-1] // 2)
        fields = ("running_mean", "running_var", "weight", "bias")
        return functional.batch_norm(values, *(weights[f"{norm}.{field}"] for field in fields))

    values = functional.interpolate(images / 255, IMAGE_SIZE, mode="bilinear")
    values = apply_layer((values - IMAGENET_MEAN) / IMAGENET_STD, "conv1", "bn1", 2).relu()
    values = functional.max_pool2d(values, 3, stride=2, padding=1)
    for block in (f"layer{stage}.{index}" for stage in range(1, 5) for index in range(2)):
        stride = 2 if f"{block}.downsample.0.weight" in weights else 1
        residual = apply_layer(values, f"{block}.conv1", f"{block}.bn1", stride).relu()
        residual = apply_layer(residual, f"{block}.conv2", f"{block}.bn2", 1)
        if stride == 2:
            values = apply_layer(values, f"{block}.downsample.0", f"{block}.downsample.1", 2)
        values = (values + residual).relu()
    return values.mean(dim=(2, 3))


def main(image_directory: Path, output_path: Path) -> None:
    images = torch.from_numpy(read_idx_files(image_directory, "images-idx3", 16))
    labels = read_idx_files(image_directory, "labels-idx1", 8)
    weights = load_file(hf_hub_download("timm/resnet18.a1_in1k", "model.safetensors"))
    batches = images.reshape(-1, 1, 28, 28).split(250)
    embeddings = torch.cat([embed_images(weights, batch) for batch in batches]).numpy()
    # Unlike PCA, a random projection uses no statistics of the pool and keeps features correlated.
    gaussian = np.random.default_rng(0).normal(size=(embeddings.shape[1], FEATURE_COUNT))
    features = (embeddings @ np.linalg.qr(gaussian).Q).astype(np.float32)
    columns = {
        "features": pa.FixedSizeListArray.from_arrays(features.ravel(), FEATURE_COUNT),
        "label": np.array(CLASSES.split())[labels],
    }
    pq.write_table(pa.table(columns), output_path)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
