"""Outages that rounds do not wait for, and what operators do meanwhile."""

import contextlib
import math
import time
from collections.abc import Callable, Iterator

from fedlabel.tools.faults.injection import Target, partition_nodes
from fedlabel.tools.faults.layout import OPTIONAL_WAIT_HOURS
from fedlabel.tools.faults.procedures.commands import Operator
from fedlabel.tools.faults.testbed import Testbed

_CALENDAR_STEP_INTERVAL_SECONDS = 5.0
_MAX_RETURN_SECONDS = 3.0
_MAX_END_DELAY_SECONDS = 0.3


@contextlib.contextmanager
def _cut_off_site(testbed: Testbed, name: str, is_killed: bool) -> Iterator[None]:
    nodes, site = testbed.list_nodes(name), testbed.workload.sites[name]
    if not is_killed:
        with partition_nodes(Target(testbed, nodes)):
            yield
        return
    site.clients.restart_time, site.are_claims_paused = math.inf, True
    with testbed.stop_nodes(nodes):
        yield
    site.clients.restart_time, site.are_claims_paused = time.time(), False


def _wait_for_omission(testbed: Testbed, name: str) -> None:
    """The wait counts calendar time, so each check that finds a round open lets it pass."""

    def is_omitted() -> bool:
        time.sleep(_CALENDAR_STEP_INTERVAL_SECONDS)
        if name in testbed.read_public_state().absent_sites:
            return True
        if name in testbed.fetch_waiting_reasons():
            testbed.clocks.advance_time(testbed.clocks.get_time() + 3600 * OPTIONAL_WAIT_HOURS)
        return False

    testbed.wait_for_rounds(f"a round omits {name}", is_omitted)


def _end_absence(operator: Operator, name: str) -> None:
    """The site first returns with the federation file that it had."""
    operator.absent_sites.remove(name)
    time.sleep(operator.testbed.random.uniform(0, _MAX_RETURN_SECONDS))
    operator.run_command(name, "federation install", operator.testbed.cluster.federation_file)


@contextlib.contextmanager
def omit_site(
    operator: Operator, name: str, is_in_draw: bool = False, is_killed: bool = False
) -> Iterator[None]:
    """Cut an optional site off, and run the block once a version has been published without it."""
    testbed = operator.testbed
    if is_in_draw:  # The site misses the draw, or only its commit.
        testbed.wait_for_draw()
        time.sleep(testbed.random.uniform(0, _MAX_END_DELAY_SECONDS))
    operator.absent_sites.add(name)
    with _cut_off_site(testbed, name, is_killed):
        _wait_for_omission(testbed, name)
        testbed.wait_for_version()
        yield
    _end_absence(operator, name)


def run_without_site(
    operator: Operator,
    run_procedure: Callable[[Operator], object] = lambda _: None,
    is_in_draw: bool = False,
    is_killed: bool = False,
) -> str:
    name = operator.choose_optional_site()
    with omit_site(operator, name, is_in_draw, is_killed):
        run_procedure(operator)
        operator.testbed.wait_for_commit()
    return name


def interrupt_return(operator: Operator) -> str:
    """Cut the site off again as soon as it has installed a snapshot."""
    testbed, name = operator.testbed, operator.choose_optional_site()
    site = testbed.collector.get_site(name)

    def count_entries() -> int:
        testbed.collector.read_site_log(name)
        return site.count_entries()

    with _cut_off_site(testbed, name, is_killed=False):
        _wait_for_omission(testbed, name)
        entry_count = count_entries()
    testbed.wait_for_rounds(f"{name} starts to return", lambda: count_entries() > entry_count)
    with omit_site(operator, name, is_killed=testbed.random.random() < 0.5):
        return name


def suspend_unreachable_site(operator: Operator) -> str:
    """Suspend a required site that is down, and resume it after a version without it."""
    testbed, name = operator.testbed, operator.choose_site(is_required=True)
    operator.absent_sites.add(name)
    with _cut_off_site(testbed, name, is_killed=testbed.random.random() < 0.5):
        operator.edit_federation("suspend-site", name, "--unreachable")
        operator.install_federation()
        operator.wait_for_federation()
        testbed.wait_for_version()
    operator.edit_federation("resume-site", name)
    operator.install_federation()
    _end_absence(operator, name)
    operator.wait_for_federation()
    return name
