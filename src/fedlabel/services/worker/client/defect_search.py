"""Finds the units of a pool that a classifier finds most likely defective.

Workers bound every frame's score, and the classifier then ranks the units that the bounds leave.
Shards that miss the deadline are represented by shortlists: the best units under a linear fit of
the classifier, and the neighbours of the best that it finds there. See journal/defect-list.md.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable

import numpy as np

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.defect_search import (
    Example,
    SearchTarget,
    create_neighbour_scorer,
    create_similarity_classifier,
    fit_component_scorer,
)
from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.model.scorer import Scorer
from fedlabel.services.worker.client.reads import MAX_REPLY_MARGIN_SECONDS, ShardRead, ShardReader
from fedlabel.services.worker.messages import DefectBoundsQuery, DefectQuery
from fedlabel.storage.pool.defect_ranking import UnitBounds, merge_bounds, rank_frames
from fedlabel.storage.pool.hashing import get_shards
from fedlabel.storage.pool.interface import Frame, Pool, PoolView, ScanRequest

SHORTLIST_VALUE_COUNT = 8_000_000
"""Features and embedding columns of all frames of one shortlist."""
_MIN_UNITS_PER_RESULT = 3
_SAMPLE_UNIT_COUNT = 2000
_BIN_COUNT = 512
_SCAN_TIMEOUT_SECONDS = 30.0

UnitRanker = Callable[[np.ndarray], Awaitable[list[Frame]]]
"""Runs `rank_shard_frames` on every shard, for the given units."""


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


async def search_shortlists(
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


async def search_defects(
    pool: Pool,
    reader: ShardReader,
    encoder: Encoder,
    target: SearchTarget,
    limit: int,
    deadline: float,
) -> tuple[list[Frame], float]:
    """Also return the share of the shards that were searched whole by the monotonic `deadline`."""
    manifest = await reader.manifests.read()
    view = PoolView(max(1, manifest.min_sequence), manifest.sequence)
    shard_count, timeout_seconds = manifest.shard_count, deadline - time.monotonic()
    queries = dict.fromkeys(range(shard_count), DefectBoundsQuery(view, target, limit))
    search = ShardRead(shard_count, queries, UnitBounds, timeout_seconds, is_long_running=True)
    parts = await reader.read_shards(manifest, search)
    searched_shards = set(search.results)

    async def rank_units(units: np.ndarray) -> list[Frame]:
        shards = get_shards(units, shard_count)
        queries = {
            index: DefectQuery(view, target, units[shards == index], limit)
            for index in np.unique(shards).tolist()
        }
        read = ShardRead(shard_count, queries, list[Frame], is_long_running=True)
        results = await reader.read_shards(manifest, read)
        searched_shards.difference_update(read.list_unanswered())
        return [frame for frames in results for frame in frames]

    frames = await rank_units((await asyncio.to_thread(merge_bounds, parts, limit)).units)
    coverage = len(searched_shards) / shard_count
    if coverage < 1 and time.monotonic() >= deadline - MAX_REPLY_MARGIN_SECONDS:
        frame_count = max(1, manifest.count_frames())
        classifier = (
            create_similarity_classifier(*target) if isinstance(target, Example) else target
        )
        frames += await search_shortlists(
            pool, rank_units, view, frame_count, encoder, classifier, limit
        )
    return await asyncio.to_thread(rank_frames, frames, target, limit), coverage
