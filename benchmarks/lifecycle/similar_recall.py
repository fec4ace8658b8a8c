"""Compares `defects similar` with an exact search, on embeddings of rendered thermal images.

    python -m benchmarks.lifecycle.similar_recall dinov2-small/model.onnx CACHE.npy [POOL_SIZE ...]

The first 13 images have a hot busbar, which no class covers. A pool that is larger than the
rendered one is filled with draws from a Gaussian that is fitted to the other embeddings.
"""

import json
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
from PIL import Image

from benchmarks.support.pack_images import CLASSES, render_pack
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster, SiteSpec
from fedlabel.storage.images.extractor import Extractor
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.tables.frames import FrameBatch

IMAGE_COUNT = 3000
RETURN_COUNT = 13
FILE_ROW_COUNT = 100_000


def compute_embeddings(model: Path, directory: Path) -> np.ndarray:
    extractor = Extractor(model, None)

    def embed_image(index: int) -> np.ndarray:
        generator, path = np.random.default_rng(index), directory / f"{index}.png"
        label = generator.choice(CLASSES, p=[0.96, 0.02, 0.02])
        samples = render_pack("normal" if index < RETURN_COUNT else label, generator)
        if index < RETURN_COUNT:
            row, column = 35 + 24 * generator.integers(3), generator.integers(10, 100)
            samples[row : row + 2, column : column + 48] += 1200
        Image.fromarray(samples).save(path)
        return extractor.compute_features(path)

    with ThreadPoolExecutor(count_usable_cpus()) as executor:
        return np.stack(list(executor.map(embed_image, range(IMAGE_COUNT))))


def encode_rows(features: np.ndarray, start: int) -> bytes:
    frame_ids = pa.array(list(map(str, range(start, start + len(features)))))
    return FrameBatch(frame_ids, features).encode_parquet()


def compare_searches(site, pool: np.ndarray, queries: np.ndarray) -> dict[str, float]:
    """The plain search uses the Euclidean distance of the raw features."""
    squared_norms, recalls = np.einsum("ij,ij->i", pool, pool), {10: [], 100: []}
    for index, query in enumerate(queries):
        exact = np.argsort(squared_norms - 2 * pool @ query)[:100]
        items = site.list_similar(encode_rows(query[None], 0))["items"]
        listed = np.array([int(item["frame_id"]) for item in items])
        for top, values in recalls.items():
            values.append(np.isin(exact[:top], listed[:top]).mean())
        if not index:
            counts = [int(np.sum(rows[:12] < RETURN_COUNT - 1)) for rows in (listed, exact)]
    figures = {f"shared_of_top_{top}": np.mean(values).round(3) for top, values in recalls.items()}
    return {"pool": len(pool), "look_alikes": counts[0], "plain_look_alikes": counts[1]} | figures


def main(model: Path, cache: Path, pool_sizes: list[int]) -> None:
    with tempfile.TemporaryDirectory() as directory:
        if not cache.exists():
            np.save(cache, compute_embeddings(model, Path(directory)))
        rendered, generator = np.load(cache), np.random.default_rng(0)
        queries, pool = np.vstack([rendered[:1], rendered[-19:]]), rendered[1:-19]
        mean, covariance = pool[RETURN_COUNT:].mean(axis=0), np.cov(pool[RETURN_COUNT:].T)
        sites = [SiteSpec(f"site_{index}", 1) for index in range(3)]
        timing = TimingSettings(manual_rounds=True, scoring_deadline_seconds=600)
        spec = ClusterSpec(CLASSES, pool.shape[1], sites, {"timing": timing})
        with LocalCluster.create(Path(directory, "cluster"), spec) as cluster:
            site, stored_count = cluster.create_site_client("site_0"), 0
            for size in [len(pool), *pool_sizes]:
                drawn = generator.multivariate_normal(mean, covariance, size - len(pool))
                pool = np.vstack([pool, drawn.astype(np.float32)])
                for start in range(stored_count, size, FILE_ROW_COUNT):
                    site.upload_frames(encode_rows(pool[start:][:FILE_ROW_COUNT], start))
                stored_count = size
                for _ in range(3):
                    cluster.create_coordinator_client().run_round()
                print(json.dumps(compare_searches(site, pool, queries)), flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), list(map(int, sys.argv[3:])))
