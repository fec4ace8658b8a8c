"""A site's estimates through every interface, and after a restore and an erasure."""

import struct

import numpy as np
import pytest
from playwright.sync_api import expect

from fedlabel import Predictor
from fedlabel.errors import ForbiddenError, NotFoundError
from fedlabel.learning.model.onnx_inference import OnnxModel
from fedlabel.storage.node.config import Role
from tests.support.api import send_request, upload_sample_frames
from tests.support.cluster import CLASSES, FEATURE_COUNT, create_test_cluster, wait_until
from tests.support.commands import create_labeled_table, run_command
from tests.support.pages import check_layout, open_site_dashboard
from tests.support.sites import OperatedSite, find_files

ROW_COUNT = 3000
TABLES = [create_labeled_table(ROW_COUNT, seed) for seed in range(3)]
TRUTH = {row["frame_id"]: row["label"] for table in TABLES for row in table.to_pylist()}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("estimates")
    with create_test_cluster(directory, daily_label_budget=12_000) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def site(cluster):
    upload_sample_frames(cluster, cluster.directory, ROW_COUNT)
    experts = [cluster.create_site_client(f"site_{index}", 0) for index in range(3)]
    site = OperatedSite(cluster, "site_0", cluster.directory)
    with pytest.raises(NotFoundError, match="no round has published"):
        site.client.estimate_quality()
    for _ in range(3):
        assert cluster.create_coordinator_client().run_round()["state"] == "committed"
        for expert in experts:
            while claim := expert.claim_assignment():
                expert.save_label(claim["assignment_id"], TRUTH[claim["frame_id"]])
    return site


def test_every_interface_shows_the_estimates_beside_the_site_alone(site, page):
    estimate = site.client.estimate_quality()
    assert site.run_command("quality", "estimate") == estimate
    alarms = site.client.list_defects(ROW_COUNT)["items"]
    alarm_count = sum(item["prediction"] != "normal" for item in alarms)
    assert estimate["pack_count"] == ROW_COUNT
    assert estimate["shared"]["alarms_per_1000"] == pytest.approx(alarm_count / 3, abs=0.5)
    assert estimate["alone"]["alarms_per_1000"] == pytest.approx(alarm_count / 3, abs=0.5)
    assert [item["name"] for item in estimate["alone"]["classes"]] == list(CLASSES[1:])
    assert site.client.estimate_quality(threshold=0)["shared"]["alarms_per_1000"] == 1000
    assert site.client.get_quality()["estimates"][0]["shared"] == estimate["shared"]
    assert "false alarms" in run_command("quality", "show", *site.options).stdout
    assert "false alarms in 1,000 packs" in run_command("status", *site.options).stdout
    description = site.cluster.description.get_site(site.name)
    url, token = description.urls[0], description.operator_token
    lower = estimate["shared"]["recall"]["lower"]
    metrics = send_request(site.cluster, "GET", f"{url}/metrics", token).data
    assert f'fedlabel_recall{{bound="lower"}} {lower}'.encode() in metrics
    open_site_dashboard(page, site.cluster, site.name)
    panel = page.get_by_role("region", name=f"Estimates for version {estimate['version']}")
    expect(panel.get_by_role("row", name="Any defect")).to_contain_text(f"({round(lower, 2):g} to")
    page.get_by_role("button", name="Compare").click()
    panel = page.get_by_role("region", name="With and without the alliance")
    expect(panel.get_by_role("row", name="hot_spot").get_by_role("cell")).to_have_count(
        5, timeout=120_000
    )
    check_layout(page, "estimates")


def test_a_restore_keeps_the_draw_probabilities(site):
    expected, estimate = list(site.client.list_assignments()), site.client.estimate_quality()
    assert all(0 < item["draw_probability"] <= 1 for item in expected)
    assert {item["draw_score"] is None for item in expected} == {False, True}  # True in round 1.
    site.run_command("backup", site.directory / "backup")
    site.erase_nodes(Role.SITE_STORE)
    site.run_command("restore", site.directory / "backup")
    site.cluster.start()
    assert list(site.client.list_assignments()) == expected
    assert site.client.estimate_quality() == estimate


def test_only_an_operator_gets_the_pool_summary(site):
    version = site.client.approve_model(site.client.get_model()["version"])["version"]
    expert = site.cluster.create_site_client(site.name, 0)
    with pytest.raises(ForbiddenError, match="needs an operator"):
        expert.download_model(version, with_pool_summary=True)
    assert not OnnxModel(expert.download_production_model()).metadata.pool_profile
    assert OnnxModel(site.client.download_production_model()).metadata.pool_profile
    verdict = Predictor(expert).predict_features(np.zeros(FEATURE_COUNT))
    assert "operator's token" in verdict["warnings"][-1]


def test_an_erasure_removes_the_draw_record_and_replaces_the_pool_summary(site):
    def get_profile():
        site.client.get_quality()
        return OnnxModel(site.client.download_production_model()).metadata.pool_profile

    item = next(item for item in site.client.list_assignments() if item["draw_score"])
    profile, label_count = get_profile(), site.client.estimate_quality()["label_count"]
    directory, patterns = (
        site.cluster.directory / site.name,
        [struct.pack(">d", item["draw_score"]), profile],
    )
    assert [bool(find_files(directory, [pattern])) for pattern in patterns] == [True, True]
    site.run_command("frames", "erase", "--frame-id", item["frame_id"], "--timeout-seconds", 200)
    assert not find_files(directory, patterns)
    wait_until(lambda: get_profile() not in (b"", profile))
    assert site.client.get_quality()["estimates"][0]["label_count"] == label_count - 1
