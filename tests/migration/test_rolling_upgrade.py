"""Upgrades an old release's processes one organization at a time, under the fault workload."""

import asyncio
import contextlib
import json
import signal
import time
import tomllib
from unittest import mock

import numpy as np
import onnxruntime
import pytest
import tomli_w

from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.services.site.labels.assignments import iterate_assignments
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults import site_workload
from fedlabel.tools.faults import testbed as testbeds
from fedlabel.tools.faults.checker import check_client_failures
from fedlabel.tools.faults.checks import assignments, durability, privacy
from fedlabel.tools.faults.evidence import Evidence, SiteEvidence
from fedlabel.tools.faults.frames import CLASSES, FEATURE_COUNT
from fedlabel.tools.faults.history import find_regressions
from tests.migration.conftest import OLD_RELEASE
from tests.support.api import finish_queue
from tests.support.cluster import wait_until
from tests.support.commands import FEDLABEL, run_command, start_command
from tests.support.sites import OperatedSite

SITES = ("site_0", "site_1", "site_2")
TASK_OPTIONS = "--classes", ",".join(CLASSES), "--feature-count", FEATURE_COUNT
EXPERT_COUNT = 8


class OldCluster:
    ORDER = ("site_1", None, "site_0", "site_2")

    def __init__(self, directory, cleanup, program):
        options = "--directory", directory, "--sites", 3, "--manual-rounds"
        run_command("cluster", "up", *options, *TASK_OPTIONS, program=program)
        self.cluster = LocalCluster(directory)
        cleanup.callback(self.cluster.stop)

    def hold_round(self, is_round_open):
        """Without reply holds, the round could end before the first site is killed."""
        names = self.cluster.find_nodes(Role.SITE_SERVER, self.ORDER[0])
        for name in names:
            self.cluster.send_signal(name, signal.SIGSTOP)
        time.sleep(1)
        if is_round_open():
            return True
        for name in names:
            self.cluster.send_signal(name, signal.SIGCONT)
        return False

    def upgrade_nodes(self, site, names):
        self.cluster.kill(names)
        self.cluster.start(names)


class OldDeployment:
    ORDER = (None, *SITES)

    def __init__(self, directory, cleanup, program):
        self._directory, self._program, self._stacks = directory, program, {}
        directory.mkdir()
        for site in self.ORDER:
            options = "--directory", self._get_directory(site), "--host", "localhost"
            options += "--port", next(allocate_ports())
            kind = (
                ("site", "init", "--name", site, "--experts", 50)
                if site
                else ("coordinator", "init")
            )
            self._run_old_command(*kind, *options)
        path, coordinator = directory / "federation.toml", directory / "alliance/coordinator.toml"
        members = sorted(directory.glob("*/*.member.toml"))
        self._run_old_command(
            "federation", "create", path, *members, "--coordinator", coordinator, *TASK_OPTIONS
        )
        fields = tomllib.loads(path.read_text())
        fields["timing"].update(manual_rounds=True, pool_reply_seconds=0.5, step_reply_seconds=0.1)
        path.write_text(tomli_w.dumps(fields))
        for site in self.ORDER:
            self._run_old_command(
                "federation", "install", path, "--directory", self._get_directory(site)
            )
            self._stacks[site] = cleanup.enter_context(contextlib.ExitStack())
            self._start_nodes(site, program)
        self.cluster = self._describe_as_cluster()

    def hold_round(self, is_round_open):
        return True

    def upgrade_nodes(self, site, names):
        self._stacks[site].close()
        self._start_nodes(site, FEDLABEL)

    def _run_old_command(self, *arguments):
        return run_command(*arguments, program=self._program).stdout.strip()

    def _get_directory(self, site):
        return self._directory / (site or "alliance")

    def _start_nodes(self, site, program):
        arguments, log_file = (
            ("serve", "--directory", self._get_directory(site)),
            self._directory / f"{site}.log",
        )
        self._stacks[site].enter_context(
            start_command(*arguments, log_file=log_file, program=program)
        )

    def _describe_as_cluster(self):
        """The workload finds its URLs and tokens in a cluster.json."""
        directories = list(map(self._get_directory, self.ORDER))
        coordinator, *sites = (
            json.loads((path / "client.json").read_text()) for path in directories
        )
        for site, path in zip(sites, directories[1:], strict=True):
            site["name"] = path.name
            site["expert_tokens"] = [
                self._run_old_command("expert", "add", f"expert_{index}", "--directory", path)
                for index in range(EXPERT_COUNT)
            ]
        description = {"ca_file": "ca.pem", "coordinator": coordinator, "sites": sites, "nodes": []}
        (self._directory / "cluster.json").write_text(json.dumps(description))
        (self._directory / "ca.pem").write_text(
            "".join((path / "ca.pem").read_text() for path in directories)
        )
        return LocalCluster(self._directory)


def compute_predictions(client, version):
    session = onnxruntime.InferenceSession(client.download_model(version))
    return session.run(None, {session.get_inputs()[0].name: np.eye(FEATURE_COUNT, dtype="f4")})[0]


async def read_assignments(cluster):
    evidence = Evidence({site: SiteEvidence() for site in SITES})
    for name, site in evidence.sites.items():
        async with open_store(
            cluster.configs[cluster.find_nodes(Role.SITE_SERVER, name)[0]]
        ) as store:
            site.assignments.update(
                {item.assignment_id: item async for item in iterate_assignments(store, "")}
            )
    return evidence


def list_violations(evidence, history, due_time):
    """Apply those of the checker's rules that do not replay the log from its first entry."""
    violations = [
        *check_client_failures(history),
        *assignments._check_deliveries(evidence, history),
        *(
            count
            for count in assignments.count_daily_assignments(evidence).values()
            if count > 2000
        ),
        *durability._check_uploads(events.select_events(history, events.Upload)),
        *find_regressions(
            events.select_events(history, events.ModelRead), lambda read: read.version
        ),
    ]
    for site in SITES:
        reads = [
            read for read in events.select_events(history, events.PrivacyRead) if read.site == site
        ]
        violations += privacy._check_reports(reads, true_epsilon=0, epsilon_cap=8)
    for (site, assignment_id), saves in durability._group_saves(history).items():
        stored = evidence.sites[site].assignments[assignment_id]
        is_due = stored.label is not None and saves[-1].end_time < due_time
        if stored.label != saves[-1].label or (is_due and not stored.first_model_version):
            violations.append(stored)
    return violations


def upgrade_organizations(old, testbed):
    """Each site's experts leave their queue until just after its own upgrade."""
    sites = testbed.workload.sites
    for workload in sites.values():
        workload.are_claims_paused = True
    clients = list(map(old.cluster.create_site_client, sites))
    wait_until(lambda: all(client.get_queue()["queued_count"] for client in clients), 200)
    client = old.cluster.create_site_client("site_0")

    def is_round_open():
        return client.get_status()["protocol"]["is_round_open"]

    wait_until(lambda: not is_round_open())
    wait_until(lambda: is_round_open() and old.hold_round(is_round_open))
    for index, site in enumerate(old.ORDER, start=1):
        old.upgrade_nodes(site, testbed.list_nodes(site))
        if workload := sites.get(site):
            workload.are_claims_paused, workload.busy_time = False, 0
            wait_until(lambda workload=workload: workload.busy_time)
        upgraded, behind = old.ORDER[:index], old.ORDER[index:]
        expected = dict.fromkeys(behind, "version_mismatch")
        if None in behind:
            reason = "invalid_plan" if OLD_RELEASE == "0.1.0" else "version_mismatch"
            expected = dict.fromkeys(upgraded, reason)
        if behind:
            testbed.wait_until(
                f"the round waits for {expected}",
                lambda reasons=expected: testbed.fetch_waiting_reasons() == reasons,
            )


@pytest.mark.exclusive
@pytest.mark.timeout(1200)
@pytest.mark.parametrize("create_old", [OldCluster, OldDeployment])
def test_organizations_upgrade_one_at_a_time_while_experts_label(create_old, old_program, tmp_path):
    history_file = events.HistoryFile(tmp_path / "history.jsonl")
    with contextlib.ExitStack() as cleanup:
        old = create_old(tmp_path / "alliance", cleanup, old_program)
        testbed, site = (
            testbeds.Testbed(old.cluster, history_file, seed=0),
            OperatedSite(old.cluster, "site_0", tmp_path),
        )
        with testbed.workload.run_clients():
            # An open frame keeps the old release's batch open. Long ones can overlap until the
            # day's budget is spent, and then no queue is left to upgrade.
            with mock.patch.object(site_workload, "_ABSENCE_SECONDS", 3600):
                wait_until(lambda: testbed.workload.latest_version >= 6, 600)
            run_command("backup", tmp_path / "backup", *site.options, program=old_program)
            expected = [compute_predictions(site.client, version) for version in range(1, 6)]
            upgrade_organizations(old, testbed)
            due_time = time.time()
            for _ in range(2):
                testbed.wait_for_version(testbeds.BATCH_TIMEOUT_SECONDS)
            for clients in testbed.workload.list_clients():
                clients.join_loops()
        rounds = old.cluster.create_coordinator_client().iterate_items("/v1/rounds")
        assert any("aborted by the upgrade" in (item["note"] or "") for item in rounds)
        history = events.read_history(history_file.path)
        assert list_violations(asyncio.run(read_assignments(old.cluster)), history, due_time) == []
        actual = [compute_predictions(site.client, version) for version in range(1, 6)]
        np.testing.assert_allclose(actual, expected, atol=1e-5)
        for name in SITES:
            assert (
                OperatedSite(old.cluster, name, tmp_path).run_command("audit")["violations"] == []
            )
        if create_old is OldCluster:
            saved_labels = site.client.list_labels()
            site.erase_nodes(Role.SITE_STORE)
            site.run_command("restore", tmp_path / "backup", "--workers-intact")
            old.cluster.start()
            coordinator = old.cluster.create_coordinator_client()
            wait_until(lambda: not site.client.get_status()["protocol"]["is_restored"])
            assert site.client.list_labels() == saved_labels

            def publish_version():
                for name in SITES:
                    finish_queue(old.cluster, name)
                result = coordinator.run_round()
                assert result["state"] == "committed"
                return result["model_version"]

            wait_until(publish_version)
            assert all(label["first_model_version"] for label in site.client.list_labels())
