"""Fixtures that every test package can use."""

import os

# Set before NumPy is imported: parallel tests would otherwise oversubscribe the cores.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import pytest

from tests.support.cluster import create_test_cluster
from tests.support.s3 import S3Server

MAX_RETAINED_FILE_BYTES = 64 * 1024


@pytest.hookimpl(wrapper=True)
def pytest_pycollect_makeitem(collector):
    """Refuse an expected failure that any error, or a pass, would satisfy."""
    result = yield
    for item in result if isinstance(result, list) else []:
        for mark in item.iter_markers("xfail"):
            if not (mark.kwargs.get("strict") and mark.kwargs.get("raises")):
                raise collector.CollectError(f"{item.name}: xfail needs strict=True and raises=")
    return result


@pytest.fixture(scope="module", autouse=True)
def delete_large_files(tmp_path_factory):
    """Free the disk after each module, whose clusters take about 1 GB each. Logs are kept."""
    yield
    for path in tmp_path_factory.getbasetemp().rglob("*"):
        is_data_file = path.is_file() and path.suffix not in (".log", ".jsonl")
        if is_data_file and path.lstat().st_size > MAX_RETAINED_FILE_BYTES:
            path.unlink()


@pytest.fixture
def stopped_cluster(tmp_path):
    """The files of a three-site cluster. Nodes that the test starts are stopped afterwards."""
    cluster = create_test_cluster(tmp_path)
    yield cluster
    cluster.stop()


@pytest.fixture(scope="module")
def running_cluster(tmp_path_factory):
    """A running three-site cluster that the tests of one module share."""
    with create_test_cluster(tmp_path_factory.mktemp("running")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    """A running S3 server that the tests of one module share."""
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        yield server
