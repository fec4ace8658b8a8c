"""Loads the output of `fedlabel simulate` as each site's labels, pool sample and test rows."""

from pathlib import Path
from typing import NamedTuple

import numpy as np
import onnx
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.quality.dataset import Dataset, read_features
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.embedding import Embedding

SAMPLE_COUNT = 20_000


class SiteData(NamedTuple):
    features: np.ndarray
    labels: np.ndarray
    sample: np.ndarray
    sample_truth: np.ndarray
    """For scoring only. A site does not know it."""


def read_last_classifier(output_directory: Path) -> Classifier:
    """Invert `export_onnx`."""
    path = max(output_directory.glob("models/*.onnx"), key=lambda path: int(path.stem))
    graph = onnx.load(path).graph
    constants = {tensor.name: onnx.numpy_helper.to_array(tensor) for tensor in graph.initializer}
    nodes, arrays = list(graph.node), list(constants.values())
    thresholds = tuple(
        float(constants[nodes[index - 2].input[1]])
        for index, node in enumerate(nodes)
        if node.op_type == "Relu"
    )
    has_products = sum(node.op_type == "MatMul" for node in nodes) > 3
    embedding = Embedding(*arrays[:2], *arrays[4:6], thresholds, has_products)
    weights, biases, indicators = arrays[-4:-1]
    return Classifier(embedding, weights[:, 1:], biases[1:], indicators.argmax(axis=1)[1:])


def read_sites(dataset: Dataset, output_directory: Path) -> list[SiteData]:
    labels = pq.read_table(output_directory / "labels.parquet", columns=["frame_id", "label"])
    labels, generator = labels.drop_null(), np.random.default_rng(0)
    parts, unit_counts = [[] for _ in dataset.scenario["sites"]], np.bincount(dataset.sites)
    for arrival in dataset.scenario["arrival_schedule"]:
        path, site = dataset.directory / arrival["path"], arrival["site"]
        features, ids = read_features(path), pq.read_table(path, columns=["frame_id"])[0]
        rows = pc.index_in(ids, labels["frame_id"])
        is_sampled = generator.random(len(ids)) < SAMPLE_COUNT / unit_counts[site]
        labeled = features[rows.is_valid().to_numpy()], labels["label"].take(rows.drop_null())
        sample = features[is_sampled], dataset.get_labels(ids.filter(is_sampled))
        parts[site].append((*labeled, *sample))
    sites = []
    for site_parts in parts:
        features, answers, sample, truth = map(np.concatenate, zip(*site_parts, strict=True))
        order = generator.permutation(len(sample))
        sites.append(SiteData(features, answers.astype(np.int64), sample[order], truth[order]))
    return sites
