"""The pytest plugin of `./run test`, which distributes the tests over the usable CPUs.

The CPUs are divided into sets of four or more, and each pytest-xdist worker is pinned to one set.
No other worker runs in the set of an `exclusive` test, whose bursts may also use all other CPUs.
These tests start first, and the others follow from the longest to the shortest.
See journal/ci-parallelism.md.
"""

import contextlib
import json
import math
import os
import shutil
import signal
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import psutil
import pytest
from xdist.scheduler import LoadGroupScheduling

from fedlabel.storage.node import resources

DURATIONS_FILE = Path(__file__).parents[1] / "durations.json"
EXCLUSIVE_PREFIX = "exclusive-"
LONG_PREFIX = "long-"
_CPUS_PER_SET = 4
_WORKERS_PER_CPU = 0.75
_WORKER_MEMORY_BYTES = 3e9
_WORKER_DISK_BYTES = 2e9
"""The 12 etcd members of a three-site cluster preallocate 1.5 GB."""
_LONG_SECONDS = 60
"""A longer module is split into its tests. A module without a recorded duration counts as this."""
_ALL_CPUS, _CPU_SET = pytest.StashKey(), pytest.StashKey()

_module_seconds = Counter()


def count_workers(cpu_count, memory_bytes, disk_bytes):
    limits = memory_bytes // _WORKER_MEMORY_BYTES, disk_bytes // _WORKER_DISK_BYTES
    return max(1, int(min(math.ceil(_WORKERS_PER_CPU * cpu_count), *limits)))


def get_cpu_set(worker_id, worker_count):
    """Return the CPU numbers of the worker with an id such as `gw7`."""
    cpus = resources.list_allowed_cpus()
    set_count = max(1, min(resources.count_usable_cpus() // _CPUS_PER_SET, worker_count))
    index = int(worker_id.removeprefix("gw")) % set_count
    return cpus[index * len(cpus) // set_count : (index + 1) * len(cpus) // set_count]


def _uses_module_fixture(item):
    definitions = item._fixtureinfo.name2fixturedefs
    return any(
        definitions[name][-1].scope == "module" and name != "delete_large_files"
        for name in definitions
    )


def _group_items(items, module_seconds):
    """Return the tests that must run in one worker, by group name, in the order of their start."""
    modules = [item.nodeid.partition("::")[0] for item in items]
    test_counts, groups, group_seconds = Counter(modules), defaultdict(list), Counter()
    for index, (item, module) in enumerate(zip(items, modules, strict=True)):
        seconds, name = module_seconds.get(module, _LONG_SECONDS), module
        test_seconds = seconds / test_counts[module]
        if item.get_closest_marker("exclusive"):
            name = f"{EXCLUSIVE_PREFIX}{index}"
        elif seconds > _LONG_SECONDS and not _uses_module_fixture(item):
            name = f"{LONG_PREFIX * (test_seconds > _LONG_SECONDS)}{index}"
        groups[name].append(item)
        group_seconds[name] += test_seconds
    names = sorted(
        groups, key=lambda name: (not name.startswith(EXCLUSIVE_PREFIX), -group_seconds[name])
    )
    return {name: groups[name] for name in names}


class CpuSetScheduling(LoadGroupScheduling):
    """Assigns the groups in the order of collection, and no test beside an exclusive one."""

    def __init__(self, config, log):
        super().__init__(config, log)
        self._cpu_sets = {}

    @property
    def nodes(self):
        return sorted(super().nodes, key=lambda node: int(node.gateway.id.removeprefix("gw")))

    def _list_pending_groups(self, node):
        """Return the group of each unfinished test of `node`."""
        work = self.assigned_work[node]
        return [name for name in work for is_done in work[name].values() if not is_done]

    def _must_stay_idle(self, node):
        cpu_set = self._cpu_sets[node]
        others = [other for other in self.nodes if self._cpu_sets[other] == cpu_set]
        busy_groups = [name for other in others for name in self._list_pending_groups(other)]
        if self._list_pending_groups(node) or not busy_groups:
            return False
        return any(name.startswith(EXCLUSIVE_PREFIX) for name in [*busy_groups, *self.workqueue])

    def add_node(self, node):
        super().add_node(node)
        self._cpu_sets[node] = get_cpu_set(node.gateway.id, self.numnodes)

    def _assign_work_unit(self, node):
        if self.workqueue and not self._must_stay_idle(node):
            # A worker starts a test only once it has the next. A short one can wait the longest.
            pending_groups = self._list_pending_groups(node)
            if pending_groups and pending_groups[-1].startswith((EXCLUSIVE_PREFIX, LONG_PREFIX)):
                self.workqueue.move_to_end(next(reversed(self.workqueue)), last=False)
            super()._assign_work_unit(node)

    def _reschedule(self, _):
        """Consider every worker, because the end of an exclusive test releases idle ones."""
        nodes = [node for node in self.nodes if node in self.registered_collections]
        for max_pending_count in (0, 1):
            for node in nodes:
                pending_count = len(self._list_pending_groups(node))
                if pending_count <= max_pending_count and not node.shutting_down:
                    self._assign_work_unit(node)
        if not self.workqueue:
            for node in nodes:
                node.shutdown()


def pytest_addoption(parser):
    parser.addoption(
        "--record-durations",
        action="store_true",
        help=f"write the duration of each module to tests/{DURATIONS_FILE.name}",
    )


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers():
    disk_bytes = shutil.disk_usage(tempfile.gettempdir()).free
    memory_bytes = resources.read_usable_memory_bytes()
    return count_workers(resources.count_usable_cpus(), memory_bytes, disk_bytes)


def pytest_xdist_make_scheduler(config, log):
    return CpuSetScheduling(config, log)


def pytest_configure(config):
    if not (worker := getattr(config, "workerinput", None)):
        signal.signal(signal.SIGTERM, signal.default_int_handler)
    elif sys.platform == "linux":
        # Linux divides CPU time between sessions, and each node has its own. In one shared
        # session, all workers together would get the share of a single node.
        os.setsid()
        config.stash[_ALL_CPUS] = resources.list_allowed_cpus()
        config.stash[_CPU_SET] = get_cpu_set(worker["workerid"], worker["workercount"])


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item):
    if _CPU_SET in item.config.stash:
        key = _ALL_CPUS if item.get_closest_marker("exclusive") else _CPU_SET
        os.sched_setaffinity(0, item.config.stash[key])


def pytest_keyboard_interrupt(excinfo):
    """The terminal's Ctrl-C does not reach the sessions of the workers and their commands."""
    if excinfo.type is KeyboardInterrupt:  # pytest raises a subclass for --maxfail.
        for process in psutil.Process().children():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGINT)


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(items):
    yield
    groups = _group_items(items, json.loads(DURATIONS_FILE.read_text()))
    items[:] = [item for group in groups.values() for item in group]
    for name, group in groups.items():
        for item in group:
            item.add_marker(pytest.mark.xdist_group(name))


def pytest_runtest_logreport(report):
    _module_seconds[report.nodeid.partition("::")[0]] += report.duration


def pytest_terminal_summary(config):
    if config.getoption("record_durations"):
        durations = {name: math.ceil(seconds) for name, seconds in sorted(_module_seconds.items())}
        DURATIONS_FILE.write_text(json.dumps(durations, indent=2) + "\n")
