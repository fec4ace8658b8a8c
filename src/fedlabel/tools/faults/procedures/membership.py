"""Joins, removals, evictions and suspensions."""

import shutil
import time
from collections.abc import Sequence

from fedlabel.core.federation import MAX_SITE_COUNT
from fedlabel.storage.node.config import Role
from fedlabel.tools.faults.history import RefusalPeriod
from fedlabel.tools.faults.layout import create_site, delete_site, get_organization
from fedlabel.tools.faults.procedures.commands import Operator
from fedlabel.tools.faults.testbed import BATCH_TIMEOUT_SECONDS, Testbed

_END_OF_TIME = 1e18
"""JSON has no infinity."""


def _add_sites(operator: Operator, site_count: int) -> list[str]:
    testbed = operator.testbed
    names = [create_site(testbed.cluster) for _ in range(site_count)]
    testbed.reload_nodes()
    for name in names:
        member_file = get_organization(testbed.cluster, name).get_public_file(name)
        operator.edit_federation("add-site", member_file)
    operator.install_federation()
    testbed.cluster.start(node for name in names for node in testbed.list_nodes(name))
    for name in names:
        testbed.workload.add_site(name)
    operator.wait_for_federation()
    return names


def _count_spare_sites(operator: Operator) -> int:
    min_site_count = min(operator.initial_site_count, MAX_SITE_COUNT - 2)
    return len(operator.testbed.workload.sites) - min_site_count


def _choose_leaving_sites(operator: Operator, site_count: int) -> list[str]:
    """Add sites first if the federation would otherwise shrink below its initial size."""
    testbed = operator.testbed
    if (missing_count := site_count - _count_spare_sites(operator)) > 0:
        _add_sites(operator, missing_count)
        testbed.wait_for_recovery()
        testbed.wait_for_round()
    return testbed.random.sample(list(testbed.workload.sites), site_count)


def _shut_down_site(testbed: Testbed, name: str) -> None:
    nodes = testbed.list_nodes(name)
    testbed.cluster.kill(testbed.list_nodes(name, Role.SITE_SERVER))
    testbed.workload.sites.pop(name).clients.abandon_loops()
    testbed.collector.read_pool(name)
    testbed.collector.read_site_store(name)
    testbed.record_sent_messages(name)
    testbed.cluster.kill(nodes)
    for node in nodes:
        shutil.rmtree(testbed.cluster.configs[node].data_directory)
    delete_site(testbed.cluster, name)
    testbed.reload_nodes()


def _wait_for_departure(testbed: Testbed, names: Sequence[str]) -> None:
    """As in the manual: a site may stop once the latest version's `members` omit it."""
    clients = next(
        site.clients for site in testbed.workload.sites.values() if site.name not in names
    )
    testbed.wait_until(
        f"a version omits {', '.join(names)}",
        lambda: set(names).isdisjoint(clients.get_connection().get_model()["members"]),
        2 * BATCH_TIMEOUT_SECONDS,
    )


def join_site(operator: Operator) -> str:
    if _count_spare_sites(operator) > 1:
        remove_sites(operator, evictions=[False])
    return _add_sites(operator, 1)[0]


def remove_sites(operator: Operator, evictions: Sequence[bool]) -> str:
    """Remove one site for each of `evictions`, in one file. A leaver's experts keep labeling."""
    testbed = operator.testbed
    names = _choose_leaving_sites(operator, len(evictions))
    for name, is_evicted in zip(names, evictions, strict=True):
        testbed.history.append_event(RefusalPeriod(time.time(), _END_OF_TIME, name))
        if is_evicted:
            _shut_down_site(testbed, name)
            testbed.collector.get_site(name).is_evicted = True
        operator.edit_federation("remove-site", name, *["--evict"] * is_evicted)
    # A leaver need not install the file, unless an eviction changes the roster of its last round.
    is_optional = not any(evictions) and testbed.random.random() < 0.5
    operator.install_federation(skipped_sites=names if is_optional else ())
    _wait_for_departure(testbed, names)
    for name in testbed.workload.sites.keys() & names:
        testbed.workload.sites[name].read_privacy(is_final=True)
        _shut_down_site(testbed, name)
    return names[0]


def suspend_site(operator: Operator) -> str:
    """Suspend a site, often shut it down while the others run a round, and resume it."""
    testbed = operator.testbed
    (name,) = _choose_leaving_sites(operator, 1)
    with testbed.allow_refusals(name):
        operator.edit_federation("suspend-site", name)
        operator.install_federation()
        _wait_for_departure(testbed, [name])
        if testbed.random.random() < 0.5:
            testbed.cluster.kill(testbed.list_nodes(name))
        testbed.wait_for_commit()
        testbed.cluster.start(testbed.list_nodes(name))
        operator.edit_federation("resume-site", name)
        operator.install_federation()
        operator.wait_for_federation()
        testbed.wait_for_commit()
    return name
