"""A frame has one unit, in any order of uploads, imports, test files and erasures."""

import numpy as np
import pytest

from fedlabel.errors import ConflictError
from tests.support.cluster import FEATURE_COUNT
from tests.support.sites import OperatedSite


@pytest.fixture
def client(running_cluster, tmp_path):
    return OperatedSite(running_cluster, "site_0", tmp_path).client


def write_table(path, features, **columns):
    columns |= {f"f{index}": column for index, column in enumerate(features.T)}
    rows = [columns, *zip(*columns.values(), strict=True)]
    path.write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    return path


def create_features(seed, row_count):
    return np.random.default_rng(seed).normal(size=(row_count, FEATURE_COUNT))


def test_correction_to_normal_applies_from_any_row(client, tmp_path):
    path, features = tmp_path / "labels.csv", create_features(100, 2)
    ids = {"frame_id": ["a0", "a1"], "group_id": ["a", "a"]}
    client.import_labels(write_table(path, features, label=["normal", "hot_spot"], **ids))
    write_table(path, features, label=["normal"] * 2, **ids)
    with pytest.raises(ConflictError):
        client.import_labels(path)
    assert client.import_labels(path, replace=True)["replaced_count"] == 1
    assert client.find_label(group_id="a")["label"] == "normal"


def test_shared_shutter_frame_changes_no_other_group(client, tmp_path):
    features, labels = create_features(101, 4), ["normal"] * 2 + ["hot_spot"] * 2
    features[[0, 2]] = 0
    ids = {"frame_id": ["b0", "b1", "c0", "c1"], "group_id": list("bbcc")}
    client.import_labels(write_table(tmp_path / "labels.csv", features, label=labels, **ids))
    assert [client.find_label(group_id=name)["label"] for name in "bc"] == ["normal", "hot_spot"]


@pytest.mark.parametrize("seed", range(6))
def test_any_order_of_operations_matches_the_reference_model(client, tmp_path, seed):
    features, group_id = create_features(seed, 3), f"pack{seed}"
    frame_ids, labels = [f"{group_id}-{row}" for row in range(3)], ["normal"] * 3
    label_file = write_table(tmp_path / "labels.csv", features, frame_id=frame_ids, label=labels)
    frame_file = write_table(
        tmp_path / "frames.csv", features, frame_id=frame_ids, group_id=[group_id] * 3
    )
    generator, operations = np.random.default_rng(seed), ["upload", "import", "test"]
    unit_count, label_count, is_erased = 0, 0, False
    for operation in [
        *generator.permutation(operations * 2),
        "erase",
        *generator.permutation(operations),
    ]:
        if operation == "upload":
            client.upload_frames(frame_file)
            unit_count = unit_count or 1
        elif operation == "import":
            client.import_labels(label_file)
            unit_count = unit_count or 3
            label_count = 0 if is_erased else unit_count
        elif operation == "test":
            assert client.set_test_file(label_file)["test_row_count"] == (0 if is_erased else 3)
        else:
            client.start_erasure(group_id=group_id)
            label_count, is_erased = 0, True
        assert sum(item["frame_id"] in frame_ids for item in client.list_labels()) == label_count
