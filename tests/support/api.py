"""Raw HTTP requests to a local cluster, and queues with known content."""

import functools
import json

import urllib3

from benchmarks.support.queues import queue_frames as queue_frames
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


def finish_queue(cluster, site_name, label="normal"):
    expert = cluster.create_site_client(site_name, 0)
    while claim := expert.claim_assignment():
        expert.save_label(claim["assignment_id"], label)


def upload_sample_frames(cluster, directory, row_count=5000):
    for seed, site in enumerate(cluster.description.sites):
        path = write_frames(directory / f"{site.name}.parquet", row_count, seed)
        cluster.create_site_client(site.name).upload_frames(path)
