"""The faults. Each one is a context manager that is active inside its block."""

import contextlib
import os
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from datetime import UTC, datetime
from functools import partial

import psutil

from fedlabel.client import Client
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.storage.node.config import Role
from fedlabel.tools.faults.proxy import Rule
from fedlabel.tools.faults.testbed import Testbed

_OLD_DISK_AGE_SECONDS = 2.0
_COPY_DIRECTORY_NAME = "old-data"

_pause_counts, _pause_lock = Counter[int](), threading.Lock()


class Target:
    """The nodes that a fault hits, and the means to hit them."""

    def __init__(self, testbed: Testbed, nodes: Sequence[str]) -> None:
        self.testbed, self.nodes = testbed, tuple(nodes)
        self.cluster, self.network, self.random = testbed.cluster, testbed.network, testbed.random
        self.site = self.cluster.configs[nodes[0]].site

    def list_destination_ports(self) -> frozenset[int]:
        """Return the ports of the other nodes to which `nodes` may connect."""
        destinations = {
            *self.testbed.list_nodes(self.site),
            *self.cluster.find_nodes(Role.COORDINATOR),
        }
        return self.network.list_ports(destinations - set(self.nodes))

    def list_pids(self) -> frozenset[int]:
        """Return the pids of `nodes` and of their etcd children."""
        pids = set(
            filter(None, map(self.cluster.get_pid, self.cluster.configs.keys() & self.nodes))
        )
        for pid in list(pids):
            with contextlib.suppress(psutil.NoSuchProcess):
                pids.update(child.pid for child in psutil.Process(pid).children())
        return frozenset(pids)


@contextmanager
def _repeat_fault(
    inject_fault: Callable[[], AbstractContextManager[None]],
    active_seconds: float,
    inactive_seconds: float,
) -> Iterator[None]:
    is_finished = threading.Event()

    def run_cycles() -> None:
        while not is_finished.wait(inactive_seconds):
            with inject_fault():
                time.sleep(active_seconds)

    with ThreadPoolExecutor(1) as executor:
        cycles = executor.submit(run_cycles)
        try:
            yield
        finally:
            is_finished.set()
            cycles.result()


def kill_nodes(target: Target) -> AbstractContextManager[None]:
    return target.testbed.stop_nodes(target.nodes)


@contextmanager
def _pause_processes(pids: frozenset[int]) -> Iterator[None]:
    """A process continues only when every fault and disk copy that has paused it has ended."""

    def change_counts(change: int) -> None:
        for pid in pids:
            with _pause_lock, contextlib.suppress(ProcessLookupError):
                _pause_counts[pid] += change
                os.kill(pid, signal.SIGSTOP if _pause_counts[pid] else signal.SIGCONT)

    change_counts(1)
    try:
        yield
    finally:
        change_counts(-1)


def pause_nodes(target: Target) -> AbstractContextManager[None]:
    return _pause_processes(target.list_pids())


def throttle_nodes(target: Target) -> AbstractContextManager[None]:
    """Let the nodes run for a tenth of the time."""
    return _repeat_fault(partial(_pause_processes, target.list_pids()), 0.09, 0.01)


def partition_nodes(
    target: Target, holds_outbound: bool = True, holds_inbound: bool = True
) -> AbstractContextManager[None]:
    """Cut the nodes off from all others. A whole site keeps its own clients."""
    network, nodes = target.network, set(target.nodes)
    rules = [
        Rule(target.list_destination_ports(), target.list_pids(), holds_outbound, holds_inbound)
    ]
    if len(nodes) == 1:
        rules.append(Rule(network.list_ports(nodes), None, holds_inbound, holds_outbound))
    return network.apply_rules(*rules, discards_held_data=target.random.random() < 0.5)


def partition_one_way(target: Target) -> AbstractContextManager[None]:
    holds_outbound = target.random.random() < 0.5
    return partition_nodes(target, holds_outbound, not holds_outbound)


def lose_replies(target: Target) -> AbstractContextManager[None]:
    """Repeatedly discard what the nodes send after they have processed a request."""
    network = target.network
    rules = (
        Rule(network.list_ports(target.nodes), holds_replies=True),
        # A site answers the coordinator over a connection that the site has opened.
        Rule(target.list_destination_ports(), target.list_pids(), holds_requests=True),
    )
    return _repeat_fault(partial(network.apply_rules, *rules, discards_held_data=True), 0.1, 0.4)


def delay_requests(target: Target) -> AbstractContextManager[None]:
    """Deliver the nodes' requests at the end, as duplicates of those that other replicas served."""
    ports = target.network.list_ports(target.nodes)
    return target.network.apply_rules(Rule(ports, holds_requests=True))


def add_latency(target: Target) -> AbstractContextManager[None]:
    ports = target.network.list_ports(target.nodes)
    return target.network.apply_rules(Rule(ports, delay_seconds=target.random.uniform(0.01, 0.15)))


def copy_disks(target: Target) -> None:
    """Take a snapshot of the nodes' data directories, all at one instant."""
    with target.testbed.change_nodes(), pause_nodes(target):  # No node may restart meanwhile.
        for name in target.nodes:
            directory = target.cluster.configs[name].data_directory
            copy_directory = directory.with_name(_COPY_DIRECTORY_NAME)
            shutil.rmtree(copy_directory, ignore_errors=True)
            # A system call that was in progress at the pause may still delete a file.
            with contextlib.suppress(shutil.Error):
                shutil.copytree(directory, copy_directory, ignore=shutil.ignore_patterns("*.tmp"))


def erase_disks(target: Target, restores_copy: bool) -> None:
    for name in target.nodes:
        directory = target.cluster.configs[name].data_directory
        shutil.rmtree(directory)
        if restores_copy:
            directory.with_name(_COPY_DIRECTORY_NAME).rename(directory)


@contextmanager
def replace_disk(target: Target, is_old: bool, restarts_site: bool = False) -> Iterator[None]:
    """Restart one node with an empty data directory, or with an earlier copy of it."""
    if is_old:
        copy_disks(target)
        time.sleep(_OLD_DISK_AGE_SECONDS)
    testbed = target.testbed
    with testbed.stop_nodes(testbed.list_nodes(target.site) if restarts_site else target.nodes):
        yield
        erase_disks(target, restores_copy=is_old)


@contextmanager
def fill_disk(target: Target) -> Iterator[None]:
    """Make every file write of the nodes fail, through a file size limit of 0 bytes."""

    def set_limit(byte_count: int) -> None:
        for pid in target.list_pids():
            with contextlib.suppress(psutil.NoSuchProcess):
                psutil.Process(pid).rlimit(psutil.RLIMIT_FSIZE, (byte_count, hard_limit))

    soft_limit, hard_limit = psutil.Process().rlimit(psutil.RLIMIT_FSIZE)
    set_limit(0)
    yield
    set_limit(soft_limit)
    set_limit(soft_limit)  # An etcd child that started meanwhile has inherited the limit.


@contextmanager
def corrupt_segments(target: Target) -> Iterator[None]:
    """Invert one byte in every segment file and the log of a worker while it restarts."""
    directory = target.cluster.configs[target.nodes[0]].data_directory
    with kill_nodes(target):
        for path in sorted([*directory.rglob("*.segment"), *directory.glob("segments/*.log")]):
            if content := bytearray(path.read_bytes()):
                content[target.random.randrange(len(content))] ^= 0xFF
                path.write_bytes(content)
    yield


def skew_clocks(target: Target) -> AbstractContextManager[None]:
    seconds = target.random.choice([-1, 1]) * SECONDS_PER_DAY
    return target.testbed.clocks.skew_clocks(target.nodes, seconds)


def set_clocks_back(target: Target) -> AbstractContextManager[None]:
    return target.testbed.clocks.skew_clocks(target.nodes, -3 * SECONDS_PER_DAY)


@contextmanager
def change_date(target: Target, is_new_year: bool = False) -> Iterator[None]:
    """Move the calendar past midnight while the paused nodes keep a round open."""
    clocks = target.testbed.clocks
    new_year = datetime(datetime.fromtimestamp(clocks.get_time(), UTC).year + 1, 1, 1, tzinfo=UTC)
    with pause_nodes(target):
        clocks.advance_time(
            max(clocks.get_period_end(SECONDS_PER_DAY), is_new_year * new_year.timestamp())
        )
        yield


def send_simultaneous_ticks(target: Target) -> AbstractContextManager[None]:
    """Repeatedly start the scheduled round at both coordinators at once."""
    coordinator = target.cluster.description.coordinator

    def send_tick(url: str) -> None:
        with Client(url, coordinator.operator_token, target.cluster.ca_file) as client:
            client.start_round(scheduled=True)

    def send_ticks() -> AbstractContextManager[None]:
        with ThreadPoolExecutor() as executor:
            list(executor.map(send_tick, coordinator.urls))
        return contextlib.nullcontext()

    return _repeat_fault(send_ticks, 0.0, 0.05)
