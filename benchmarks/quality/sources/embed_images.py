"""Write an embedding base: two encoded views of each source image, quantized to 8 bits.

The `fashion` bases read Fashion-MNIST (Zalando Research, MIT license) as Debian's
`dataset-fashion-mnist` ships it. The first view is the image itself, and the published test split
gives the test sources. The other bases are rendered, and a quarter of their packs are test sources.
"""

import argparse
import functools
import gzip
import multiprocessing
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch.nn import functional

from benchmarks.quality.sources import encoders, thermal

_BATCH_SIZE = 100
_FASHION_CLASSES = "t_shirt trouser pullover dress coat sandal shirt sneaker bag ankle_boot"
_TEST_IMAGE_COUNT = 10_000
_NORMAL_PACK_COUNT = 72_000
_PACK_COUNT_PER_DEFECT = 2_000


class RealImages:
    """The last `_TEST_IMAGE_COUNT` of `images` are the test split."""

    def __init__(self, classes: str, images: np.ndarray, labels: np.ndarray) -> None:
        self.classes, self.labels, self.images = classes.split(), labels, images
        self.is_test = np.arange(len(labels)) >= len(labels) - _TEST_IMAGE_COUNT

    def create_views(self, rows: slice) -> tuple[list[torch.Tensor], np.ndarray]:
        """Return two views of each source in `rows`, and the sources' subtypes."""
        images = torch.from_numpy(self.images[rows]) / 255
        return [images, augment_images(images, rows.start)], self.labels[rows]


class RenderedPacks:
    def __init__(self, is_cylindrical: bool) -> None:
        self.classes, self._is_cylindrical = thermal.CLASSES, is_cylindrical
        counts = [_NORMAL_PACK_COUNT] + [_PACK_COUNT_PER_DEFECT] * (len(self.classes) - 1)
        self.labels = np.repeat(np.arange(len(counts)), counts)
        self.is_test = np.arange(len(self.labels)) % 4 == 0

    def create_views(self, rows: slice) -> tuple[list[torch.Tensor], np.ndarray]:
        labels, seed = torch.from_numpy(self.labels[rows]), rows.start + self._is_cylindrical
        packs = thermal.draw_packs(labels, self._is_cylindrical, seed)
        return [thermal.render_packs(packs, index) for index in range(2)], packs.layouts.numpy()


def augment_images(images: torch.Tensor, seed: int) -> torch.Tensor:
    """Mirror half of `images`, and change angle (8°), zoom (10%), position (4%) and gain (20%)."""
    generator = torch.Generator().manual_seed(seed)
    mirror, angle, zoom, x, y, gain = 2 * torch.rand((6, len(images)), generator=generator) - 1
    angle, zoom, mirror = (8 * angle).deg2rad(), 1 + 0.1 * zoom, torch.where(mirror < 0, -1, 1)
    cosine, sine = zoom * angle.cos(), zoom * angle.sin()
    matrices = torch.stack([mirror * cosine, -sine, 0.08 * x, mirror * sine, cosine, 0.08 * y], 1)
    grid = functional.affine_grid(matrices.view(-1, 2, 3), images.shape, align_corners=False)
    moved = functional.grid_sample(images, grid, padding_mode="border", align_corners=False)
    return (moved * (1 + 0.2 * gain.view(-1, 1, 1, 1))).clamp(0, 1)


def read_fashion_mnist(directory: Path) -> RealImages:
    def read_splits(suffix: str, header_bytes: int) -> np.ndarray:
        paths = [directory / f"{split}-{suffix}-ubyte.gz" for split in ("train", "t10k")]
        contents = [gzip.decompress(path.read_bytes())[header_bytes:] for path in paths]
        return np.concatenate([np.frombuffer(content, np.uint8) for content in contents])

    images = read_splits("images-idx3", 16).reshape(-1, 1, 28, 28)
    return RealImages(_FASHION_CLASSES, images, read_splits("labels-idx1", 8))


class BaseSettings(NamedTuple):
    load_sources: Callable[[Path], RealImages | RenderedPacks]
    model_name: str
    input_size: int
    feature_count: int
    """Below the encoder's width, embeddings get a random orthogonal projection. Unlike PCA, it
    uses no statistics of the pool and keeps the features correlated."""


BASES = {
    "fashion": BaseSettings(read_fashion_mnist, encoders.RESNET_18, 64, 128),
    "fashion_dino": BaseSettings(read_fashion_mnist, encoders.DINO_V2, 84, 96),
    "prismatic": BaseSettings(lambda _: RenderedPacks(False), encoders.DINO_V2, 84, 64),
    "prismatic_raw": BaseSettings(lambda _: RenderedPacks(False), encoders.RESNET_18, 64, 512),
    "cylindrical": BaseSettings(lambda _: RenderedPacks(True), encoders.DINO_V2, 84, 128),
}


@functools.cache
def load_inputs(name: str, directory: Path) -> tuple[RealImages | RenderedPacks, encoders.Encoder]:
    return BASES[name].load_sources(directory), encoders.load_encoder(BASES[name].model_name)


def embed_batch(name: str, directory: Path, start: int) -> tuple[np.ndarray, np.ndarray]:
    sources, encoder = load_inputs(name, directory)
    views, subtypes = sources.create_views(slice(start, start + _BATCH_SIZE))
    embeddings = [encoders.encode_images(encoder, view, BASES[name].input_size) for view in views]
    return torch.stack(embeddings, dim=1).numpy(), subtypes


def quantize_views(views: np.ndarray) -> dict[str, np.ndarray]:
    """Return 8-bit `codes`, such that `views` is about `codes * scales + offsets`."""
    offsets, scales = views.min(axis=(0, 1)), np.maximum(np.ptp(views, axis=(0, 1)), 1e-6) / 255
    codes = np.rint((views - offsets) / scales).astype(np.uint8)
    return {"codes": codes, "offsets": offsets, "scales": scales}


def write_base(name: str, image_directory: Path, output_path: Path, process_count: int) -> None:
    torch.set_num_threads(1)
    sources, _ = load_inputs(name, image_directory)
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        starts = range(0, len(sources.labels), _BATCH_SIZE)
        batches = pool.map(functools.partial(embed_batch, name, image_directory), starts, 1)
    views, subtypes = map(np.concatenate, zip(*batches, strict=True))
    if BASES[name].feature_count < views.shape[2]:
        gaussian = np.random.default_rng(0).normal(size=(views.shape[2], BASES[name].feature_count))
        views = np.tensordot(views, np.linalg.qr(gaussian).Q.astype(np.float32), 1)
    np.savez_compressed(
        output_path,
        **quantize_views(views),
        classes=sources.classes,
        labels=sources.labels,
        subtypes=subtypes,
        is_test=sources.is_test,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=BASES)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--images", dest="image_directory", type=Path, default=Path())
    parser.add_argument("--processes", dest="process_count", type=int, default=1)
    write_base(**vars(parser.parse_args()))
