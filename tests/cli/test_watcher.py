"""`ingest --watch` misses no file, sends no unfinished value, and rereads no old directory."""

import errno
import gzip
import os
import random
import shutil
from unittest.mock import Mock

import pytest
import tifffile

from fedlabel.cli.extractor_options import ImageOptions
from fedlabel.cli.ingestion import scanner, uploader
from fedlabel.cli.ingestion.images import ImageUploader
from fedlabel.cli.ingestion.notifications import Notifications
from fedlabel.errors import FedlabelError, ForbiddenError, UnavailableError
from tests.support.cluster import wait_until
from tests.support.extractors import write_extractor
from tests.support.thermal_files import render_celsius
from tests.support.watching import RecordingSite, watch_paths, write_rows


@pytest.fixture
def site():
    return RecordingSite()


@pytest.fixture
def tiny_budgets(monkeypatch):
    """Each poll covers as little of a test's tree as it does of a month's."""
    settings = {"CHUNK_SIZE": 2, "RECENT_COUNT": 2, "SMALL_DIRECTORY_CHUNK_COUNT": 2}
    for name, value in (settings | {"SWEEP_TIME_SHARE": 0, "LISTING_TIME_SHARE": 0}).items():
        monkeypatch.setattr(scanner, name, value)


@pytest.fixture
def no_notifications(monkeypatch):
    monkeypatch.setattr(Notifications, "watch_directory", lambda *_: None)


@pytest.mark.usefixtures("tiny_budgets", "no_notifications")
def test_cost_of_a_new_file_does_not_follow_the_old_ones(tmp_path, monkeypatch):
    def count_reads(root, directory_count):
        site, reads = RecordingSite(), []
        for index in range(3 * directory_count):
            write_rows(root / f"day/{index // 3}/{index}.csv", index)
        with watch_paths(site, [root]) as watch, monkeypatch.context() as patch:
            watch.run_polls(3)
            write_rows(root / "today/1.csv", "new")
            for module, name in (scanner, "get_file_version"), (scanner, "classify_entry"):
                original = getattr(module, name)
                patch.setattr(module, name, lambda *a, f=original: reads.append(a) or f(*a))
            watch.run_polls(2)
        assert site.sent_ids[3 * directory_count :] == ["new"]
        return len(reads)

    assert count_reads(tmp_path / "large", 100) < 1.5 * count_reads(tmp_path / "small", 10)


@pytest.mark.usefixtures("tiny_budgets")
def test_notification_spares_the_listing_of_a_large_directory(tmp_path, site, monkeypatch):
    for index in range(100):
        write_rows(tmp_path / f"{index}.csv", index)
    with watch_paths(site, [tmp_path]) as watch:
        watch.run_polls(2)
        monkeypatch.setattr(scanner.Scanner, "_list_directory", lambda *_: iter(()))
        write_rows(tmp_path / ".partial", "new").rename(tmp_path / "new.csv")
        wait_until(lambda: watch.run_polls(1) or site.sent_ids[100:] == ["new"])


@pytest.mark.usefixtures("tiny_budgets", "no_notifications")
@pytest.mark.parametrize("keeps_directory_times", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_random_changes_restarts_and_outages_lose_no_row(
    tmp_path, site, monkeypatch, seed, keeps_directory_times
):
    generator, root, rows = random.Random(seed), tmp_path / "in", {}
    root.mkdir()
    if keeps_directory_times:
        get_version = scanner.get_file_version
        monkeypatch.setattr(
            scanner,
            "get_file_version",
            lambda path: (1, 0, 0) if os.path.isdir(path) else get_version(path),  # noqa: PTH112
        )
    for step in range(150):
        parts = generator.choices("abc", k=generator.randrange(3))
        path = root.joinpath(*parts, f"{generator.randrange(8)}.csv")
        action = generator.choice(["write"] * 6 + ["replace", "delete", "outage"])
        if action == "delete" and parts:
            shutil.rmtree(path.parent, ignore_errors=True)
            rows = {key: ids for key, ids in rows.items() if key.exists()}
        elif action == "outage":
            site.errors.append(UnavailableError("the site is down"))
        else:
            rows[path] = [*rows.get(path, ()), f"row-{step}"]
            output_path = path.with_name(".partial") if action == "replace" else path
            write_rows(output_path, *rows[path]).replace(path)
        if generator.random() < 0.2:
            with watch_paths(site, [root], tmp_path / "state.db") as watch:
                watch.run_polls(generator.randrange(1, 4))
    for _ in range(8):
        with watch_paths(site, [root], tmp_path / "state.db") as watch:
            watch.run_polls(25)
            indexed_paths = {file.path for file in watch.index.list_files((0, b""), 1000)}
    assert set(site.sent_ids) >= {frame_id for ids in rows.values() for frame_id in ids}
    assert indexed_paths == set(map(str, rows))


@pytest.mark.usefixtures("no_notifications")
def test_file_that_arrives_within_the_time_resolution_needs_no_sweep(tmp_path, site, monkeypatch):
    monkeypatch.setattr(scanner.Scanner, "_sweep_listings", lambda _: iter(()))
    write_rows(tmp_path / "1.csv", "a")
    with watch_paths(site, [tmp_path]) as watch:
        watch.run_polls(1)
        modification_time = tmp_path.stat().st_mtime_ns
        write_rows(tmp_path / "2.csv", "b")
        os.utime(tmp_path, ns=(modification_time, modification_time))
        watch.run_polls(2)
    assert site.sent_ids == ["a", "b"]


@pytest.mark.parametrize("leaves_mount_point", [False, True])
def test_share_that_returns_loses_and_repeats_nothing(tmp_path, site, leaves_mount_point):
    root = tmp_path / "share"
    write_rows(root / "day/1.csv", "uploaded")
    with watch_paths(site, [root]) as watch:
        watch.run_polls(3)
        write_rows(root / "day/2.csv", "pending")
        watch.run_polls(1)
        root.rename(tmp_path / "server")
        if leaves_mount_point:
            root.mkdir()
        watch.run_polls(3)
        (tmp_path / "server").rename(root)
        watch.run_polls(3)
    assert (site.sent_ids, watch.uploader.failed_files) == (["uploaded", "pending"], {})


def test_dangling_link_is_read_once_its_target_exists(tmp_path, site):
    root = tmp_path / "in"
    root.mkdir()
    (root / "share").symlink_to(tmp_path / "volume")
    with watch_paths(site, [root]) as watch:
        watch.run_polls(2)
        assert list(watch.uploader.failed_files) == [root / "share"]
        write_rows(tmp_path / "volume/1.csv", "a")
        write_rows(tmp_path / "volume/@eaDir/1.csv", "copy")
        (tmp_path / "volume/cycle").symlink_to(root)
        watch.run_polls(4)
    assert (site.sent_ids, watch.uploader.failed_files) == (["a"], {})


def test_repointed_link_keeps_groups_and_the_last_images_of_its_former_target(tmp_path):
    def write_image(name):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        tifffile.imwrite(tmp_path / name, render_celsius())

    site, link = RecordingSite(feature_count=8), tmp_path / "current"
    write_image("day-1/uploaded.tif")
    link.symlink_to("day-1")
    options = ImageOptions(write_extractor(tmp_path / "extractor.onnx"), tmp_path, 1, None)
    with watch_paths(site, [link], uploader=ImageUploader(site, [link], options)) as watch:
        watch.run_polls(2)
        write_image("day-1/pending.tif")
        watch.run_polls(1)
        for name in ("day-1/unseen.tif", "day-2/single.tif", "day-2/pack/1.tif"):
            write_image(name)
        link.unlink()
        link.symlink_to("day-2")
        watch.run_polls(3)
        shutil.rmtree(tmp_path / "day-1")
        watch.run_polls(2)
    group_ids = [group_id for batch in site.batches for group_id in batch.group_ids.to_pylist()]
    assert sorted(zip(site.sent_ids, group_ids, strict=True)) == [
        *((f"day-1/{name}.tif", None) for name in ("pending", "unseen", "uploaded")),
        ("day-2/pack/1.tif", "day-2/pack"),
        ("day-2/single.tif", None),
    ]
    assert not watch.uploader.failed_files


def test_file_is_sent_only_after_an_interval_without_a_change(tmp_path, site):
    with watch_paths(site, [tmp_path]) as watch:
        for value in ("8", "87", "87.25"):
            (tmp_path / "a.csv").write_text(f"frame_id,f0\na,{value}\n")
            watch.run_polls(1)
        watch.run_polls(3)
    assert site.rows == [("a", 87.25)]


@pytest.mark.parametrize("first_content", ["frame_id,f0\na,1.5\n", "frame_id,f0\na,1.5\nc"])
def test_no_file_is_sent_that_changed_during_an_earlier_request(tmp_path, site, first_content):
    (tmp_path / "a.csv").write_text(first_content)
    path = write_rows(tmp_path / "b.csv", "b")
    with watch_paths(site, [tmp_path]) as watch:
        watch.run_polls(1)
        site.get_session = lambda: path.write_text("frame_id,f0\nb,8.5\n\n") and site.session
        watch.run_polls(1)
        del site.get_session
        path.write_text("frame_id,f0\nb,8.5625\n")
        watch.run_polls(2)
    assert set(site.rows) == {("a", 1.5), ("b", 8.5625)}


@pytest.mark.parametrize("error", [OSError("Input/output error"), FedlabelError("HTTP 500")])
def test_failed_upload_is_retried(tmp_path, error):
    site = RecordingSite([error] * 2)
    write_rows(tmp_path / "a.csv", "a")
    with watch_paths(site, [tmp_path]) as watch:
        watch.run_polls(50)
    assert (site.request_count, site.sent_ids, watch.uploader.failed_files) == (3, ["a"], {})


def test_share_that_fails_during_a_request_does_not_end_the_watcher(tmp_path, site, monkeypatch):
    write_rows(tmp_path / "a.csv", "a")
    with watch_paths(site, [tmp_path]) as watch:
        with monkeypatch.context() as patch:
            error = OSError(errno.ESTALE, "Stale file handle")
            patch.setattr(uploader, "get_file_version", Mock(side_effect=error))
            watch.run_polls(3)
        watch.run_polls(1)
    assert site.sent_ids == ["a"]


@pytest.mark.usefixtures("tiny_budgets")
def test_file_that_a_directory_replaces_is_not_retried(tmp_path, site):
    path = write_rows(tmp_path / "day.csv", "old")
    with watch_paths(site, [tmp_path]) as watcher:
        watcher.run_polls(3)
        path.unlink()
        write_rows(path / "part.csv", "new")
        watcher.run_polls(12)
        assert (site.sent_ids, site.request_count) == (["old", "new"], 2)
        assert not watcher.uploader.failed_files


def test_large_directory_that_is_recreated_is_watched_again(tmp_path, site):
    with watch_paths(site, [tmp_path]) as watch:
        for name in "ab":
            for index in range(10):
                write_rows(tmp_path / f".next/{name}{index}.csv", f"{name}{index}")
            shutil.rmtree(tmp_path / "large", ignore_errors=True)
            (tmp_path / ".next").rename(tmp_path / "large")
            watch.run_polls(20)
    assert sorted(site.sent_ids) == [f"{name}{index}" for name in "ab" for index in range(10)]


def test_invalid_file_is_retried_at_doubling_intervals(tmp_path, site):
    (tmp_path / "a.parquet").write_bytes(b"PAR1 truncated")
    with watch_paths(site, [tmp_path]) as watch:
        watch.run_polls(40)
    assert site.request_count == len([1, 2, 4, 8, 16, 32])


def test_revoked_token_ends_the_watcher(tmp_path):
    write_rows(tmp_path / "a.csv", "a")
    site = RecordingSite([ForbiddenError("the token has been revoked")])
    with watch_paths(site, [tmp_path]) as watch, pytest.raises(ForbiddenError):
        watch.run_polls(2)


@pytest.mark.parametrize("name", ["a.csv", "a.log", "a.parquet", "a.csv.gz"])
@pytest.mark.parametrize("other_count", [0, 2])
def test_unfinished_line_is_withheld_whatever_the_suffix(tmp_path, site, name, other_count):
    path, encode = tmp_path / name, gzip.compress if name.endswith(".gz") else bytes
    path.write_bytes(encode(b"frame_id,f0\na,54.25\nb,5"))
    others = [write_rows(tmp_path / f"{index}.csv", "other") for index in range(other_count)]
    with watch_paths(site, [path, *others]) as watch:
        watch.run_polls(3)
        assert "no line ending" in watch.uploader.failed_files[path]
        with path.open("ab") as file:
            file.write(encode(b"5.125\n"))
        watch.run_polls(2)
    assert set(site.rows) - {("other", 1.5)} == {("a", 54.25), ("b", 55.125)}
    assert not watch.uploader.failed_files
