"""`backup --continuous` to a real S3 server that stalls, stops and fills up."""

import contextlib
import os
import signal
import time

import pytest

from fedlabel.errors import UnavailableError
from fedlabel.storage.objects import open_object_store
from tests.support.api import queue_frames, send_request
from tests.support.cluster import wait_until
from tests.support.commands import run_command, start_command
from tests.support.s3 import S3Server
from tests.support.sites import ROW_COUNT, OperatedSite, find_files


@pytest.fixture
def site(stopped_cluster, tmp_path):
    stopped_cluster.start(stopped_cluster.find_nodes(site="site_0"))
    return OperatedSite(stopped_cluster, "site_0", tmp_path)


@contextlib.contextmanager
def run_backup(site, server, url):
    arguments, log_file = ("backup", url, "--continuous", *site.options), site.directory / "a.log"
    environment = os.environ | server.get_environment()
    with start_command(*arguments, log_file=log_file, env=environment) as process:
        wait_until(lambda: site.client.get_status()["backup"])
        yield process
    assert "Traceback" not in log_file.read_text()


def save_labels(site, name):
    queue_frames(site.cluster, site.name, [f"{name}<{index}>" for index in range(3)])
    return site.label_queue()


def wait_for_backup(site):
    start_time = time.time()
    wait_until(
        lambda: site.client.get_status()["backup"]["age_seconds"] < time.time() - start_time - 1
    )


def restore_lost_site(site, server, url):
    site.erase_nodes()
    run_command("restore", url, *site.options, env=os.environ | server.get_environment())
    site.cluster.start(site.servers)
    return {item["frame_id"] for item in site.client.list_labels()}


def test_whole_site_is_restored_after_outages_of_the_server(site, s3_server):
    url = s3_server.create_url()
    site.client.upload_frames(site.write_frames(0))
    expected = save_labels(site, "before")
    with run_backup(site, s3_server, url) as process:
        s3_server.process.send_signal(signal.SIGSTOP)
        expected |= save_labels(site, "stalled")
        wait_until(lambda: site.client.get_status()["backup"]["age_seconds"] > 5)
        s3_server.process.send_signal(signal.SIGCONT)
        wait_for_backup(site)

        s3_server.kill()
        expected |= save_labels(site, "unreachable")
        wait_until(lambda: "copying labels failed" in str(site.client.get_status()["warnings"]))
        s3_server.start()
        wait_for_backup(site)
        wait_until(lambda: "backup" not in str(site.client.get_status()["warnings"]))

        environment = os.environ | s3_server.get_environment()
        second = run_command("backup", url, *site.options, env=environment, expected_status=1)
        assert "another backup" in second.stderr
        expected |= save_labels(site, "last")
        wait_for_backup(site)
        description = site.cluster.description.get_site(site.name)
        metrics_url = f"{description.urls[0]}/metrics"
        metrics = send_request(site.cluster, "GET", metrics_url, description.operator_token).data
        assert b"\nfedlabel_backup_age_seconds " in metrics and b"continuous 1.0" in metrics
        assert "continuous, in s3://" in run_command("status", *site.options).stdout
        process.kill()
    assert not find_files(s3_server.directory, [name.encode() for name in (*expected, "0-17/0")])
    assert len(expected) == 12
    assert restore_lost_site(site, s3_server, url) == expected
    assert site.client.get_status()["pool"]["frame_count"] == ROW_COUNT


def test_terminated_backup_releases_its_location(site, s3_server):
    with run_backup(site, s3_server, s3_server.create_url()) as process:
        process.terminate()
        assert process.wait(30) == 128 + signal.SIGTERM
    assert not site.client.get_status()["backup"]["is_continuous"]


def test_full_server_keeps_the_backup_valid_and_the_site_labeling(site, tmp_path):
    with S3Server(tmp_path / "s3", volume_count=8, volume_megabytes=1) as server:
        url = server.create_url()
        expected = save_labels(site, "before")
        with run_backup(site, server, url) as process:
            expected |= save_labels(site, "copied")
            wait_for_backup(site)
            objects = open_object_store(server.create_url(), server.settings)
            with pytest.raises(UnavailableError):
                for index in range(300):  # The server measures its volumes every few seconds.
                    objects.write_object(str(index), os.urandom(1 << 19))
                    time.sleep(0.1)
            assert save_labels(site, "full")
            wait_until(lambda: "copying labels failed" in str(site.client.get_status()["warnings"]))
            assert process.poll() is None
            process.kill()
        assert restore_lost_site(site, server, url) == expected
