"""Upgrades an old release's processes in the middle of a scheduled batch, with reply holds."""

import contextlib
import time
from datetime import datetime

import pytest

from fedlabel.errors import EarlyClaimError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from tests.support.cluster import wait_until
from tests.support.commands import CLASSES, FEATURE_COUNT, run_command
from tests.support.sites import OperatedSite

SITES = ("site_0", "site_1", "site_2")
UPGRADE_ORDER = ("site_1", None, "site_0", "site_2")


class ScheduledCluster:
    """Runs on a clock that advances only between rounds, so that its experts need not wait."""

    def __init__(self, directory, cleanup, program):
        options = "--classes", ",".join(CLASSES), "--feature-count", FEATURE_COUNT
        options += (
            "--directory",
            directory,
            "--sites",
            3,
            "--daily-label-budget",
            400,
            "--workers",
            1,
        )
        run_command("cluster", "up", *options, program=program)
        self.cluster = LocalCluster(directory)
        cleanup.callback(self.cluster.stop)
        self.coordinator = self.cluster.create_coordinator_client()
        self.sites = [OperatedSite(self.cluster, name, directory.parent) for name in SITES]
        self.time = time.time()
        self.labels = {name: set() for name in SITES}

    def advance_clock(self, seconds):
        self.time += seconds
        self.cluster.set_clock(ClockSetting(fixed_time=self.time))

    def take_turns(self, site, expert_count=None):
        """Each simulated expert takes one slot."""
        for index in range(
            len(self.cluster.description.get_site(site.name).expert_tokens[:expert_count])
        ):
            with (
                self.cluster.create_site_client(site.name, index) as expert,
                contextlib.suppress(EarlyClaimError),
            ):
                if claim := expert.claim_assignment(wait=False):
                    label = claim["classes"][claim["features"][1] > 3]
                    expert.save_label(claim["assignment_id"], label)
                    self.labels[site.name].add(claim["assignment_id"])

    def run_scheduled_round(self, min_time=0):
        last_index = max(
            (item["round_index"] for item in self.coordinator.list_rounds()), default=-1
        )
        self.advance_clock(max(min_time - self.time, 1800 - self.time % 1800) + 1)
        wait_until(lambda: len(self.coordinator.list_rounds()) > last_index + 1)
        return self.coordinator.wait_for_round(last_index + 1)

    def list_sites(self, queue_field):
        return [site for site in self.sites if site.client.get_queue()[queue_field]]

    def finish_batch(self, min_time=0, delay_seconds=0):
        """An old queue has a random length, so it may exceed one day's allowance."""
        while self.list_sites("slot_count"):
            if not (sites := self.list_sites("today_slot_count")):
                self.run_scheduled_round(self.time - self.time % 86_400 + 86_400)
            for site in sites:
                self.take_turns(site)
            self.advance_clock(61)
        self.advance_clock(61)
        self.coordinator.wait_for_round(self.coordinator.list_rounds()[0]["round_index"])
        self.run_scheduled_round(max(min_time, self.time + delay_seconds))
        return self.sites[0].client.get_model()["version"]


@pytest.mark.exclusive
@pytest.mark.timeout(900)
def test_scheduled_batch_continues_through_a_rolling_upgrade(old_program, tmp_path):
    with contextlib.ExitStack() as cleanup:
        old = ScheduledCluster(tmp_path / "alliance", cleanup, old_program)
        for seed, site in enumerate(old.sites):
            site.client.upload_frames(site.write_frames(seed))
        old.advance_clock(86_400 - old.time % 86_400)
        wait_until(lambda: all(site.client.get_queue()["queued_count"] for site in old.sites), 300)
        old.coordinator.wait_for_round(old.coordinator.list_rounds()[0]["round_index"])
        first, version = old.sites[0], old.sites[0].client.get_model()["version"]
        deadline = datetime.fromisoformat(first.client.get_queue()["next_batch_at"]).timestamp()
        old.take_turns(first, expert_count=3)
        claim = old.cluster.create_site_client("site_1", 0).claim_assignment()
        run_command("backup", tmp_path / "backup", *first.options, program=old_program)
        picks = {site.name: site.client.list_assignments() for site in old.sites}
        spend = [site.client.get_privacy()["epsilon_spent"] for site in old.sites]
        for name in UPGRADE_ORDER:
            names = [key for key, config in old.cluster.configs.items() if config.site == name]
            old.cluster.kill(names)
            old.cluster.start(names)
            for site in old.sites:
                old.take_turns(site, expert_count=2)
            old.advance_clock(61)
        assert claim["assignment_id"] in old.labels["site_1"]
        assert old.run_scheduled_round()["model_version"] is None
        assert old.finish_batch(deadline, delay_seconds=86_400) == version + 1
        assert old.finish_batch() == version + 2
        for site, epsilon in zip(old.sites, spend, strict=True):
            assert epsilon <= site.client.get_privacy()["epsilon_spent"] <= 8
            assert site.run_command("audit")["violations"] == []
            assert {item["assignment_id"] for item in picks[site.name]} < old.labels[site.name]
            wait_until(
                lambda site=site: all(
                    label["first_model_version"] for label in site.client.list_labels()
                )
            )
        expected = first.client.list_labels()
        first.erase_nodes(Role.SITE_STORE)
        first.run_command("restore", tmp_path / "backup", "--workers-intact")
        old.cluster.start()
        assert old.run_scheduled_round()["state"] == "committed"
        assert first.client.list_labels() == expected
        assert {label["first_model_version"] for label in expected} == {version + 1, version + 2}
