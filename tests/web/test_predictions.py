"""Verdicts over HTTP, from `Predictor` and from `predict`. The tests share one cluster in order."""

import gzip
import io

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from playwright.sync_api import expect

from fedlabel import Client, Predictor
from fedlabel.errors import ConflictError, InvalidInputError, TooLargeError
from fedlabel.learning.model.onnx_inference import OnnxModel
from fedlabel.services.site.api.predictions import MAX_FRAME_COUNT
from fedlabel.storage.node.config import Role
from fedlabel.storage.tables.frames import FrameBatch
from tests.support.api import finish_queue, send_request, upload_sample_frames
from tests.support.cluster import CLASSES, FEATURE_COUNT, wait_until
from tests.support.commands import create_labeled_table, run_command, run_json_command
from tests.support.pages import open_site_dashboard

GROUP_IDS = ["b", "a", None, "b", "c", None, "a", "c"] * 5


@pytest.fixture(scope="module")
def cluster(running_cluster):
    upload_sample_frames(running_cluster, running_cluster.directory, 3000)
    running_cluster.create_coordinator_client().run_round()
    return running_cluster


@pytest.fixture
def operator(cluster):
    with cluster.create_site_client("site_0") as client:
        yield client


def draw_features(row_count, seed=0):
    return np.random.default_rng(seed).standard_normal((row_count, FEATURE_COUNT), np.float32)


def encode_frames(features, group_ids=None):
    frame_ids = pa.array(map(str, range(len(features))), pa.string())
    group_ids = pa.array(group_ids or ["pack"] * len(features), pa.string())
    return FrameBatch(frame_ids, features, group_ids).encode_parquet()


def export_model(cluster, path, *options):
    site = "--directory", cluster.directory, "--site", "site_0"
    return run_json_command("model", "export", path, *options, *site)


def test_no_interface_uses_an_unapproved_or_untrained_version(cluster, operator, page, tmp_path):
    content = encode_frames(draw_features(5))
    for message in "has approved no version", "Version 1 is untrained":
        for predict in lambda: operator.predict_groups(content), lambda: Predictor(operator):
            with pytest.raises(ConflictError, match=message):
                predict()
        assert "is untrained" in operator.approve_model(1)["warnings"][0]
    assert "is untrained" in export_model(cluster, tmp_path / "model.onnx")["warnings"][0]
    (tmp_path / "pack.parquet").write_bytes(content)
    arguments = "predict", "pack.parquet", "--model", "model.onnx", "--output", "out.csv"
    assert "is untrained" in run_command(*arguments, cwd=tmp_path, expected_status=1).stderr
    open_site_dashboard(page, cluster, "site_0")
    panel = page.get_by_role("region", name="Suspected packs")
    panel.get_by_role("button").click()
    expect(panel).to_contain_text("Version 1 is untrained")


def test_all_interfaces_give_the_verdict_of_each_groups_worst_frame(cluster, operator, tmp_path):
    pq.write_table(create_labeled_table(1000, seed=7), labels := io.BytesIO())
    operator.import_labels(labels.getvalue())
    for site in cluster.description.sites:
        finish_queue(cluster, site.name, label=None)
    coordinator = cluster.create_coordinator_client()
    wait_until(lambda: coordinator.run_round()["model_version"] == 2)
    operator.approve_model(2, 0.5)
    features = draw_features(len(GROUP_IDS))
    features[[3, 5], [1, 2]] += 7
    (path := tmp_path / "packs.parquet").write_bytes(encode_frames(features, GROUP_IDS))
    before = operator.get_status()
    result = operator.predict_groups(path)
    items, after = result["items"], operator.get_status()
    assert before["uploads"] == after["uploads"]
    assert before["pool"]["frame_count"] == after["pool"]["frame_count"]

    session = onnxruntime.InferenceSession(operator.download_model(2))
    scores = 1 - session.run(None, {"features": features})[0][:, 0]
    assert [item["group_id"] for item in items] == ["b", "a", None, "c"] + [None] * 9
    assert [item["frame_id"] for item in items if item["prediction"] != "normal"] == ["3", "5"]
    assert (items[0]["prediction"], items[4]["prediction"]) == CLASSES[1:]
    for item in items[:2]:
        expected = scores[np.array(GROUP_IDS) == item["group_id"]].max()
        assert item["probability"] == pytest.approx(expected, abs=1e-5)
        assert (item["version"], item["threshold"], item["frame_count"]) == (2, 0.5, 10)

    export_model(
        cluster, model_file := tmp_path / "model.onnx", "--approved", "--with-pool-summary"
    )
    output = tmp_path / "verdicts.parquet"
    run_command("predict", path, "--model", model_file, "--output", output, "--per-group")
    results = [Predictor(source).predict_groups(path) for source in (operator, model_file)]
    for rows in pq.read_table(output).to_pylist(), *(other["items"] for other in results):
        assert rows == [pytest.approx(item, abs=1e-5) for item in items]
    verdict = Predictor(operator).predict_features(features[np.array(GROUP_IDS) == "b"], "b")
    del verdict["warnings"]
    assert verdict == pytest.approx(items[0] | {"frame_id": "1"}, abs=1e-5)


def test_an_export_has_the_pool_summary_only_on_request(cluster, operator, tmp_path):
    path, site = tmp_path / "model.onnx", ("--directory", cluster.directory, "--site", "site_0")
    for options in ["--approved"], ["--version", "1"]:
        run_command("model", "export", path, *options, *site)
        default = OnnxModel(path.read_bytes()).metadata
        assert default.threshold is not None and not default.pool_profile
        result = run_command("model", "export", path, *options, "--with-pool-summary", *site)
        requested = OnnxModel(path.read_bytes()).metadata
        assert requested.threshold == default.threshold and requested.pool_profile
        assert "Keep the file at the site" in result.stderr
    for with_threshold in False, True:
        content = operator.download_model(2, with_threshold=with_threshold)
        assert not OnnxModel(content).metadata.pool_profile


def test_frames_of_another_camera_are_reported_also_after_their_upload(operator):
    familiar, shifted = draw_features(500, 1), draw_features(5000, 2) + 3
    operator.upload_frames(encode_frames(shifted, list(map(str, range(len(shifted))))))
    operator.get_quality()
    for predict in operator.predict_groups, Predictor(operator).predict_groups:
        assert predict(encode_frames(familiar))["items"][0]["unfamiliar_frame_count"] < 5
        result = predict(encode_frames(shifted[:100]))
        assert result["items"][0]["unfamiliar_frame_count"] > 90
        assert "unlike this site's pool" in result["warnings"][-1]


def test_invalid_input_gets_no_verdict(cluster, operator):
    features, predictor = draw_features(5), Predictor(operator)
    features[3, 0] = np.inf
    for predict in operator.predict_groups, predictor.predict_groups:
        with pytest.raises(InvalidInputError, match="row 4 is invalid"):
            predict(encode_frames(features))
        with pytest.raises(InvalidInputError, match="no frame"):
            predict(encode_frames(features[:0]))
    for value, message in [
        (features, "frame 3"),
        (features[:, 1:], "shape"),
        ("a", "numbers"),
        (features[:2] * 1j, "complex"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            predictor.predict_features(value)
    with pytest.raises(TooLargeError):
        operator.predict_groups(encode_frames(draw_features(MAX_FRAME_COUNT + 1)))
    site = cluster.description.get_site("site_0")
    text = ",".join(f"f{index}" for index in range(FEATURE_COUNT)) + "\n" + "0.5," * 7 + "1\n"
    request = cluster, "POST", f"{site.urls[0]}/v1/predictions", site.operator_token
    assert send_request(*request, gzip.compress(text.encode())).json()["items"][0]["version"] == 2
    assert send_request(*request, b"{}", {"Content-Type": "application/json"}).status == 415


def test_a_new_approval_applies_at_once_at_every_replica(cluster, operator):
    site, features = cluster.description.get_site("site_0"), draw_features(5)
    token = operator.add_account("line-1", "camera")
    replicas = [Client(url, token, cluster.ca_file) for url in site.urls]
    predictor = Predictor(replicas[0], refresh_seconds=0)
    assert not OnnxModel(replicas[0].download_production_model()).metadata.pool_profile
    for threshold in 0.25, 0.0:
        operator.approve_model(2, threshold)
        items = [client.predict_groups(encode_frames(features))["items"][0] for client in replicas]
        assert {item["threshold"] for item in items} == {threshold}
        wait_until(lambda t=threshold: predictor.predict_features(features)["threshold"] == t)
    operator.approve_model(1)
    with pytest.raises(ConflictError, match="untrained"):
        wait_until(lambda: not predictor.predict_features(features))
    operator.approve_model(2, 0.5)


def test_every_endpoint_refuses_an_unknown_or_repeated_query_parameter(cluster):
    site = cluster.description.get_site("site_1")
    for service in site, cluster.description.coordinator:
        url, token = service.urls[0], service.operator_token
        for path, methods in (
            send_request(cluster, "GET", f"{url}/openapi.json").json()["paths"].items()
        ):
            concrete = "/".join("1" if "{" in part else part for part in path.split("/"))
            for method, operation in methods.items():
                is_expert = operation["security"] == [{"expert": []}]
                caller = site.expert_tokens[0] if is_expert else token
                response = send_request(cluster, method.upper(), f"{url}{concrete}?pack=1", caller)
                assert response.status == 400 and "'pack' is unknown" in response.json()["detail"]
    url, token = site.urls[0], site.operator_token
    assert send_request(cluster, "GET", f"{url}/v1/defects?top=1&top=2", token).status == 400
    client = cluster.create_site_client("site_1")
    first = send_request(cluster, "GET", f"{url}/v1/accounts?limit=2", token).json()
    rest = send_request(cluster, "GET", f"{url}/v1/accounts?cursor={first['next_cursor']}", token)
    assert len(first["items"]) == 2
    assert first["items"] + rest.json()["items"] == client.list_accounts()


def test_verdicts_survive_the_loss_of_the_alliance_the_workers_and_the_site(cluster, operator):
    features, site = draw_features(5), cluster.description.get_site("site_0")
    for role in Role.COORDINATOR, Role.ALLIANCE_STORE:
        cluster.kill(cluster.find_nodes(role))
    cluster.kill(cluster.find_nodes(Role.WORKER, "site_0"))
    operator.approve_model(2, 0.4)
    result = operator.predict_groups(encode_frames(features))
    assert (result["items"][0]["threshold"], result["items"][0]["unfamiliar_frame_count"]) == (
        0.4,
        None,
    )
    assert "not compared with the pool" in result["warnings"][-1]
    cluster.start(cluster.find_nodes(Role.WORKER, "site_0"))

    def get_unfamiliar_count():
        operator.get_quality()
        return operator.predict_groups(encode_frames(features + 50))["items"][0][
            "unfamiliar_frame_count"
        ]

    assert wait_until(get_unfamiliar_count) == len(features)
    predictor = Predictor(
        Client(site.urls, site.operator_token, cluster.ca_file), refresh_seconds=0
    )
    cluster.kill(cluster.find_nodes(Role.SITE_SERVER, "site_0"))
    verdict = predictor.predict_features(features)
    assert verdict["threshold"] == 0.4 and "may be outdated" in verdict["warnings"][-1]
