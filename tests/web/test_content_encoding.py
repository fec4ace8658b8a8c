"""A compressed request body counts only if its stream is complete."""

import gzip
import zlib

import numpy as np
import pytest

from tests.support.api import send_request
from tests.support.cluster import FEATURE_COUNT, create_test_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = create_test_cluster(tmp_path_factory.mktemp("encoding"))
    try:
        cluster.start(cluster.find_nodes(site="site_0"))
        yield cluster
    finally:
        cluster.stop()


def format_rows(seed):
    features = np.random.default_rng(seed).normal(size=(5000, FEATURE_COUNT))
    lines = ["frame_id," + ",".join(f"f{index}" for index in range(FEATURE_COUNT))]
    lines += [f"{seed}-{index}," + ",".join(map(str, row)) for index, row in enumerate(features)]
    return "\n".join(lines).encode()


def upload_body(cluster, body, encoding):
    site = cluster.description.get_site("site_0")
    headers = {"Content-Encoding": encoding}
    url = f"{site.urls[0]}/v1/frames"
    return send_request(cluster, "POST", url, site.operator_token, body, headers)


def compress_members(data):
    return gzip.compress(data[:100_001]) + gzip.compress(data[100_001:])


@pytest.mark.parametrize(
    ("seed", "encoding", "compress"),
    [
        (0, "gzip", gzip.compress),
        (1, "gzip", compress_members),
        (2, "deflate", zlib.compress),
        (3, "identity", gzip.compress),
    ],
)
def test_truncated_stream_stores_nothing(cluster, seed, encoding, compress):
    body = compress(format_rows(seed))
    for byte_count in len(body) // 2, len(body) - 1:
        reply = upload_body(cluster, body[:byte_count], encoding)
        assert reply.status == 400 and b"truncated" in reply.data.lower()
    result = upload_body(cluster, body, encoding).json()
    assert result["accepted_count"] == result["ungrouped_count"] == 5000


def test_unknown_encoding_is_refused(cluster):
    assert upload_body(cluster, b"frame_id", "compress").status == 415
