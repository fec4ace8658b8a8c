"""Raw HTTP requests to a local cluster, and queues with known content."""

import asyncio
import functools
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import urllib3

from fedlabel.services.site.assignments import Assignment, create_assignments, format_assignment_id
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.etcd import open_store
from tests.support.commands import write_frames


@functools.lru_cache(maxsize=1)
def _get_pools(ca_file):
    return urllib3.PoolManager(ca_certs=str(ca_file), retries=False, timeout=60)


def send_request(cluster, method, url, token=None, body=None, headers=None):
    """Send one request without retries. A dictionary `body` is sent as JSON."""
    headers = ({"Authorization": f"Bearer {token}"} if token else {}) | (headers or {})
    data = json.dumps(body) if isinstance(body, dict) else body
    # A server closes the connection after a body that it refuses, so none is reused after a body.
    headers |= {} if body is None else {"Connection": "close"}
    return _get_pools(cluster.ca_file).urlopen(method, url, body=data, headers=headers)


def queue_frames(cluster, site_name, frame_ids, image_uri=None):
    """Queue one assignment for each of `frame_ids`, as a committed round would."""
    generator, feature_count = np.random.default_rng(0), cluster.federation.feature_count
    assignments = []
    for frame_id in frame_ids:
        features = generator.standard_normal(feature_count, np.float32)
        frame = Frame(hash_unit(frame_id, None), frame_id, features, image_uri=image_uri)
        assignments.append(Assignment(format_assignment_id(frame.unit), frame, "queued", 0, 1))

    async def store_assignments():
        config = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site_name)[0]]
        async with open_store(config) as store:
            await create_assignments(store, assignments)

    # Playwright's synchronous API runs an event loop in the calling thread.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(asyncio.run, store_assignments()).result()


def upload_sample_frames(cluster, directory, row_count=5000):
    for seed, site in enumerate(cluster.description.sites):
        path = write_frames(directory / f"{site.name}.parquet", row_count, seed)
        cluster.create_site_client(site.name).upload_frames(path)
