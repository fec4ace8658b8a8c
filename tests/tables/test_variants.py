"""Every variant of a file gives the same frames and labels, by every route."""

import numpy as np
import pytest

from fedlabel.storage.tables.frames import read_frame_batches
from fedlabel.storage.tables.labeled import read_labeled_frames
from tests.support.cluster import CLASSES, FEATURE_COUNT
from tests.support.commands import run_json_command
from tests.support.file_variants import FEATURE_NAMES, TIMES, VARIANTS, create_reference_table


@pytest.mark.parametrize("name", VARIANTS)
def test_variant_gives_the_reference_values(name):
    table = create_reference_table()
    data = VARIANTS[name](table)
    labeled_batch, labels = read_labeled_frames(data, FEATURE_COUNT, CLASSES)
    (frame_batch,) = read_frame_batches(data, FEATURE_COUNT)
    assert labels.tolist() == [0, 1, 2]
    for batch in (frame_batch, labeled_batch):
        assert batch.rejections == ()
        assert batch.frame_ids.to_pylist() == ["1000", "1001", "1002"]
        assert batch.group_ids.to_pylist() == ["1000", "1001", None]
        assert batch.captured_at.tolist() == [time.timestamp() for time in TIMES]
        np.testing.assert_array_equal(batch.features, table[FEATURE_NAMES].to_numpy(np.float32))


def test_variants_are_equal_through_the_command_and_http(running_cluster, tmp_path):
    tables = {name: create_reference_table(seed) for seed, name in enumerate(VARIANTS)}
    paths = {name: tmp_path / name for name in VARIANTS}
    for name, path in paths.items():
        path.write_bytes(VARIANTS[name](tables[name]))
    connection = ("--directory", running_cluster.directory, "--site", "site_0")
    result = run_json_command("ingest", *paths.values(), *connection)
    assert (result["accepted_count"], result["rejected_count"]) == (3 * len(VARIANTS), 0)

    with running_cluster.create_site_client("site_0") as client:
        for name, table in tables.items():
            # New ids with the clean features are duplicates only if the features were read exactly.
            renamed = VARIANTS["clean"](table.assign(frame_id=-table["frame_id"]))
            assert client.upload_frames(renamed)["duplicate_count"] == 3, name
            assert client.upload_frames(paths[name])["duplicate_count"] == 3, name
            client.import_labels(paths[name])
        assert {item["frame_id"]: item["label"] for item in client.list_labels()} == {
            str(row.frame_id): row.label for table in tables.values() for row in table.itertuples()
        }
