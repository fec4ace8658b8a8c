"""Erasure of rows that only a present or a replaced test file holds."""

import numpy as np
import pyarrow as pa
import pytest

from fedlabel.errors import ConflictError, NotFoundError
from fedlabel.storage.tables.frames import FrameBatch
from tests.support.cluster import FEATURE_COUNT, wait_until
from tests.support.sites import find_files


def encode_rows(group_ids, seed, has_groups=True):
    features = np.random.default_rng(seed).standard_normal((len(group_ids), FEATURE_COUNT), "f4")
    frame_ids = pa.array([f"{group_id}.0" for group_id in group_ids])
    batch = FrameBatch(frame_ids, features, pa.array(group_ids) if has_groups else None)
    return batch.encode_parquet(label=pa.array(["normal"] * len(batch)))


def test_erasure_reaches_present_and_replaced_test_rows(running_cluster):
    client, group_ids = running_cluster.create_site_client("site_0"), ["formerpack", "presentpack"]
    client.set_test_file(encode_rows(["lonepack"], 0, has_groups=False))
    client.set_test_file(encode_rows(group_ids, 1))
    client.set_test_file(encode_rows(["presentpack", "keptpack"], 2))

    def is_on_disk(text):
        return bool(find_files(running_cluster.directory / "site_0", [text.encode()]))

    assert is_on_disk("formerpack.0") and is_on_disk("lonepack.0")
    with pytest.raises(NotFoundError):
        client.start_erasure(group_id="mistyped")
    for group_id in group_ids:
        with pytest.raises(ConflictError, match="belongs to a group in a test file"):
            client.start_erasure(frame_id=f"{group_id}.0")
    erasures = [client.start_erasure(group_id=group_id) for group_id in group_ids]
    erasures.append(client.start_erasure(frame_id="lonepack.0"))
    wait_until(
        lambda: all(client.get_erasure(item["erasure_id"])["stage"] == "done" for item in erasures),
        timeout_seconds=600,  # The default of `frames erase`.
    )
    assert not any(map(is_on_disk, ["formerpack.0", "presentpack.0", "lonepack.0"]))
    assert client.get_quality()["test_row_count"] == 1
    content = encode_rows([*group_ids, "lonepack", "newpack"], 3, has_groups=False)
    assert client.upload_frames(content)["accepted_count"] == 1


def test_erasure_by_a_test_files_group_id_leaves_no_copy_unnoticed(running_cluster):
    client = running_cluster.create_site_client("site_1")
    client.upload_frames(encode_rows(["poolpack"], 4))
    client.set_test_file(encode_rows(["aliaspack"], 4))
    with pytest.raises(ConflictError, match="erase group_id 'poolpack' first"):
        client.start_erasure(group_id="aliaspack")
    assert client.start_erasure(group_id="poolpack")["frame_count"] == 1
    assert client.get_quality()["test_row_count"] == 0
