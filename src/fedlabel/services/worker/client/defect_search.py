"""Finds the units of a pool that a classifier finds most likely defective.

The classifier costs about 100 times as much as a scan, so in a large pool it sees only shortlists:
the best units under a linear fit of it, and then the neighbours of the best that it found there.
See journal/defect-list.md.
"""

import asyncio
from collections.abc import Awaitable, Callable

import numpy as np

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.defect_search import create_neighbour_scorer, fit_component_scorer
from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.model.scorer import Scorer
from fedlabel.storage.pool.defect_ranking import rank_frames
from fedlabel.storage.pool.interface import Frame, Pool, PoolView, ScanRequest

SHORTLIST_VALUE_COUNT = 8_000_000
"""Features and embedding columns of all frames of one shortlist."""
_EXHAUSTIVE_FACTOR = 5
_MIN_UNITS_PER_RESULT = 3
_SAMPLE_UNIT_COUNT = 2000
_BIN_COUNT = 512
_SCAN_TIMEOUT_SECONDS = 30.0

UnitRanker = Callable[[np.ndarray | None], Awaitable[list[Frame]]]
"""Runs `rank_shard_frames` on every shard, for the given units or for all."""


def _choose_tails(edges: np.ndarray, counts: np.ndarray, unit_count: float) -> Tails:
    """Give half of `unit_count` to the highest scores overall, and half to all strata equally."""
    order = np.argsort(-edges, axis=None)
    last = min(int(counts.ravel()[order].cumsum().searchsorted(unit_count / 2)), order.size - 1)
    overall_counts = (counts * (edges >= edges.ravel()[order[last]])).sum(axis=1)
    shares = overall_counts / max(1, overall_counts.sum()) + 1 / len(edges)
    quotas = shares * unit_count / 2
    counts_above = counts[:, ::-1].cumsum(axis=1)[:, ::-1]
    cells = np.arange(len(edges)), np.maximum((counts_above >= quotas[:, None]).sum(axis=1) - 1, 0)
    # Sampling bounds the work when many units have almost the same score.
    return Tails(edges[cells], np.minimum(1, 2 * quotas / np.maximum(1, counts_above[cells])))


async def list_shortlist(pool: Pool, view: PoolView, scorer: Scorer, count: float) -> np.ndarray:
    """Return about `count` of the best units under `scorer`."""
    request = ScanRequest(view, scorer, np.zeros(0, np.uint64), _SCAN_TIMEOUT_SECONDS)
    scan = await pool.scan(request)
    # Encoded frames are unit vectors. The bins are equal angles from each stratum's direction.
    cosines = np.cos(np.linspace(np.pi, 0, _BIN_COUNT, endpoint=False))
    edges = np.outer(np.linalg.norm(scorer.weights, axis=0), cosines) + scorer.biases[:, None]
    edges = edges.astype(np.float32)
    tails = _choose_tails(edges, await scan.count_bins(edges), count)
    return (await scan.list_candidates(tails, salt=0, has_features=False)).units


async def search_defects(
    pool: Pool,
    rank_units: UnitRanker,
    view: PoolView,
    frame_count: int,
    encoder: Encoder,
    classifier: Classifier,
    limit: int,
) -> list[Frame]:
    """Return the most defective frame of each of the `limit` best units, best first.

    `encoder` must be the one that rounds use, because any other makes workers encode every frame.
    """
    embedding = classifier.embedding
    max_frame_count = SHORTLIST_VALUE_COUNT / (embedding.feature_count + embedding.output_count)
    if frame_count <= _EXHAUSTIVE_FACTOR * max_frame_count:
        return await asyncio.to_thread(rank_frames, await rank_units(None), classifier, limit)
    unit_count = await pool.count_units(view)
    sample = await pool.sample_features(view, min(1, _SAMPLE_UNIT_COUNT / max(1, unit_count)), 0)
    if not len(sample):
        return []
    count = max(_MIN_UNITS_PER_RESULT * limit, max_frame_count * unit_count / frame_count)
    scorer = await asyncio.to_thread(fit_component_scorer, encoder, classifier, sample)
    units = await list_shortlist(pool, view, scorer, count)
    best = await asyncio.to_thread(rank_frames, await rank_units(units), classifier, limit)
    is_curved = embedding.has_products or embedding.outlier_thresholds or classifier.kernel_term
    if not best or not is_curved:
        return best
    scorer = create_neighbour_scorer(encoder, np.stack([frame.features for frame in best]))
    neighbours = np.setdiff1d(await list_shortlist(pool, view, scorer, count), units)
    found = best + await rank_units(neighbours)
    return await asyncio.to_thread(rank_frames, found, classifier, limit)
