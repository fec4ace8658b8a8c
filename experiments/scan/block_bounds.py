"""How much of a scan could bounding balls skip? Not adopted; see journal/block-skipping.md.

    python -m experiments.scan.block_bounds

A block of frames is summarized by the centre and radius of its encoded features. The scorers come
from a simulation of the default strategy, and the threshold from an oracle, which favours skipping.
It uses the maxout scorer that strata replaced, and last ran at commit 3f85cf3.
"""

import tempfile
from pathlib import Path

import numpy as np
from benchmarks.quality.private import run_recorded_simulation
from sklearn.cluster import MiniBatchKMeans

from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.scorer import Scorer, score_encoded
from fedlabel.storage.pool.simd import BLOCK_ROWS
from fedlabel.storage.tables.frames import read_frame_batches
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario

TAIL_FRACTION = 0.002
SCORER_COUNT = 16


def bound_scores(scorer: Scorer, centers: np.ndarray, radii: np.ndarray) -> np.ndarray:
    """Return an upper bound on the score in each ball, by interval arithmetic."""
    outputs = centers @ scorer.weights + scorer.biases
    slack = np.outer(radii, np.linalg.norm(scorer.weights, axis=0))
    starts = np.cumsum(scorer.head_sizes) - scorer.head_sizes
    low, high = (np.maximum.reduceat(outputs + sign * slack, starts, axis=1) for sign in (-1, 1))
    bounds = np.maximum(low * scorer.head_weights, high * scorer.head_weights).sum(axis=1)
    if scorer.margin_weight:
        bounds -= scorer.margin_weight * np.maximum(0, low.max(axis=1) - np.sort(high)[:, -2])
    return np.minimum(bounds, scorer.max_score)


def measure_cost(scorer: Scorer, encoded: np.ndarray, block_ids: np.ndarray) -> float:
    """Return the rows that a pruned scan scores, centres included, relative to a full scan."""
    _, blocks, sizes = np.unique(block_ids, return_inverse=True, return_counts=True)
    centers = np.stack([np.bincount(blocks, column) / sizes for column in encoded.T], axis=1)
    radii = np.zeros(len(sizes))
    np.maximum.at(radii, blocks, np.linalg.norm(encoded - centers[blocks], axis=1))
    scores, bounds = score_encoded(scorer, encoded), bound_scores(scorer, centers, radii)
    assert (scores <= bounds[blocks] + 1e-3).all()
    threshold = np.quantile(scores, 1 - TAIL_FRACTION) - scorer.jitter
    return (len(sizes) + sizes[bounds >= threshold].sum()) / len(encoded)


def main() -> None:
    settings = SyntheticSettings(unit_count=40_000, mean_clip_length=16)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        scenario = generate_scenario(directory, settings, AllianceSettings())
        options = SimulationOptions("in-process")
        _, recorder = run_recorded_simulation(directory, directory / "output", options)
        batches = [
            batch
            for arrival in scenario.arrival_schedule
            for batch in read_frame_batches(directory / arrival.path, scenario.feature_count)
        ]
    scorers = [request.scorer for request in recorder.requests.values()][-SCORER_COUNT:]
    encoded = np.concatenate([encode_features(scorers[-1].encoder, b.features) for b in batches])
    group_ids = np.concatenate([batch.group_ids.to_pylist() for batch in batches])
    clips = np.unique(group_ids, return_inverse=True)[1]
    rng = np.random.default_rng(0)
    stored_rows = np.argsort(np.argsort(rng.permutation(len(clips))[clips]))
    layouts = {
        "storage blocks, ungrouped frames": rng.permutation(len(clips)) // BLOCK_ROWS,
        "storage blocks, clips": stored_rows // BLOCK_ROWS,
        "1,000 k-means clusters": MiniBatchKMeans(1000, random_state=0).fit_predict(encoded),
        "one ball for each clip": clips,
    }
    for layout, block_ids in layouts.items():
        costs = [measure_cost(scorer, encoded, block_ids) for scorer in scorers]
        print(f"{layout}: best {min(costs):.2f}, mean {np.mean(costs):.2f}, worst {max(costs):.2f}")


if __name__ == "__main__":
    main()
