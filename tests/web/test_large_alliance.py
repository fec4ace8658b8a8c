"""The alliance dashboard and `status` with 100 sites, of which two run."""

import pytest
from playwright.sync_api import expect

from fedlabel.core.federation import Member, TimingSettings
from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster, SiteSpec
from tests.support.cluster import wait_until
from tests.support.commands import run_command
from tests.support.pages import check_layout, open_alliance_dashboard

RUNNING_SITES = "site_0", "site_1"
REQUIRED_COUNT = 20


class PartialCluster(LocalCluster):
    def start(self):
        sites = None, *RUNNING_SITES
        return super().start([name for name, item in self.configs.items() if item.site in sites])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    optional = Member("", "", max_wait_hours=6)
    sites = [
        SiteSpec(f"site_{index}", 1, 2, Member("", "") if index < REQUIRED_COUNT else optional)
        for index in range(100)
    ]
    spec = ClusterSpec(
        ("normal", "crack"), 8, sites, {"timing": TimingSettings(manual_rounds=True)}
    )
    cluster = PartialCluster.create(tmp_path_factory.mktemp("cluster"), spec)
    with cluster, cluster.create_coordinator_client() as coordinator:
        wait_until(lambda: coordinator.get_status()["site_counts"].get("ok") == 2)
        yield cluster


def test_status_lists_only_the_sites_with_a_problem_unless_it_has_a_filter(cluster):
    def list_sites(*options):
        lines = run_command("status", "--directory", cluster.directory, *options).stdout.split("\n")
        assert max(map(len, lines)) < 300
        assert any(line.startswith("Sites: 98 disconnected, 2 ok.") for line in lines)
        return [line.split()[0] for line in lines if line.startswith("site_")]

    assert list_sites() == [f"site_{index}" for index in range(2, 100)]
    assert list_sites("--filter", "ok") == list(RUNNING_SITES)
    assert list_sites("--filter", "SITE_9 required") == ["site_9"]


def test_dashboard_groups_warnings_lists_problems_first_and_keeps_its_filter(page, cluster):
    open_alliance_dashboard(page, cluster)
    panel = page.get_by_role("region", name="Sites")
    names, counts = panel.locator("td:first-child"), panel.locator(".row .badge")
    expect(counts).to_have_text(["98 disconnected", "2 ok"])
    expect(names).to_have_text([*(f"site_{index}" for index in range(2, 100)), *RUNNING_SITES])
    site_filter = panel.get_by_role("searchbox")
    site_filter.fill("site_9 optional")
    expect(names).to_have_text([f"site_{index}" for index in range(90, 100)])

    cluster.create_coordinator_client().start_round()
    warning = page.get_by_text("The round is waiting for")
    expect(warning).to_have_count(1)
    expect(warning).to_contain_text("more: unreachable")
    expect(counts.first).to_contain_text("blocking")
    expect(site_filter).to_be_focused()
    expect(names).to_have_count(10)
    assert max(map(len, page.locator(".notice").all_text_contents())) < 400
    site_filter.fill("")
    check_layout(page, "large-alliance")
