"""How much of the scan after a training round could bounds skip? See journal/incremental-scans.md.

    python -m experiments.scan.shortlists

The scorers and tails are those of consecutive scheduled batches. Only the tails are asked of each
design, with their thresholds known in advance, although a round also needs the whole histogram.
"""

import itertools
from unittest import mock

import numpy as np

from fedlabel.learning.model.encoder import encode_features
from fedlabel.tools.benchmark.rounds import run_benchmark
from fedlabel.tools.benchmark.setup import BenchmarkSettings
from fedlabel.tools.benchmark.verification import RoundVerifier
from fedlabel.tools.benchmark.workload import Workload, generate_batch

WORKLOAD = Workload(6_000_000, site_count=3)
SAMPLE_ROWS = 300_000


def record_scans():
    scans, check_picks = [], RoundVerifier.check_picks

    async def record_and_check(verifier, log):
        scans.append((verifier.scorer, log.reservations[0].query.tails))
        return await check_picks(verifier, log)

    settings = BenchmarkSettings(60, has_reply_delays=False)
    with mock.patch.object(RoundVerifier, "check_picks", record_and_check):
        run_benchmark(WORKLOAD, settings, lambda _: None)
    return scans


def measure_costs(old, new, tails, features, starts):
    """Return each design's products, relative to a full scan."""
    encoded, sizes = encode_features(new.encoder, features), np.diff(starts, append=len(features))
    old_scores = np.maximum.reduceat((encoded @ old.weights + old.biases).max(axis=1), starts)
    # Frames have norm 1, so no output exceeds that of the nearest old stratum by more than this.
    distances = np.linalg.norm(new.weights[:, :, None] - old.weights[:, None], axis=0)
    slack = (distances + new.biases[:, None] - old.biases).min(axis=1)
    # The bands of distance read only the last column, so they need no product.
    thresholds = (tails.min_scores - new.score_offsets) / new.score_gains
    thresholds[~new.weights[:-1].any(axis=0)] = np.inf
    is_listed = old_scores >= (thresholds - slack).min()
    centers = np.add.reduceat(encoded, starts) / sizes[:, None]
    offsets = np.linalg.norm(encoded - np.repeat(centers, sizes, axis=0), axis=1)
    radii = np.maximum.reduceat(offsets, starts)[:, None] * np.linalg.norm(new.weights, axis=0)
    is_reachable = (centers @ new.weights + new.biases + radii >= thresholds).any(axis=1)
    return {
        "shortlist from the last scores": sizes[is_listed].sum() / len(features),
        "one ball for each clip": (len(sizes) + sizes[is_reachable].sum()) / len(features),
        "only the changed strata": np.mean(distances.min(axis=1) > 0),
        "only the units that the hash samples": tails.rates.max(),
    }


def main() -> None:
    batch = generate_batch(WORKLOAD, 0, SAMPLE_ROWS)
    starts = np.unique(batch.group_ids.cast("int64").to_numpy(), return_index=True)[1]
    scans = record_scans()
    costs = [
        measure_costs(old, new, tails, batch.features, starts)
        for (old, _), (new, tails) in itertools.pairwise(scans)
        if not np.array_equal(old.weights, new.weights)
    ]
    print(f"{len(scans)} rounds with picks, {len(costs)} changes of the scorer")
    for name in costs[0]:
        best, median, worst = np.quantile([cost[name] for cost in costs], [0, 0.5, 1])
        print(f"{name}: best {best:.2f}, median {median:.2f}, worst {worst:.2f}")


if __name__ == "__main__":
    main()
