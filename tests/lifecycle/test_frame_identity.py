"""A frame has one unit, in any order of uploads, imports, test files, erasure and expiry."""

import asyncio
import dataclasses
import itertools
from unittest.mock import AsyncMock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedlabel.core import codec
from fedlabel.core.accounts import PinnedSequences
from fedlabel.core.ledger import Ledger
from fedlabel.core.state import PublicState
from fedlabel.errors import ConflictError, InvalidInputError, NotFoundError
from fedlabel.services.site.erasure import Erasure
from fedlabel.services.site.evaluation.held_out import (
    HELD_OUT_KEY,
    read_held_out,
    remove_held_out_rows,
)
from fedlabel.services.site.frame_lookup import is_lookup_current, look_up_frames
from fedlabel.services.site.held_out_identity import register_test_rows
from fedlabel.services.site.import_registration import register_import
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.labels.tombstones import create_empty_frame, write_tombstones
from fedlabel.services.site.queue.picks import create_assignments
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.worker.client.pool_client import open_worker_pool
from fedlabel.services.worker.erased_units import DONE_ERASURE_PREFIX
from fedlabel.services.worker.frame_registry import add_index_part
from fedlabel.services.worker.manifest import ManifestStore
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool import upload
from fedlabel.storage.pool.frame_index import build_index
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.tables.frames import FrameBatch
from tests.support.cluster import FEATURE_COUNT, wait_until
from tests.support.commands import run_json_command
from tests.support.sites import OperatedSite
from tests.support.worker_site import wait_until_true

FRAME_COUNT = 3
OPERATIONS = [
    "upload",
    "upload",
    "import",
    "import",
    "grouped_import",
    "id_import",
    "test",
    "erase",
]


@pytest.fixture
def client(running_cluster, tmp_path):
    return OperatedSite(running_cluster, "site_0", tmp_path).client


def get_server_config(cluster):
    return cluster.configs[cluster.find_nodes(Role.SITE_SERVER, "site_0")[0]]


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


def test_group_that_is_only_in_the_test_file_can_be_erased(client, tmp_path):
    columns = {"frame_id": ["d0", "e0"], "group_id": ["d", "e"], "label": ["normal"] * 2}
    client.set_test_file(write_table(tmp_path / "test.csv", create_features(102, 2), **columns))
    client.start_erasure(group_id="d")
    assert client.get_quality()["test_row_count"] == 1


def test_pick_whose_upload_was_lost_keeps_its_unit(running_cluster, client, tmp_path):
    features = create_features(103, 1)
    frame = Frame(hash_unit("", "f"), "f0", features[0].astype(np.float32), "f")
    pick = Assignment(format_assignment_id(frame.unit), frame, "cancelled", 0, 0)

    async def store_pick():
        async with open_store(get_server_config(running_cluster)) as store:
            await create_assignments(store, [pick])

    asyncio.run(store_pick())
    path = write_table(tmp_path / "labels.csv", features, frame_id=["f0"], label=["normal"])
    client.import_labels(path)
    assert client.get_assignment(pick.assignment_id)["state"] == "labeled"


@pytest.mark.parametrize("is_expired", [False, True])
def test_renamed_rows_label_their_uploaded_groups(running_cluster, client, tmp_path, is_expired):
    path, features = tmp_path / "rows.csv", create_features(104 + is_expired, 2)
    groups = [f"g{is_expired}", f"h{is_expired}"]
    client.upload_frames(write_table(path, features, frame_id=groups, group_id=groups))
    if is_expired:
        asyncio.run(expire_pool(get_server_config(running_cluster)))

    def import_labels(prefix, labels, **options):
        frame_ids = [prefix + group_id for group_id in groups]
        write_table(path, features, frame_id=frame_ids, group_id=groups, label=labels)
        return client.import_labels(path, **options)

    assert import_labels("export/", ["normal", "hot_spot"])["imported_count"] == 2
    assert [client.find_label(group_id=name)["label"] for name in groups] == ["normal", "hot_spot"]
    with pytest.raises(ConflictError, match="stored answers"):
        import_labels("", ["normal"] * 2)
    assert import_labels("other/", ["normal"] * 2, replace=True)["replaced_count"] == 1


def test_copy_of_another_uploaded_group_stands_for_no_group(client, tmp_path):
    path, features = tmp_path / "rows.csv", create_features(106, 2)
    client.upload_frames(write_table(path, features, frame_id=["i0", "j0"], group_id=["i", "j"]))
    write_table(path, features[:1], frame_id=["j1"], group_id=["j"], label=["normal"])
    assert client.import_labels(path)["imported_count"] == 0


@pytest.mark.parametrize("is_upload", [False, True])
def test_erasure_removes_frames_imported_under_another_group(client, tmp_path, is_upload):
    path, features = tmp_path / "rows.csv", create_features(107 + is_upload, 2)
    first_group, second_group = f"k{is_upload}", f"l{is_upload}"
    frame_ids = [f"{first_group}-0", f"{first_group}-1"]
    columns = {"frame_id": frame_ids[:1], "group_id": [first_group], "label": ["normal"]}
    client.import_labels(write_table(path, features[:1], **columns))
    columns = {"frame_id": frame_ids, "group_id": [second_group] * 2}
    if is_upload:
        client.upload_frames(write_table(path, features, **columns))
    else:
        client.import_labels(write_table(path, features, label=["normal"] * 2, **columns))
    client.start_erasure(group_id=second_group)
    assert not [item for item in client.list_labels() if item["frame_id"] in frame_ids]


def test_erasure_follows_no_chain_of_overlapping_groups(client, tmp_path):
    path, features = tmp_path / "rows.csv", create_features(120, 8)
    frame_ids = [f"chain-{index}" for index in range(8)]
    groups = [f"chain-pack-{index // 2}" for index in range(9)]
    client.upload_frames(write_table(path, features, frame_id=frame_ids, group_id=groups[:-1]))
    columns = {"frame_id": frame_ids, "group_id": groups[1:], "label": ["normal"] * 8}
    client.import_labels(write_table(path, features, **columns))
    erasure_id = client.start_erasure(group_id="chain-pack-3")["erasure_id"]
    wait_until(lambda: client.get_erasure(erasure_id)["stage"] != "workers", 120)
    remaining = {item["group_id"] for item in client.list_labels()}
    assert remaining >= {"chain-pack-0", "chain-pack-1"}


def test_correction_without_features_finds_a_renamed_row(client, tmp_path):
    path, features = tmp_path / "rows.csv", create_features(121, 2)
    client.upload_frames(write_table(path, features, frame_id=["r0", "r1"], group_id=["r"] * 2))
    columns = {"frame_id": ["export/r0"], "group_id": ["r"], "label": ["hot_spot"]}
    client.import_labels(write_table(path, features[:1], **columns))
    client.import_labels(b"frame_id,label\nr0,normal\nr1,normal\n", replace=True)
    assert client.find_label(group_id="r")["label"] == "normal"


@dataclasses.dataclass
class ReferenceGroup:
    """The expected state of a group whose files all have the same `FRAME_COUNT` frames."""

    unit_count: int = 0
    is_group_known: bool = False
    was_uploaded: bool = False
    is_pooled: bool = False
    is_labeled: bool = False
    is_erased: bool = False
    is_expired: bool = False
    is_registered: bool = False
    """A test file had its frames while the pool did."""

    def get_label_count(self):
        return self.unit_count * (self.is_labeled and not self.is_erased)

    def apply_operation(self, operation):
        """Return the count in the reply to `operation`, or the type of its error."""
        is_held, label_count = self.is_pooled or self.is_labeled, self.get_label_count()
        is_unresolved = self.was_uploaded and not (is_held or self.is_registered)
        if operation == "erase":
            self.is_erased |= (is_held or self.is_registered) and self.is_group_known
            return None if self.is_erased else NotFoundError
        if self.is_erased:
            return 0
        if operation == "id_import" and not is_held:
            return InvalidInputError
        if operation in ("import", "test") and is_unresolved:
            return ConflictError
        if operation == "test":
            self.is_registered |= self.is_pooled
            return FRAME_COUNT
        self.unit_count = self.unit_count or (FRAME_COUNT if operation == "import" else 1)
        self.is_group_known |= operation in ("upload", "grouped_import")
        if operation == "upload":
            is_new, self.was_uploaded = not self.was_uploaded, True
            self.is_pooled |= is_new
            return FRAME_COUNT * (is_new and not self.is_expired)
        self.is_labeled = True
        return self.get_label_count() - label_count


def run_operation(client, path, index, operation):
    group_id, features = f"pack{index}", create_features(index, FRAME_COUNT)
    columns = {"frame_id": [f"{group_id}-{row}" for row in range(FRAME_COUNT)]}
    if operation in ("upload", "grouped_import"):
        columns["group_id"] = [group_id] * FRAME_COUNT
    if operation != "upload":
        columns["label"] = ["normal"] * FRAME_COUNT
    write_table(path, features[:, :0] if operation == "id_import" else features, **columns)
    try:
        if operation == "upload":
            return client.upload_frames(path)["accepted_count"]
        if operation == "test":
            row_count = client.set_test_file(path)["test_row_count"]
            client.remove_test_file()  # A server would register later uploads at its own time.
            return row_count
        if operation != "erase":
            return client.import_labels(path)["imported_count"]
        client.start_erasure(group_id=group_id)
    except (ConflictError, InvalidInputError, NotFoundError) as error:
        return type(error)
    return None


async def expire_pool(config):
    """Expire every uploaded unit, and wait until compaction has deleted its rows."""
    async with open_store(config) as store, open_worker_pool(config, store, FEATURE_COUNT) as pool:
        await pool.expire_units(await pool.get_sequence() + 1)

        async def is_empty():
            manifest = await ManifestStore(store, dict).read()
            return not any(item.row_count for shard in manifest.shards for item in shard.segments)

        await wait_until_true(is_empty)


@pytest.mark.parametrize(
    ("seed", "order", "id_prefix"),
    [
        (7100, ["upload", "set", "expire"], ""),
        (7101, ["upload", "expire", "refused"], ""),
        (7102, ["set", "upload", "register", "expire"], ""),
        (7103, ["upload", "set", "expire", "set"], "renamed/"),
        (7104, ["upload", "expire", "refused"], "renamed/"),
        (7105, ["upload", "set", "expire"], None),
    ],
)
def test_erasure_removes_expired_frames_from_a_test_file_without_groups(
    running_cluster, client, tmp_path, seed, order, id_prefix
):
    """With an `id_prefix` of `None`, the test file has no ids."""
    group_id, features = f"expired-{seed}", create_features(seed, 3)
    frame_ids, config = (
        [f"{group_id}-{row}" for row in range(3)],
        get_server_config(running_cluster),
    )
    columns = {} if id_prefix is None else {"frame_id": [id_prefix + name for name in frame_ids]}
    test_file = write_table(tmp_path / "test.csv", features, label=["normal"] * 3, **columns)
    path = write_table(tmp_path / "rows.csv", features, frame_id=frame_ids, group_id=[group_id] * 3)

    async def register_uploads():
        async with (
            open_store(config) as store,
            open_worker_pool(config, store, FEATURE_COUNT) as pool,
        ):
            await register_test_rows(store, pool, await read_held_out(store))

    async def erase_rows():
        """Pass what an erasure finds once the workers have also deleted their unlisted files."""
        async with open_store(config) as store:
            await remove_held_out_rows(store, [create_empty_frame(hash_unit("", group_id))])
            return len((await read_held_out(store)).units)

    client.remove_test_file()
    for step in order:
        if step == "upload":
            client.upload_frames(path)
        elif step == "set":
            assert client.set_test_file(test_file)["test_row_count"] == 3
        elif step == "refused":
            with pytest.raises(ConflictError, match=r"3 rows.*group_id of their upload"):
                client.set_test_file(test_file)
            write_table(path, features, label=["normal"] * 3, group_id=[group_id] * 3, **columns)
            assert client.set_test_file(path)["test_row_count"] == 3
        else:
            asyncio.run(expire_pool(config) if step == "expire" else register_uploads())
    assert asyncio.run(erase_rows()) == 0
    client.start_erasure(group_id=group_id)


@pytest.mark.parametrize("has_test_file", [False, True])
def test_test_file_does_not_change_the_import_of_a_renamed_expired_frame(
    running_cluster, client, tmp_path, has_test_file
):
    path, features = tmp_path / "rows.csv", create_features(7110 + has_test_file, 2)
    group_id, *frame_ids = (f"tested-{has_test_file}-{index}" for index in range(4))
    columns = {"frame_id": frame_ids[:2], "group_id": [group_id] * 2}
    client.upload_frames(write_table(path, features, **columns))
    if has_test_file:
        write_table(path, features[:1], frame_id=frame_ids[:1], label=["normal"])
        client.set_test_file(path)
        client.remove_test_file()
    asyncio.run(expire_pool(get_server_config(running_cluster)))
    write_table(path, features[1:], frame_id=frame_ids[2:], group_id=[group_id], label=["normal"])
    assert client.import_labels(path)["imported_count"] == 1


async def test_import_knows_the_units_that_have_left_the_ledger():
    """`Ledger.get_import_weights` lowers their weight, whatever ids their rows have."""
    pins = PinnedSequences(np.array([3, 4]), np.array([5, 9]))
    services = AsyncMock()
    services.participant.log.refresh.return_value = SiteState(PublicState(), Ledger(pins))
    services.pool.register_units.return_value = np.array([0, 1, 5, 6, 10])
    frames = list(map(create_empty_frame, range(5)))
    assert await register_import(services, frames) == [1, 2]


def test_any_order_of_operations_matches_the_reference_model(running_cluster, client, tmp_path):
    generator, groups = np.random.default_rng(0), [ReferenceGroup() for _ in range(24)]
    orders = [generator.permutation(OPERATIONS).tolist() for _ in groups]
    for step in range(len(OPERATIONS)):
        if step in (2, 5):
            asyncio.run(expire_pool(get_server_config(running_cluster)))
            for group in groups:
                group.is_pooled, group.is_expired = False, group.unit_count > 0
        for index, (group, order) in enumerate(zip(groups, orders, strict=True)):
            actual = run_operation(client, tmp_path / "rows.csv", index, order[step])
            assert actual == group.apply_operation(order[step]), order[: step + 1]
        names = [item["frame_id"].partition("-")[0] for item in client.list_labels()]
        label_counts = [names.count(f"pack{index}") for index in range(len(groups))]
        assert label_counts == [group.get_label_count() for group in groups]
    assert {(group.unit_count, group.is_erased) for group in groups} == {
        (count, is_erased) for count in (1, FRAME_COUNT) for is_erased in (False, True)
    }


def test_import_succeeds_while_unrelated_frames_are_indexed(running_cluster, client, tmp_path):
    columns = {"frame_id": ["m0"], "label": ["normal"]}
    path = write_table(tmp_path / "labels.csv", create_features(109, 1), **columns)

    async def import_with_contention():
        async with open_store(get_server_config(running_cluster)) as store:
            task = asyncio.create_task(asyncio.to_thread(client.import_labels, path))
            for unit in itertools.takewhile(lambda _: not task.done(), range(1, 2001)):
                await add_index_part(store, build_index([Frame(unit, f"n{unit}", np.zeros(0))]))
            assert task.done()
            return await task

    assert asyncio.run(import_with_contention())["imported_count"] == 1


def test_lookup_is_stale_once_a_frame_of_its_file_is_imported(running_cluster, client, tmp_path):
    features, config = create_features(110, 1), get_server_config(running_cluster)
    batch = FrameBatch(frame_ids=pa.array(["o0"]), features=features.astype(np.float32))
    path = write_table(tmp_path / "labels.csv", features, frame_id=["o0"], label=["normal"])

    async def check_lookup():
        async with (
            open_store(config) as store,
            open_worker_pool(config, store, FEATURE_COUNT) as pool,
        ):
            lookup = await look_up_frames(store, pool, batch)
            assert await is_lookup_current(store, pool, lookup)
            await asyncio.to_thread(client.import_labels, path)
            assert not await is_lookup_current(store, pool, lookup)

    asyncio.run(check_lookup())


def test_correction_moves_a_defect_to_another_frame_of_its_group(client, tmp_path):
    ids = {"frame_id": ["moved-0", "moved-1"], "group_id": ["moved"] * 2}
    client.upload_frames(write_table(tmp_path / "rows.csv", create_features(7200, 2), **ids))
    client.import_labels(b"frame_id,label\nmoved-0,hot_spot\n")
    prefix = b"frame_id,label\nmoved-1,hot_spot\n"
    for consistent_row in b"", b"moved-0,hot_spot\n":
        assert client.import_labels(prefix + consistent_row, replace=True)["replaced_count"] == 0
    correction = prefix + b"moved-0,normal\n"
    with pytest.raises(ConflictError, match=r"'moved-0' .* is 'hot_spot', not 'normal'"):
        client.import_labels(correction)
    assert client.import_labels(correction, replace=True)["replaced_count"] == 1
    assert client.find_label(frame_id="moved-1")["label"] == "hot_spot"
    assert client.import_labels(correction)["duplicate_count"] == 2


@pytest.mark.parametrize(("seed", "id_format"), [(7201, "P{}   "), (7203, "{}.0000000000")])
def test_corrected_csv_export_names_the_stored_ids(
    running_cluster, client, tmp_path, seed, id_format
):
    frame_id, group_id = id_format.format(seed), id_format.format(seed + 1)
    columns = {"frame_id": [frame_id], "group_id": [group_id], "label": ["hot_spot"]}
    table = pa.table(columns | {"features": create_features(seed, 1).tolist()})
    pq.write_table(table, path := tmp_path / "labels.parquet")
    client.import_labels(path)
    connection = ("--directory", running_cluster.directory, "--site", "site_0")
    run_json_command("labels", "export", export_path := tmp_path / "export.csv", *connection)
    header, *lines = export_path.read_text().splitlines(keepends=True)
    (line,) = (line for line in lines if frame_id in line)
    client.import_labels((header + line.replace("hot_spot", "normal")).encode(), replace=True)
    assert client.find_label(group_id=group_id)["label"] == "normal"


def test_frames_uploaded_to_an_erased_group_do_not_return_without_it(client, tmp_path):
    path, features = tmp_path / "rows.csv", create_features(7205, 2)
    client.upload_frames(write_table(path, features[:1], frame_id=["late-0"], group_id=["late"]))
    client.start_erasure(group_id="late")

    def write_row(**columns):
        return write_table(path, features[1:], frame_id=["late-1"], **columns)

    assert client.upload_frames(write_row(group_id=["late"]))["duplicate_count"] == 1
    assert client.import_labels(write_row(label=["normal"]))["duplicate_count"] == 1
    result = client.import_labels(write_row(group_id=["late"], label=["normal"]))
    assert result["duplicate_count"] == 1
    assert client.upload_frames(write_row())["duplicate_count"] == 1


@pytest.mark.parametrize(
    ("seed", "operation"), list(enumerate(["replace", "id_import", "test_id", "test_vector"], 7300))
)
def test_files_drop_a_frame_that_was_uploaded_to_an_erased_group(client, tmp_path, seed, operation):
    path, features = tmp_path / "rows.csv", create_features(seed, 3)
    frame_ids = kept_id, _, late_id = [f"{seed}-{index}" for index in range(3)]
    groups = [f"kept-{seed}", f"erased-{seed}"]
    client.upload_frames(write_table(path, features[:2], frame_id=frame_ids[:2], group_id=groups))
    client.start_erasure(group_id=groups[1])
    client.upload_frames(write_table(path, features[2:], frame_id=[late_id], group_id=groups[1:]))
    label_file = f"frame_id,label\n{kept_id},normal\n"
    if operation == "replace":
        client.import_labels(label_file.encode())
        write_table(path, features[2:], frame_id=[late_id], group_id=groups[:1], label=["hot_spot"])
        client.import_labels(path, replace=True)
        assert client.find_label(group_id=groups[0])["frame_id"] == kept_id
    elif operation == "id_import":
        result = client.import_labels(f"{label_file}{late_id},normal\n".encode())
        assert (result["imported_count"], result["duplicate_count"]) == (1, 1)
    else:
        columns = {"frame_id": frame_ids} if operation == "test_id" else {}
        values = features.round(2) if columns else features
        write_table(path, values, label=["normal"] * 3, **columns)
        assert client.set_test_file(path)["test_row_count"] == 1


@pytest.mark.parametrize("is_upload", [False, True])
def test_erasure_of_a_grouped_frame_names_its_group(client, tmp_path, is_upload):
    path, features = tmp_path / "rows.csv", create_features(7310 + is_upload, 1)
    frame_id, group_id = f"member-{is_upload}", f"owner-{is_upload}"
    columns = {"frame_id": [frame_id], "label": ["normal"]}
    client.set_test_file(write_table(path, features, **columns))
    if is_upload:
        client.upload_frames(write_table(path, features, frame_id=[frame_id], group_id=[group_id]))
    else:
        client.import_labels(write_table(path, features, group_id=[group_id], **columns))
    with pytest.raises(ConflictError, match=f"belongs to group '{group_id}'"):
        client.start_erasure(frame_id=frame_id)


def test_erasure_of_an_imported_groups_second_frame_names_its_group(client, tmp_path):
    path, features = tmp_path / "rows.csv", create_features(7391, 2)
    columns = {"frame_id": ["indexed-member-0", "indexed-member-1"], "label": ["normal"] * 2}
    client.import_labels(write_table(path, features, group_id=["indexed-owner"] * 2, **columns))
    client.set_test_file(write_table(path, features, **columns))
    with pytest.raises(ConflictError, match="belongs to group 'indexed-owner'"):
        client.start_erasure(frame_id="indexed-member-1")


def test_row_numbers_of_a_test_file_are_no_frame_ids(client, tmp_path):
    path = tmp_path / "rows.csv"
    client.upload_frames(write_table(path, create_features(7206, 1), frame_id=[2]))
    client.set_test_file(write_table(path, create_features(7207, 3), label=["normal"] * 3))
    with pytest.raises(NotFoundError):
        client.start_erasure(frame_id="3")
    client.start_erasure(frame_id="2")
    assert client.get_quality()["test_row_count"] == 3
    assert client.set_test_file(path)["test_row_count"] == 3


def test_erased_test_rows_do_not_return_without_their_group(client, tmp_path):
    path, features, labels = tmp_path / "rows.csv", create_features(7208, 2), ["normal"] * 2
    client.set_test_file(write_table(path, features, group_id=["held-0", "held-1"], label=labels))
    client.start_erasure(group_id="held-0")
    assert client.set_test_file(write_table(path, features, label=labels))["test_row_count"] == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-32: release 0.3.0 kept no hash of these frames"
)
def test_group_erased_by_an_earlier_release_does_not_return(running_cluster, client, tmp_path):
    async def store_legacy_erasure(unit):
        assignment_id, erasure = format_assignment_id(unit), Erasure(unit, "operator", 0, 1, "done")
        async with open_store(get_server_config(running_cluster)) as store:
            await write_tombstones(store, [unit])
            await store.commit({}, {DONE_ERASURE_PREFIX + assignment_id: codec.encode(erasure)})

    asyncio.run(store_legacy_erasure(hash_unit("", "legacy")))
    path, features = tmp_path / "rows.csv", create_features(7320, 1)
    write_table(path, features, frame_id=["legacy-0"], label=["normal"])
    assert client.import_labels(path)["imported_count"] == 0


@pytest.mark.xfail(
    strict=True, raises=NotFoundError, reason="LEAK-39: release 0.3.0 kept no hash of replaced rows"
)
def test_row_of_a_test_file_that_an_earlier_release_replaced_is_erased(
    running_cluster, client, tmp_path
):
    async def delete_legacy_file():
        async with open_store(get_server_config(running_cluster)) as store:
            await store.commit({}, {HELD_OUT_KEY: None})

    path, features = tmp_path / "rows.csv", create_features(7330, 2)
    client.set_test_file(write_table(path, features[:1], group_id=["replaced"], label=["normal"]))
    asyncio.run(delete_legacy_file())
    client.set_test_file(write_table(path, features[1:], group_id=["present"], label=["normal"]))
    client.start_erasure(group_id="replaced")


NO_TOMBSTONES_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-29: an earlier upload stored no tombstones"
)


@pytest.mark.parametrize(
    ("has_tombstones", "has_other_group"),
    [
        (True, False),
        (True, True),
        (False, False),
        pytest.param(False, True, marks=NO_TOMBSTONES_XFAIL),
    ],
)
def test_earlier_upload_to_an_erased_group_stays_out_of_a_test_file(
    running_cluster, client, tmp_path, monkeypatch, has_tombstones, has_other_group
):
    seed = 7450 + has_tombstones + 2 * has_other_group
    path, features = tmp_path / "rows.csv", create_features(seed, 3)
    group_id, *frame_ids = (f"earlier-{seed}-{index}" for index in range(4))

    async def upload_second_frame():
        config = get_server_config(running_cluster)
        values = features[1:2].astype(np.float32)
        batch = FrameBatch(pa.array(frame_ids[1:2]), values, group_ids=pa.array([group_id]))
        async with (
            open_store(config) as store,
            open_worker_pool(config, store, FEATURE_COUNT) as pool,
        ):
            await pool.ingest([batch])

    client.upload_frames(
        write_table(path, features[:1], frame_id=frame_ids[:1], group_id=[group_id])
    )
    client.start_erasure(group_id=group_id)
    if not has_tombstones:
        monkeypatch.setattr(upload, "hash_tombstones", lambda fingerprints: fingerprints[:0])
    asyncio.run(upload_second_frame())
    columns = {"frame_id": frame_ids[1:], "group_id": [f"other-{seed}" * has_other_group] * 2}
    client.upload_frames(write_table(path, features[2:], **{k: v[1:] for k, v in columns.items()}))
    write_table(path, features[1:], label=["normal"] * 2, **columns)
    if has_tombstones or has_other_group:
        assert client.set_test_file(path)["test_row_count"] == 1
    else:
        with pytest.raises(ConflictError, match=f"1 rows, such as frame_id '{frame_ids[1]}'"):
            client.set_test_file(path)
