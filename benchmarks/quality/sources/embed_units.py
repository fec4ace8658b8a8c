"""Encode every unit of the `wardrobe` scenario with ResNet-18, and keep all 512 features.

A unit is an image of Fashion-MNIST (Zalando Research, MIT license) with its own random pose and
gain. A defect unit has an image to itself, and a normal image of the pool yields about 11 units.
The test units come from the published test split.
"""

import argparse
import functools
import multiprocessing
from pathlib import Path

import numpy as np
import torch

from benchmarks.quality.sources import embed_images, encoders
from benchmarks.quality.sources.wardrobe import POOL_DEFECT_COUNTS, POOL_UNIT_COUNT, TEST_UNIT_COUNT

_BATCH_SIZE = 200


def draw_sources(images: embed_images.RealImages, is_test: bool) -> np.ndarray:
    """Return the index of each unit's image. The test set has the pool's class distribution."""
    rng, is_candidate = np.random.default_rng(int(is_test)), images.is_test == is_test
    unit_count, parts = TEST_UNIT_COUNT if is_test else POOL_UNIT_COUNT, []
    for name, pool_count in POOL_DEFECT_COUNTS.items():
        rows = np.flatnonzero(is_candidate & (images.labels == images.classes.index(name)))
        parts.append(rng.choice(rows, pool_count * unit_count // POOL_UNIT_COUNT, replace=False))
        is_candidate[rows] = False
    normal_rows = rng.permutation(np.flatnonzero(is_candidate))
    return np.concatenate([*parts, np.resize(normal_rows, unit_count - sum(map(len, parts)))])


def embed_batch(image_directory: Path, seed: int, rows: np.ndarray) -> np.ndarray:
    images, encoder = embed_images.load_inputs("fashion", image_directory)
    views = embed_images.augment_images(torch.from_numpy(images.images[rows]) / 255, seed)
    return encoders.encode_images(encoder, views, embed_images.BASES["fashion"].input_size).numpy()


def write_units(image_directory: Path, output_path: Path, process_count: int) -> None:
    torch.set_num_threads(1)
    images, _ = embed_images.load_inputs("fashion", image_directory)
    rows = np.concatenate([draw_sources(images, is_test) for is_test in (False, True)])
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        batches = enumerate(rows.reshape(-1, _BATCH_SIZE))
        embeddings = pool.starmap(functools.partial(embed_batch, image_directory), batches, 1)
    np.savez_compressed(
        output_path,
        **embed_images.quantize_views(np.concatenate(embeddings)[:, None]),
        classes=images.classes,
        labels=images.labels[rows],
        subtypes=images.labels[rows],
        is_test=images.is_test[rows],
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--images", dest="image_directory", type=Path, required=True)
    parser.add_argument("--processes", dest="process_count", type=int, default=1)
    write_units(**vars(parser.parse_args()))
