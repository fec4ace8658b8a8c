"""Raw HTTP requests to a local cluster, and queues with known content."""

import functools
import itertools
import json

import urllib3

from benchmarks.support.queues import queue_frames as queue_frames
from fedlabel.errors import EarlyClaimError
from fedlabel.storage.node.clock import ClockSetting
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


def take_slots(cluster, site_name, time, first_expert_index=0):
    """Take a scheduled round's slots from `time` on a fixed clock. Return the clock's new time."""
    expert_count = len(cluster.description.get_site(site_name).expert_tokens)
    indexes = range(first_expert_index, expert_count)
    experts = [cluster.create_site_client(site_name, index) for index in indexes]
    cluster.set_clock(ClockSetting(time))
    for expert in itertools.cycle(experts):
        try:
            if not (claim := expert.claim_assignment(wait=False)):
                break
            expert.save_label(claim["assignment_id"], "normal")
        except EarlyClaimError as error:
            if not error.is_blank:
                cluster.set_clock(ClockSetting(time := time + error.turn_seconds))
    return time


def upload_sample_frames(cluster, directory, row_count=5000):
    for seed, site in enumerate(cluster.description.sites):
        path = write_frames(directory / f"{site.name}.parquet", row_count, seed)
        cluster.create_site_client(site.name).upload_frames(path)
