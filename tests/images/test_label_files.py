"""Image trees and label files as cameras and annotation tools write them."""

import numpy as np
import pyarrow as pa
import pytest
import tifffile

from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.storage.images.extractor import Extractor
from fedlabel.storage.tables.frames import FrameBatch
from tests.support.commands import run_command, run_json_command
from tests.support.extractors import write_extractor
from tests.support.thermal_files import encode_flir_jpeg, render_celsius

IMAGES = {
    "warming/1.tif": ("normal", 1),
    "warming/2.tif": ("hot_spot", 2),
    "warming/3.tif": ("hot_spot", 3),
    "frozen/1.tif": ("hot_spot", 4),
    "frozen/2.tif": ("hot_spot", 4),
    "frozen-other/1.tif": ("normal", 5),
    "mixed/1.tif": ("hot_spot", 6),
    "mixed/2.tif": ("cold_cell", 7),
    "studio 1/1.tif": ("hot_spot", 8),
    "studio 2/1.tif": ("normal", 9),
}


class ImageSite:
    def __init__(self, cluster, directory):
        self.root = directory / "images"
        self.client = cluster.create_site_client("site_0")
        self.options = "--directory", cluster.directory, "--site", "site_0"
        extractor = write_extractor(directory / "extractor.onnx")
        self.image_options = "--extractor", extractor, "--image-root", self.root, *self.options

    def write_images(self, images):
        for name, (label, seed) in images.items():
            (self.root / name).parent.mkdir(parents=True, exist_ok=True)
            tifffile.imwrite(self.root / name, render_celsius(label == "hot_spot", seed))

    def get_labels(self, prefix):
        labels = {item["frame_id"]: item["label"] for item in self.client.list_labels()}
        return {name: label for name, label in labels.items() if name.startswith(prefix)}


def encode_labels(prefix, images=IMAGES):
    rows = [f"{name},{label}" for name, (label, _) in images.items() if name.startswith(prefix)]
    return "\n".join(["frame_id,label", *rows]).encode()


@pytest.fixture(scope="module")
def site(running_cluster, tmp_path_factory):
    site = ImageSite(running_cluster, tmp_path_factory.mktemp("site"))
    site.write_images(IMAGES)
    assert run_json_command("ingest", site.root, *site.image_options)["duplicate_count"] == 1
    return site


def test_pack_that_warms_up_gets_its_defect(site):
    site.client.import_labels(encode_labels("warming"))
    assert site.get_labels("warming") == {"warming/2.tif": "hot_spot"}


def test_pack_with_two_defects_is_refused_by_name(site, tmp_path):
    (path := tmp_path / "labels.csv").write_bytes(encode_labels("mixed"))
    result = run_command("labels", "import", path, *site.options, expected_status=1)
    assert "group 'mixed'" in result.stderr
    assert site.get_labels("mixed") == {}


def test_label_of_a_dropped_duplicate_does_not_stop_the_import(site):
    assert site.client.import_labels(encode_labels("frozen"))["imported_count"] == 2
    assert site.get_labels("frozen") == {"frozen/1.tif": "hot_spot", "frozen-other/1.tif": "normal"}


def test_label_studio_export_is_imported(site):
    site.client.import_labels(
        b"annotation_id,annotator,choice,created_at,id,image,lead_time\n"
        b"1,1,hot_spot,2027-01-05T09:00:00Z,1,/data/local-files/?d=studio%201/1.tif,3.2\n"
        b"2,1,Normal,2027-01-05T09:00:07Z,2,/data/local-files/?d=studio%202/1.tif,2.1\n"
    )
    assert site.get_labels("studio") == {"studio 1/1.tif": "hot_spot", "studio 2/1.tif": "normal"}


def test_class_directories_are_not_taken_for_packs(site):
    labels = ["normal", "hot_spot"] * 15
    images = {f"cvat/{label}/{i}.tif": (label, 100 + i) for i, label in enumerate(labels)}
    site.write_images(images)
    arguments = "ingest", site.root / "cvat", *site.image_options
    assert "--group-by none" in run_command(*arguments, expected_status=1).stderr
    run_command(*arguments, "--group-by", "none")
    assert site.client.import_labels(encode_labels("cvat", images))["imported_count"] == 30


def test_files_of_other_types_are_read_or_counted(site):
    (directory := site.root / "camera").mkdir()
    for name in ("1.RJPG", "2.seq", "3.csv", "4.csv"):
        (directory / name).write_bytes(encode_flir_jpeg(render_celsius(seed=200)))
    result = run_command("ingest", directory, *site.image_options)
    assert "1 accepted" in result.stdout
    assert "Skipped 3 files of other types: 2 .csv, 1 .seq." in result.stderr


def test_test_file_may_name_images(site, tmp_path):
    (path := tmp_path / "test.csv").write_bytes(encode_labels(""))
    report = run_json_command("quality", "set-test-file", path, *site.image_options)
    assert report["test_row_count"] == len(IMAGES)


def test_test_file_of_images_keeps_its_group_ids(site, tmp_path):
    for index in range(3):
        tifffile.imwrite(tmp_path / f"{index}.tif", render_celsius(False, 500 + index))
    rows = "0.tif,erased,normal", "1.tif,kept,normal", "2.tif,,normal"
    (path := tmp_path / "test.csv").write_text("\n".join(["frame_id,group_id,label", *rows]))
    run_command("quality", "set-test-file", path, *site.image_options[:2], *site.options)
    site.client.start_erasure(group_id="erased")
    assert site.client.get_quality()["test_row_count"] == 2


def test_test_file_with_group_ids_keeps_the_groups_of_its_directories(site, tmp_path):
    site.write_images({f"hall/unit-{index}/1.tif": ("normal", 510 + index) for index in range(3)})
    rows = [f"hall/unit-{index}/1.tif,unit-{index},normal" for index in range(3)]
    (path := tmp_path / "test.csv").write_text("\n".join(["frame_id,group_id,label", *rows]))
    arguments = "quality", "set-test-file", path, *site.image_options
    run_command(*arguments)
    site.client.start_erasure(group_id="hall/unit-0")
    site.client.start_erasure(group_id="unit-1")
    assert site.client.get_quality()["test_row_count"] == 1
    assert run_json_command(*arguments)["test_row_count"] == 1


@pytest.mark.parametrize(
    ("seed", "group_by", "is_ingested_first"),
    [(520, "directory", True), (522, "directory", False), (524, "none", True)],
)
def test_erasure_by_a_test_files_group_id_names_the_group_of_its_pool_frames(
    site, tmp_path, seed, group_by, is_ingested_first
):
    alias, group_id = f"alias-{seed}", f"aliased-{seed}/pack"
    frame_id, test_only_id = f"{group_id}/1.tif", f"test-{seed}/1.tif"
    site.write_images({frame_id: ("normal", seed), test_only_id: ("normal", seed + 1)})
    rows = [f"{name},{alias},normal" for name in (frame_id, test_only_id)]
    (path := tmp_path / "test.csv").write_text("\n".join(["frame_id,group_id,label", *rows]))
    commands = [
        ("ingest", site.root / f"aliased-{seed}", "--group-by", group_by),
        ("quality", "set-test-file", path),
    ]
    for command in commands if is_ingested_first else reversed(commands):
        run_command(*command, *site.image_options)
    field, value = ("frame_id", frame_id) if group_by == "none" else ("group_id", group_id)
    with pytest.raises(ConflictError, match=f"nothing was erased.*erase {field} '{value}'"):
        site.client.start_erasure(group_id=alias)
    assert site.client.get_quality()["test_row_count"] == 2
    assert site.client.start_erasure(**{field: value})["frame_count"] == 1
    site.client.start_erasure(group_id=alias)
    assert site.client.get_quality()["test_row_count"] == 0


def test_dropped_duplicate_behind_a_repointed_link_gets_no_arbitrary_group(site, tmp_path):
    (link := site.root / "repointed/latest").parent.mkdir()
    for pack, seed in ("a", 530), ("b", 531):
        site.write_images({tmp_path / pack / f"{pack}{i}.tif": ("normal", seed) for i in (1, 2)})
        link.unlink(missing_ok=True)
        link.symlink_to(tmp_path / pack)
        run_command("ingest", link.parent, *site.image_options)
    content = "frame_id,label\nrepointed/latest/a1.tif,normal\nrepointed/latest/b1.tif,normal\n"
    for name in "a2.tif", "b2.tif":
        with pytest.raises(InvalidInputError, match=f"{name}' is not in the pool"):
            site.client.import_labels(f"{content}repointed/latest/{name},normal".encode())
    assert site.client.import_labels(content.encode())["imported_count"] == 2


def test_pack_that_was_imported_as_normal_can_be_corrected(site):
    images = {"later/pack/1.tif": ("normal", 300), "later/pack/2.tif": ("hot_spot", 301)}
    site.write_images(images)
    run_command("ingest", site.root / "later", *site.image_options)
    site.client.import_labels(encode_labels("later/pack/1", images))
    with pytest.raises(ConflictError, match="later/pack"):
        site.client.import_labels(encode_labels("later", images))
    site.client.import_labels(encode_labels("later", images), replace=True)
    assert list(site.get_labels("later").values()) == ["hot_spot"]


@pytest.mark.parametrize(
    "ingested_count",
    [
        2,
        pytest.param(
            0,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="WRONG-27: no stored frame shows the file's extractor",
            ),
        ),
    ],
)
def test_label_file_with_features_of_another_extractor_is_refused(site, ingested_count):
    names = [f"features-{ingested_count}/{index}.tif" for index in range(3)]
    site.write_images(
        {name: ("normal", 400 + 10 * ingested_count + index) for index, name in enumerate(names)}
    )
    paths, extractor = [site.root / name for name in names], Extractor(site.image_options[1], None)
    if ingested_count:
        run_command("ingest", *paths[:ingested_count], *site.image_options)
    features = np.float32([extractor.compute_features(path) for path in paths])

    def import_features(values, confirm=False):
        content = FrameBatch(pa.array(names), values).encode_parquet(label=pa.array(["normal"] * 3))
        return site.client.import_labels(content, confirm=confirm)

    other_features = np.float32(np.random.default_rng(ingested_count).normal(size=features.shape))
    for confirm in False, True:
        with pytest.raises(ConflictError, match="differ from the extractor's"):
            import_features(other_features, confirm)
    assert import_features(features)["imported_count"] == 3
