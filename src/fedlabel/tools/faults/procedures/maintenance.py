"""Changes of workers, keys and calendars."""

from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from functools import partial

from msgspec.structs import replace

from fedlabel.core.federation import Shift
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.federation_file import write_federation
from fedlabel.tools.faults.layout import ALL_DAY, ON_CALL_HOURLY_CAPACITY, get_organization
from fedlabel.tools.faults.procedures.commands import FEDERATION, Operator


def replace_worker(operator: Operator) -> str:
    testbed = operator.testbed
    with operator.reserve_site() as site:
        workers = testbed.list_nodes(site, Role.WORKER)
        operator.run_command(site, "worker add", f"--port={next(allocate_ports())}")
        with testbed.change_nodes():
            pass
        testbed.restart_nodes(set(testbed.list_nodes(site, Role.WORKER)) - set(workers))
        restart_servers = partial(testbed.restart_nodes, testbed.list_nodes(site, Role.SITE_SERVER))
        name = testbed.random.choice(workers)
        operator.run_command(site, "worker remove", name, after_kill=restart_servers)
        testbed.restart_nodes([name])
    return site


def renew_certificates(operator: Operator) -> str | None:
    """A node is then restarted, so that it connects to the others with the new certificates."""
    testbed = operator.testbed
    with _reserve_organization(operator) as site:
        operator.run_command(site, "certificates renew")
        testbed.restart_nodes([testbed.random.choice(testbed.list_nodes(site))])
    return site


def rotate_keys(operator: Operator) -> str | None:
    testbed, cluster = operator.testbed, operator.testbed.cluster
    with _reserve_organization(operator, FEDERATION) as site:
        nodes = testbed.list_nodes(site)
        pids = set(filter(None, map(cluster.get_pid, nodes)))
        operator.run_command(site, "keys rotate", "--keep-tokens")
        testbed.wait_until("the nodes stop", lambda: pids.isdisjoint(map(cluster.get_pid, nodes)))
        testbed.restart_nodes(nodes)
        testbed.workload.get_clients(site).reconnect()
        path = get_organization(cluster, site).get_public_file(site)
        operator.edit_federation("update-keys", path if site else f"--coordinator={path}")
        operator.install_federation()
    operator.wait_for_federation()
    return site


def _reserve_organization(operator: Operator, *keys: str) -> AbstractContextManager[str | None]:
    is_site = operator.testbed.random.random() < 0.75
    return operator.reserve_site(*keys) if is_site else operator.reserve(None, *keys)


def start_shifts(operator: Operator) -> None:
    """Each site declares and follows a random shift, until the next procedures."""
    generator = operator.testbed.random

    def draw_calendar() -> dict[str, object]:
        shift = Shift(generator.randrange(24), generator.randint(10, 24), 2)
        speed = generator.choice([None, ON_CALL_HOURLY_CAPACITY])
        return {"shifts": (shift,), "daily_label_capacity": 300, "hourly_label_capacity": speed}

    _set_calendars(operator, draw_calendar)


def end_shifts(operator: Operator) -> None:
    if operator.testbed.has_shifts():
        speed = {"hourly_label_capacity": operator.initial_hourly_capacity}
        _set_calendars(operator, lambda: ALL_DAY | speed)


def _set_calendars(operator: Operator, get_calendar: Callable[[], Mapping[str, object]]) -> None:
    cluster, workload = operator.testbed.cluster, operator.testbed.workload
    with operator.reserve(FEDERATION):
        members = tuple(replace(item, **get_calendar()) for item in cluster.federation.members)
        for member in members:
            workload.sites[member.name].shifts = member.shifts
        write_federation(cluster.federation_file, replace(cluster.federation, members=members))
        operator.install_federation()
    operator.wait_for_federation()
