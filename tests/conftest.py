"""Fixtures that every test package can use."""

import os

# Set before NumPy is imported: parallel tests would otherwise oversubscribe the cores.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import pytest

from fedlabel.learning import batching
from tests.support.cluster import create_test_cluster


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


@pytest.fixture
def no_late_picks(monkeypatch):
    """Give a late batch no further picks, as after its first five working days."""
    monkeypatch.setattr(batching, "_LATE_PICK_DAYS", 0)
    monkeypatch.setattr(batching, "compute_pick_limits", batching.compute_pick_limits.__wrapped__)
