"""The commands of docs/images.md on rendered thermal images, with a small extractor."""

import re
import shutil

import msgspec
import pyarrow.csv
import pytest

from benchmarks.support.pack_images import write_label_file, write_packs
from fedlabel.core.federation import ExtractorSettings
from fedlabel.errors import ConflictError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.deployment.membership import describe_changes
from fedlabel.services.site.extractor_pin import ExtractorPin
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.federation_file import read_federation
from tests.support.api import send_request
from tests.support.cluster import wait_until
from tests.support.commands import REPOSITORY, run_command, run_json_command, start_command
from tests.support.extractors import write_extractor
from tests.support.manual import is_fedlabel_command, read_shell_lines

COMMANDS = [
    words[1:]
    for words in read_shell_lines(REPOSITORY / "docs/images.md")
    if is_fedlabel_command(words)
]


def get_command(name):
    return next(words for words in COMMANDS if words[0] == name)


def watch_new_images(words, directory):
    (directory / "images/site_2").mkdir()
    log_file = directory / "watch.log"
    with start_command(*words, "--interval-seconds", 0.2, log_file=log_file, cwd=directory):
        wait_until(lambda: "Watching" in log_file.read_text())
        write_packs(directory / "images/site_2", 20, seed=2)
        pattern = re.compile(r"(\d+) accepted")
        wait_until(lambda: sum(map(int, pattern.findall(log_file.read_text()))) == 40)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Holds the results of all commands but the last, which stops the cluster."""
    directory = tmp_path_factory.mktemp("manual")
    images, new_images = directory / "images", directory / "new-images"
    write_extractor(directory / "dinov2-small/model.onnx")
    write_label_file(directory / "image-labels.csv", write_packs(images / "site_0", 400, 0), images)
    write_packs(images / "site_1", 400, seed=1)
    write_label_file(new_images / "labels.csv", write_packs(new_images, 60, seed=3), new_images)
    try:
        for words in COMMANDS[:-1]:
            if "--watch" in words:
                watch_new_images(words, directory)
            else:
                run_command(*words, cwd=directory)
        yield directory
    finally:
        run_command(*COMMANDS[-1], cwd=directory)


def test_model_finds_the_defects_in_new_images(directory):
    report = run_json_command(*get_command("evaluate"), cwd=directory)
    assert report["worst_average_precision"] > 0.7
    rows = pyarrow.csv.read_csv(directory / "predictions.csv").to_pylist()
    assert len(rows) == 120
    assert (rows[1]["frame_id"], rows[1]["group_id"]) == ("pack-0000/0002.tiff", "pack-0000")


def create_evaluation(directory, tmp_path, defect_pattern, normal_pattern):
    """Copy the test images into the patterns' directories, and return the command for them."""
    lines = ["frame_id,label"]
    for index, row in enumerate(
        pyarrow.csv.read_csv(directory / "new-images/labels.csv").to_pylist()
    ):
        pattern = normal_pattern if row["label"] == "normal" else defect_pattern
        frame_id = f"{pattern.format(pack=index // 20, **row)}/{index}.tiff"
        (tmp_path / frame_id).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(directory / "new-images" / row["frame_id"], tmp_path / frame_id)
        lines.append(f"{frame_id},{row['label']}")
    (label_file := tmp_path / "labels.csv").write_text("\n".join(lines))
    return [label_file if word.endswith(".csv") else word for word in get_command("evaluate")]


@pytest.mark.parametrize("pattern", ["images", "{label}"])
def test_evaluation_does_not_take_a_class_or_the_whole_set_for_a_pack(directory, tmp_path, pattern):
    words = create_evaluation(directory, tmp_path, pattern, pattern)
    expected = run_json_command(*words, "--group-by", "none", cwd=directory)
    assert run_json_command(*words, cwd=directory) == expected


@pytest.mark.parametrize("pattern", ["{pack}", "{pack}/{label}"])
def test_directory_of_normal_images_leaves_the_packs_grouped(directory, tmp_path, pattern):
    words = [*create_evaluation(directory, tmp_path, pattern, "normal"), "--recall", 0.5]
    result = run_json_command(*words, cwd=directory)
    assert result == run_json_command(*words, "--group-by", "directory", cwd=directory)
    assert result != run_json_command(*words, "--group-by", "none", cwd=directory)


def test_expert_gets_the_image_of_a_selected_frame(directory):
    cluster = LocalCluster(directory / "cluster")
    coordinator, expert = (
        cluster.create_coordinator_client(),
        cluster.create_site_client("site_1", 0),
    )
    claim = wait_until(lambda: coordinator.run_round() and expert.claim_assignment())
    site = cluster.description.get_site("site_1")
    response = send_request(
        cluster, "GET", site.urls[0] + claim["image_url"], site.expert_tokens[0]
    )
    assert claim["frame_id"].startswith("site_1/pack-")
    assert response.headers["Content-Type"].startswith("image/")


@pytest.mark.parametrize("name", ["ingest", "predict", "evaluate"])
def test_command_refuses_another_extractor(directory, name):
    path = write_extractor(directory / "other.onnx", version=2)
    result = run_command(*get_command(name), "--extractor", path, cwd=directory, expected_status=1)
    assert "has the SHA-256 hash" in result.stderr


def test_site_accepts_only_the_pinned_settings(directory):
    client = LocalCluster(directory / "cluster").create_site_client("site_2")
    frames, pinned = b"frame_id,features\nx,1 2 3 4 5 6 7 8\n", client.get_session()["extractor"]
    for settings in (None, pinned | {"value_range": [0, 1]}):
        with pytest.raises(ConflictError, match=pinned["sha256"]):
            client.upload_frames(frames, extractor=settings)
    assert client.upload_frames(frames, extractor=pinned)["accepted_count"] == 1


def test_images_that_a_restore_lost_are_not_accepted_again(directory):
    cluster, site = (
        LocalCluster(directory / "cluster"),
        ("--directory", "cluster", "--site", "site_2"),
    )
    images = "images/lost", "--extractor", "dinov2-small/model.onnx", *site
    run_command("backup", "backup", *site, cwd=directory)
    write_packs(directory / "images/lost", 3, seed=4)
    run_command("ingest", *images, cwd=directory)
    nodes = cluster.find_nodes(site="site_2")
    cluster.stop(nodes)
    for name in nodes:
        shutil.rmtree(cluster.configs[name].data_directory)
    cluster.start([name for name in nodes if cluster.configs[name].role != Role.SITE_SERVER])
    run_command("restore", "backup", *site, cwd=directory)
    cluster.start(nodes)
    run_command("resume-uploads", *images, cwd=directory)
    assert run_json_command("ingest", *images, cwd=directory)["duplicate_count"] == 6


def test_without_a_pin_only_a_local_cluster_takes_the_first_extractor(tmp_path):
    first, second = (msgspec.json.encode(ExtractorSettings(64 * digit)).decode() for digit in "01")
    with pytest.raises(ConflictError, match="set-extractor"):
        ExtractorPin(None, None).check_upload(first)
    ExtractorPin(None, tmp_path / "extractor.bin").check_upload(first)
    with pytest.raises(ConflictError, match=64 * "0"):
        ExtractorPin(None, tmp_path / "extractor.bin").check_upload(second)


def test_extractor_can_be_added_to_a_federation_but_not_changed(stopped_cluster, tmp_path):
    path = next(iter(stopped_cluster.configs.values())).federation_file
    arguments = "federation", "set-extractor", path, "--extractor", write_extractor(tmp_path / "a")
    versions = [read_federation(path)]
    for high in (31_000, 32_000):
        run_command(*arguments, "--value-range", 28_000, high)
        versions.append(read_federation(path))
    assert versions[1].extractor.value_range == (28_000, 31_000)
    assert describe_changes(*versions[:2])[0].startswith("extractor changes")
    assert versions[1].can_replace(versions[0])
    assert not versions[2].can_replace(versions[1])
