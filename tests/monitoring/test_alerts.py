"""The shipped alert rules: under `promtool test rules`, and in a Prometheus that scrapes nodes."""

import contextlib
import re
import subprocess
import time

import pytest
import urllib3
import yaml

from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.storage.node.config import Role
from tests.support.api import upload_sample_frames
from tests.support.cluster import wait_until
from tests.support.commands import REPOSITORY, invoke_command, run_command
from tests.support.company import MANUAL_PAGE
from tests.support.programs import install_prometheus

DAY = 86_400
MINUTE_COUNT = 150
# For each alert: the series of one server, its values when healthy, and when failing.
CASES = {
    "ServerDown": ("up", "1", "0"),
    "AllServersDown": ("up", "1", "0"),
    "NodeUnhealthy": ('fedlabel_node_healthy{node="north-worker-0"}', "1", "0"),
    "ServerHung": ("fedlabel_unanswered_requests_total", "3", "0+0.03"),
    "DiskAlmostFull": ("fedlabel_disk_free_ratio", "0.06", "0.04"),
    "ImagesUnavailable": ("fedlabel_image_outages_total", "0+0.1", "0+2"),
    "CoordinatorUnreachable": ('fedlabel_coordinator_connected{url="a"}', "1", "0"),
    "SiteDisconnected": ('fedlabel_site_connected{site="south"}', "1", "0"),
    "ClockJumped": ("fedlabel_clock_jump_seconds", "0", "-90000"),
    "RoundWaiting": ('fedlabel_round_stall_info{site="south",reason="overdue"}', None, "1"),
    "LogDiverged": ('fedlabel_round_stall_info{site="south",reason="diverged_log"}', None, "1"),
    "StoreRolledBack": ("fedlabel_store_regressed", "0", "1"),
    "UploadsSuspended": ("fedlabel_uploads_suspended", "0", "1"),
    "StoreLeaderUnstable": ("fedlabel_store_term", "7+0.1", "7+1"),
    "StoreFull": ("fedlabel_store_full", "0", "1"),
    "ShardsUnderReplicated": ('fedlabel_shards{state="under_replicated"}', "0", "3"),
    "ShardsUnavailable": ('fedlabel_shards{state="unavailable"}', "0", "3"),
    "RepliesFailing": ("fedlabel_failed_replies_total", "5", "0+0.1"),
    "CertificateExpiring": ("fedlabel_certificate_expiry_timestamp_seconds", 31 * DAY, 29 * DAY),
    "CompanyCertificateExpiring": (
        "fedlabel_company_certificate_expiry_timestamp_seconds",
        8 * DAY,
        6 * DAY,
    ),
    "ContinuousBackupLate": ("fedlabel_backup_age_seconds", 60, 400),
    "BackupOld": ("fedlabel_backup_age_seconds", DAY, 3 * DAY),
    "BlockingBatch": ("fedlabel_blocking_batch", "0", "1"),
    "QualityDropped": ("fedlabel_quality_warnings", "0", "1"),
    "StatusWarning": ("fedlabel_warnings", "0", "2"),
}
REDUNDANT_ALERTS = ("AllServersDown", "CoordinatorUnreachable", "SiteDisconnected")
REDUNDANT_ALERTS += ("ContinuousBackupLate", "BackupOld")
"""One healthy server keeps these silent."""
OTHER_RUNBOOK_SECTIONS = {"choosing-and-upgrading-etcd"}


@pytest.fixture(scope="module")
def rules_file(tmp_path_factory):
    path = tmp_path_factory.mktemp("rules") / "fedlabel-alerts.yml"
    invoke_command(f"alerts {path}")
    return path


@pytest.fixture(scope="module")
def rules(rules_file):
    (group,) = yaml.safe_load(rules_file.read_text())["groups"]
    return {rule["alert"].removeprefix("Fedlabel"): rule for rule in group["rules"]}


def create_case(name, values_by_server, is_firing):
    metric, _, labels = CASES[name][0].removesuffix("}").partition("{")
    series = [
        {
            "series": f'{metric}{{job="fedlabel-north",instance="{index}",{labels}}}',
            "values": f"{values}{'' if '+' in str(values) else '+0'}x{MINUTE_COUNT}",
        }
        for index, values in enumerate(values_by_server)
        if values is not None
    ]
    series += [
        {
            "series": f'fedlabel_backup_continuous{{job="fedlabel-north",instance="{index}"}}',
            "values": f"{int(name == 'ContinuousBackupLate')}+0x{MINUTE_COUNT}",
        }
        for index in range(2)
    ]
    check = {
        "expr": f'group(ALERTS{{alertname="Fedlabel{name}",alertstate="firing"}})',
        "eval_time": f"{MINUTE_COUNT}m",
        "exp_samples": [{"labels": "{}", "value": 1}] * is_firing,
    }
    name = f"{name} with {values_by_server}"
    return {"name": name, "interval": "1m", "input_series": series, "promql_expr_test": [check]}


def test_each_alert_fires_for_its_failure_and_not_without_it(rules, rules_file, tmp_path):
    assert rules.keys() == CASES.keys()
    cases = []
    for name, (_, healthy, failing) in CASES.items():
        cases.append(create_case(name, [healthy, healthy], is_firing=False))
        cases.append(create_case(name, [failing, failing], is_firing=True))
        cases.append(create_case(name, [healthy, failing], name not in REDUNDANT_ALERTS))
    path = tmp_path / "cases.yml"
    path.write_text(yaml.safe_dump({"rule_files": [str(rules_file)], "tests": cases}))
    command = [install_prometheus() / "promtool", "test", "rules", path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def list_anchors(page_name, level="#+"):
    headings = re.findall(rf"^{level} (.*)", (REPOSITORY / "docs" / page_name).read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_alerts_name_existing_sections_and_every_failure_of_the_runbook(rules):
    links = [rule["annotations"]["manual"].partition("#")[::2] for rule in rules.values()]
    assert all(anchor in list_anchors(page_name) for page_name, anchor in links if anchor)
    covered = {anchor for page_name, anchor in links if page_name == "runbook.md"}
    assert list_anchors("runbook.md", "##") - covered == OTHER_RUNBOOK_SECTIONS


def create_job(name, service, client, cluster, directory):
    """Return the manual's job for one organization of `cluster`."""
    (text,) = re.findall(r"```yaml\n(.*?)```", MANUAL_PAGE.read_text(), re.DOTALL)
    (job,) = yaml.safe_load(text)["scrape_configs"]
    (directory / name).write_text(client.add_account("prometheus", "observer"))
    job["job_name"] = job["job_name"].replace("north", name)
    job["tls_config"]["ca_file"] = str(cluster.ca_file)
    job["authorization"]["credentials_file"] = str(directory / name)
    job["static_configs"][0]["targets"] = [url.removeprefix("https://") for url in service.urls]
    return job


@contextlib.contextmanager
def run_prometheus(cluster, rules_file, directory):
    """Yield a function that reads Prometheus's API."""
    site, alliance = cluster.description.sites[0], cluster.description.coordinator
    jobs = [
        create_job("site", site, cluster.create_site_client(site.name), cluster, directory),
        create_job("alliance", alliance, cluster.create_coordinator_client(), cluster, directory),
    ]
    intervals = {"scrape_interval": "3s", "evaluation_interval": "1s"}
    settings = {"global": intervals, "rule_files": [str(rules_file)], "scrape_configs": jobs}
    (directory / "prometheus.yml").write_text(yaml.safe_dump(settings))
    address = f"127.0.0.1:{next(allocate_ports())}"
    command = [install_prometheus() / "prometheus", f"--web.listen-address={address}"]
    command += ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]

    def read_api(path, **fields):
        time.sleep(0.2)
        with contextlib.suppress(urllib3.exceptions.HTTPError, ValueError):
            return urllib3.request("GET", f"http://{address}/api/v1/{path}", fields=fields).json()
        return {}

    with subprocess.Popen(command, cwd=directory) as process:
        try:
            wait_until(lambda: read_api("status/buildinfo") and read_api("alerts"))
            yield lambda path, **fields: read_api(path, **fields)["data"]
        finally:
            process.kill()


def test_running_nodes_export_every_metric_and_real_faults_raise_alerts(
    running_cluster, rules, rules_file, tmp_path
):
    cluster, coordinator = running_cluster, running_cluster.create_coordinator_client()
    upload_sample_frames(cluster, tmp_path, 1000)
    wait_until(lambda: coordinator.run_round() and coordinator.get_status()["batch"])
    run_command("backup", tmp_path / "backup", "--directory", cluster.directory, "--site", "site_0")
    with run_prometheus(cluster, rules_file, tmp_path) as read_api:

        def list_alerts():
            """Include those that are pending for their `for` period."""
            alerts = read_api("alerts")["alerts"]
            names = {alert["labels"]["alertname"].removeprefix("Fedlabel") for alert in alerts}
            return names - {"DiskAlmostFull"}  # This machine's may be.

        wait_until(lambda: len(read_api("query", query="up == 1")["result"]) == 4)
        wait_until(lambda: not list_alerts())
        assert {rule["health"] for rule in read_api("rules")["groups"][0]["rules"]} == {"ok"}

        cluster.kill(cluster.find_nodes(Role.SITE_SERVER, "site_1"))
        cluster.kill(cluster.find_nodes(Role.WORKER, "site_0"))
        cluster.kill(cluster.find_nodes(Role.COORDINATOR)[1:])
        coordinator.start_round()
        expected = {"ServerDown", "NodeUnhealthy", "ShardsUnavailable", "StatusWarning"}
        wait_until(lambda: list_alerts() >= expected | {"SiteDisconnected", "RoundWaiting"})

        expressions = " ".join(rule["expr"] for rule in rules.values())
        selectors = set(re.findall(r'fedlabel_\w+(?:\{state="\w+"\})?', expressions))
        absent = {name for name in selectors if not read_api("query", query=name)["result"]}
        # tests/deployment/test_company.py installs such a certificate, and reads this metric.
        assert absent == {"fedlabel_company_certificate_expiry_timestamp_seconds"}

        # The site's own servers also answer with 503 once its store has no quorum.
        cluster.kill(cluster.find_nodes(Role.SITE_STORE, "site_0")[1:])
        wait_until(lambda: "AllServersDown" in list_alerts())
