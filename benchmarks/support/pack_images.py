"""Directories of rendered 16-bit thermal images with known classes."""

import numpy as np
from PIL import Image

CLASSES = ("normal", "hot_spot", "cold_cell")


def render_pack(label, generator):
    """Return 160 by 120 temperatures in 0.01 K: 24 warm cells, sensor noise and a dead pixel."""
    cells = generator.normal(generator.uniform(6, 10), 0.4, (4, 6))
    if label == "cold_cell":
        cells.flat[generator.integers(24)] -= generator.uniform(10, 14)
    kelvins = np.pad(np.kron(cells, np.pad(np.ones((20, 20)), 2)), [(12, 12), (8, 8)])
    if label == "hot_spot":
        offsets = np.indices(kelvins.shape).T - generator.uniform(20, [100, 140])
        kelvins += 12 * np.exp(-(offsets**2).sum(axis=2).T / 50)
    kelvins += generator.normal(generator.uniform(290, 300), 0.05, kelvins.shape)
    kelvins[7, 9] = 0
    return (100 * kelvins).astype(np.uint16)


def write_packs(directory, pack_count, seed):
    """Write one PNG and one TIFF image of each pack. Return each pack's first path and label."""
    generator, labels = np.random.default_rng(seed), {}
    for index, label in enumerate(generator.choice(CLASSES, pack_count, p=[0.6, 0.2, 0.2])):
        pack_directory, samples = directory / f"pack-{index:04}", render_pack(label, generator)
        pack_directory.mkdir(parents=True)
        for name in ("0001.png", "0002.tiff"):
            noise = generator.integers(10, size=samples.shape, dtype=np.uint16)
            Image.fromarray(samples + noise).save(pack_directory / name)
        labels[pack_directory / "0001.png"] = label
    return labels


def write_label_file(path, labels, root):
    rows = [f"{image.relative_to(root)},{label}" for image, label in labels.items()]
    path.write_text("\n".join(["frame_id,label", *rows]))
