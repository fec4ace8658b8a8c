"""Opens the stores and a backup of commit d8993fb, which wrote format 3 without checksums."""

import contextlib

import numpy as np
import onnxruntime
import pytest

from fedlabel.operations.cluster.local import LocalCluster
from tests.migration.conftest import install_old_program
from tests.support.cluster import wait_until
from tests.support.commands import CLASSES, FEATURE_COUNT, run_command
from tests.support.sites import OperatedSite


def read_answers(site):
    return {item["frame_id"]: item["label"] for item in site.client.list_labels()}


def compute_predictions(site, version):
    session = onnxruntime.InferenceSession(site.client.download_model(version))
    return session.run(None, {session.get_inputs()[0].name: np.eye(FEATURE_COUNT, dtype="f4")})[0]


@pytest.mark.timeout(900)
def test_stores_and_backup_without_checksums_open_whole(tmp_path):
    program = install_old_program(tmp_path, "d8993fb", "0.3.0")
    options = "--directory", tmp_path / "alliance", "--sites", 3, "--manual-rounds", "--workers", 1
    options += "--classes", ",".join(CLASSES), "--feature-count", FEATURE_COUNT
    with contextlib.ExitStack() as cleanup:
        run_command("cluster", "up", *options, program=program)
        cluster = LocalCluster(tmp_path / "alliance")
        cleanup.callback(cluster.stop)
        sites = [OperatedSite(cluster, name, tmp_path) for name in cluster.federation.site_names]
        first, coordinator = sites[0], cluster.create_coordinator_client()
        files = [site.write_frames(seed) for seed, site in enumerate(sites)]
        for site, path in zip(sites, files, strict=True):
            site.client.upload_frames(path)

        def label_and_train():
            for site in sites:
                site.label_queue()
            return coordinator.run_round()["model_version"]

        wait_until(lambda: label_and_train() and all(map(read_answers, sites)), 300)
        for site in sites:
            site.label_queue()  # No version has these labels yet.
        version, answers = first.client.get_model()["version"], list(map(read_answers, sites))
        predictions = compute_predictions(first, version)
        run_command("backup", tmp_path / "backup", *first.options, program=program)

        cluster.stop()
        cluster.start()
        assert list(map(read_answers, sites)) == answers
        np.testing.assert_allclose(compute_predictions(first, version), predictions, atol=1e-5)
        assert wait_until(label_and_train, 300) > version
        for site, path in zip(sites, files, strict=True):
            assert site.client.upload_frames(path)["accepted_count"] == 0
            assert site.run_command("audit")["violations"] == []

        first.erase_nodes()
        first.run_command("restore", tmp_path / "backup")
        cluster.start()
        assert read_answers(first) == answers[0]
        np.testing.assert_allclose(compute_predictions(first, version), predictions, atol=1e-5)
