"""Joins, removals, evictions and suspensions."""

import shutil
import time
from collections.abc import Sequence

from fedlabel.core.federation import MAX_SITE_COUNT
from fedlabel.storage.node.config import Role
from fedlabel.tools.faults.history import RefusalPeriod
from fedlabel.tools.faults.layout import create_site, delete_site, get_organization
from fedlabel.tools.faults.procedures.commands import FEDERATION, Operator
from fedlabel.tools.faults.testbed import Testbed

_END_OF_TIME = 1e18
"""JSON has no infinity."""
_LEAVING_SITE_COUNTS = {
    "remove": 1,
    "evict": 1,
    "suspend": 1,
    "suspend-unreachable": 1,
    "remove-and-evict": 2,
}


def plan_roster_changes(operator: Operator, names: Sequence[str]) -> list[str]:
    """Return joins for the sites that `names` take away, or removals of spare sites."""
    site_count = min(operator.initial_site_count, MAX_SITE_COUNT - 6)
    site_count += sum(_LEAVING_SITE_COUNTS.get(name, 0) for name in names)
    missing_count = site_count - len(operator.testbed.workload.sites)
    return ["join"] * missing_count + ["remove"] * (-1 - missing_count)


def join_site(operator: Operator) -> str:
    testbed = operator.testbed
    with operator.reserve(FEDERATION):
        with testbed.change_nodes():
            name = create_site(testbed.cluster)
        with testbed.stop_nodes(testbed.list_nodes(name)):
            member_file = get_organization(testbed.cluster, name).get_public_file(name)
            operator.edit_federation("add-site", member_file)
            operator.install_federation()
        testbed.workload.add_site(name)
    operator.wait_for_federation()
    testbed.workload.sites[name].start_label_changes()
    return name


def _shut_down_site(testbed: Testbed, name: str) -> None:
    with testbed.stop_nodes(testbed.list_nodes(name, Role.SITE_SERVER)):
        testbed.workload.sites.pop(name).clients.abandon_loops()
        testbed.collector.read_pool(name)
        testbed.collector.read_site_store(name)
        testbed.record_replies(name)
        with testbed.stop_nodes(testbed.list_nodes(name)), testbed.change_nodes():
            for node in testbed.list_nodes(name):
                shutil.rmtree(testbed.cluster.configs[node].data_directory)
            delete_site(testbed.cluster, name)


def remove_sites(operator: Operator, evictions: Sequence[bool]) -> str:
    """Remove one site for each of `evictions`, in one file. A leaver's experts keep labeling."""
    testbed, names = operator.testbed, list[str]()
    with operator.reserve_site(FEDERATION) as first_name:
        for is_evicted in evictions:
            names.append(name := operator.choose_site(is_required=True) if names else first_name)
            testbed.history.append_event(RefusalPeriod(time.time(), _END_OF_TIME, name))
            if is_evicted:
                _shut_down_site(testbed, name)
                testbed.collector.get_site(name).is_evicted = True
            operator.edit_federation("remove-site", name, *["--evict"] * is_evicted)
        # A leaver need not install the file, unless an eviction changes its last round's roster.
        is_optional = not testbed.cluster.federation.evicted_sites and testbed.random.random() < 0.5
        operator.install_federation(skipped_sites=names if is_optional else ())
    operator.wait_for_federation()
    for name in testbed.workload.sites.keys() & names:
        with operator.reserve(FEDERATION, name):
            testbed.workload.sites[name].read_privacy(is_final=True)
            _shut_down_site(testbed, name)
    return names[0]


def suspend_site(operator: Operator) -> str:
    """Suspend a site, often shut it down while the others run a round, and resume it."""
    testbed, start_time = operator.testbed, time.time()
    with operator.reserve_site(FEDERATION) as name:
        operator.edit_federation("suspend-site", name)
        operator.install_federation()
    operator.wait_for_federation()
    site, is_shut_down = testbed.workload.sites[name], testbed.random.random() < 0.5
    with operator.reserve(name), testbed.stop_nodes(testbed.list_nodes(name) * is_shut_down):
        site.are_claims_paused = is_shut_down
        testbed.wait_for_commit()
        site.are_claims_paused = False
    with operator.reserve(FEDERATION):
        operator.edit_federation("resume-site", name)
        operator.install_federation()
    operator.wait_for_federation()
    testbed.wait_for_commit()
    testbed.history.append_event(RefusalPeriod(start_time, time.time(), name))
    return name
