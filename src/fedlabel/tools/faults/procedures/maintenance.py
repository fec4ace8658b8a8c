"""Changes of workers, keys and calendars."""

from msgspec.structs import replace

from fedlabel.core.federation import Member, Shift
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.federation_file import write_federation
from fedlabel.tools.faults.frames import get_site_weight
from fedlabel.tools.faults.layout import get_organization
from fedlabel.tools.faults.procedures.commands import Operator
from fedlabel.tools.faults.testbed import BATCH_TIMEOUT_SECONDS

_DAILY_LABEL_CAPACITY = 300


def _choose_organization(operator: Operator) -> str | None:
    return operator.testbed.random.choice([None, *operator.testbed.workload.sites])


def replace_worker(operator: Operator) -> str:
    testbed = operator.testbed
    site = testbed.choose_site()
    removed_name = testbed.random.choice(testbed.list_nodes(site, Role.WORKER))
    operator.run_command(site, "worker add", f"--port={next(allocate_ports())}")
    testbed.reload_nodes()
    testbed.cluster.start(testbed.list_nodes(site, Role.WORKER), wait=False)

    def restart_servers() -> None:
        servers = testbed.list_nodes(site, Role.SITE_SERVER)
        testbed.cluster.kill(servers)
        testbed.cluster.start(servers)

    operator.run_command(site, "worker remove", removed_name, after_kill=restart_servers)
    testbed.reload_nodes()
    return site


def renew_certificates(operator: Operator) -> str | None:
    """A node is then restarted, so that it connects to the others with the new certificates."""
    testbed, site = operator.testbed, _choose_organization(operator)
    operator.run_command(site, "certificates renew")
    nodes = [testbed.random.choice(testbed.list_nodes(site))]
    testbed.cluster.kill(nodes)
    testbed.cluster.start(nodes, wait=False)
    return site


def rotate_keys(operator: Operator) -> str | None:
    testbed, site = operator.testbed, _choose_organization(operator)
    cluster, nodes = testbed.cluster, testbed.list_nodes(site)
    operator.run_command(site, "keys rotate")
    testbed.wait_until("the nodes have stopped", lambda: not any(map(cluster.get_pid, nodes)))
    cluster.start(nodes)
    testbed.workload.get_clients(site).reconnect()
    public_file = get_organization(cluster, site).get_public_file(site)
    operator.edit_federation("update-keys", public_file if site else f"--coordinator={public_file}")
    operator.install_federation()
    operator.wait_for_federation()
    return site


def start_shifts(operator: Operator) -> None:
    """Declare a random shift at each site, and change from manual to scheduled rounds."""
    testbed, federation = operator.testbed, operator.testbed.cluster.federation

    def declare_calendar(member: Member) -> Member:
        start_hour, duration_hours = testbed.random.randrange(24), testbed.random.randint(10, 24)
        return replace(
            member,
            shifts=(Shift(start_hour, duration_hours, member.expert_count),),
            daily_label_capacity=_DAILY_LABEL_CAPACITY,
            monthly_frame_count=int(2e6 * get_site_weight(member.name)),
        )

    members = tuple(map(declare_calendar, federation.members))
    write_federation(testbed.cluster.federation_file, replace(federation, members=members))
    operator.install_federation()
    operator.wait_for_federation()
    testbed.workload.are_rounds_scheduled = True
    for member in members:
        testbed.workload.sites[member.name].shifts = member.shifts


def end_shifts(operator: Operator) -> None:
    """Return to manual rounds, once scheduled ones have closed a batch."""
    workload = operator.testbed.workload
    if workload.are_rounds_scheduled:
        operator.testbed.wait_for_version(BATCH_TIMEOUT_SECONDS)
        workload.are_rounds_scheduled = False
        for site in workload.sites.values():
            site.shifts = ()
