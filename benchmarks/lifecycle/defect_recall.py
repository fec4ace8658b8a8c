"""Compares the shortlists of `defects list` with the classifier applied to every frame.

Usage: python -m benchmarks.lifecycle.defect_recall RUN_DIRECTORY

Each pool is a scenario's frames. The shortlist shrinks to the share that it has of 40M frames, but
to no less than `MIN_SHORTLIST_COUNT` units, while the top stays at 100: a harder case than 40M.
"""

import asyncio
import sys

from benchmarks.lifecycle.record_runs import convert_features, iterate_files, load_runs
from fedlabel.learning.model.encoder import create_encoder
from fedlabel.services.worker.client import defect_search
from fedlabel.storage.pool.defect_ranking import rank_shard_frames
from fedlabel.storage.pool.interface import PoolView
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.tables.frames import FrameBatch

MAX_FRAME_COUNT = 1_000_000
MIN_SHORTLIST_COUNT = 1500
TOP_COUNT = 100


async def measure_agreement(pool, frame_count, classifier):
    """Return the agreement after the first shortlist, and at the end."""
    view, embedding = PoolView(1, await pool.get_sequence()), classifier.embedding
    width, results = embedding.feature_count + embedding.output_count, []
    scaled_count = 8_000_000 * frame_count / 40e6
    defect_search.SHORTLIST_VALUE_COUNT = max(scaled_count, MIN_SHORTLIST_COUNT * width)

    async def rank_units(units):
        results.append(rank_shard_frames(pool.segments, view, classifier, units, TOP_COUNT))
        return results[-1]

    found = await defect_search.search_shortlists(
        pool, rank_units, view, frame_count, create_encoder(embedding), classifier, TOP_COUNT
    )
    expected = {frame.unit for frame in await rank_units(None)}
    return [len(expected & {frame.unit for frame in frames}) for frames in (results[0], found)]


for name, run in load_runs(sys.argv[1]):
    pool, frame_count = MemoryPool(run["features"].shape[1]), 0
    for _, table in iterate_files(run["scenario"]):
        columns = {key: table[key].combine_chunks() for key in table.column_names}
        ids = [
            columns[key].cast("string") if key in columns else None
            for key in ("frame_id", "group_id")
        ]
        frame_count += pool.ingest(
            FrameBatch(ids[0], convert_features(table), ids[1])
        ).accepted_count
        if frame_count > MAX_FRAME_COUNT:
            break
    agreements = {
        version: asyncio.run(measure_agreement(pool, frame_count, run["classifiers"][version]))
        for version in (3, run["last_good_version"], max(run["classifiers"]))
    }
    print(f"{name}: {frame_count:,} frames of {run['features'].shape[1]} features: {agreements}")
