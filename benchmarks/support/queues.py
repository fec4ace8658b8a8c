"""Labeling queues with known content."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from fedlabel.services.site.assignments import Assignment, create_assignments, format_assignment_id
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.etcd import open_store


def queue_frames(cluster, site_name, frame_ids, **frame_fields):
    """Queue one assignment for each of `frame_ids`, as a committed round would."""
    generator, feature_count = np.random.default_rng(0), cluster.federation.feature_count
    assignments = []
    for frame_id in frame_ids:
        features = generator.standard_normal(feature_count, np.float32)
        frame = Frame(
            hash_unit(frame_id, frame_fields.get("group_id")), frame_id, features, **frame_fields
        )
        assignments.append(Assignment(format_assignment_id(frame.unit), frame, "queued", 0, 1))

    async def store_assignments():
        config = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site_name)[0]]
        async with open_store(config) as store:
            await create_assignments(store, assignments)

    # Playwright's synchronous API runs an event loop in the calling thread.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(asyncio.run, store_assignments()).result()
