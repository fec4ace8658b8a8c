"""Runs pytest with the project's plugins on small generated modules."""

import itertools
import json
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from fedlabel.storage.node import resources
from tests.support import scheduling
from tests.support.commands import REPOSITORY

MOCK_CPUS = """
import os, shutil, types

os.sched_getaffinity = lambda _: set(range({cpu_count}))
os.sched_setaffinity = lambda _, cpus: os.environ.update(CPU_SET=repr(cpus))

from fedlabel.storage.node import resources

resources.count_usable_cpus = lambda: {cpu_count}
resources.read_usable_memory_bytes = lambda: 12e9
shutil.disk_usage = lambda _: types.SimpleNamespace(free=50e9)
"""
RECORDING_MODULE = """
import json, os, time
import pytest

@pytest.mark.parametrize("index", range({test_count}))
{marker}
def test_record(index, request):
    start_time = time.time()
    time.sleep(0.1)
    worker_index = int(os.environ["PYTEST_XDIST_WORKER"][2:])
    is_exclusive, cpus = "exclusive" in request.keywords, json.loads(os.environ["CPU_SET"])
    record = [worker_index, cpus, is_exclusive, start_time, time.time()]
    with open("records.jsonl", "a") as file:
        file.write(json.dumps(record) + "\\n")
"""


def run_pytest(directory, *arguments):
    environment = os.environ | {"PYTHONPATH": f"{directory}{os.pathsep}{REPOSITORY}"}
    command = [sys.executable, "-m", "pytest", *arguments]
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux pins the workers")
@pytest.mark.parametrize(("cpu_count", "exclusive_count"), [(2, 2), (8, 1), (8, 5)])
def test_every_test_runs_once_and_none_beside_an_exclusive_one(
    tmp_path, cpu_count, exclusive_count
):
    (tmp_path / "mock_cpus.py").write_text(MOCK_CPUS.format(cpu_count=cpu_count))
    modules = [(1, "")] * 6 + [(3, "")] * 2 + [(exclusive_count, "@pytest.mark.exclusive")]
    for index, (test_count, marker) in enumerate(modules):
        source = RECORDING_MODULE.format(test_count=test_count, marker=marker)
        (tmp_path / f"test_{index}.py").write_text(source)
    options = "-nauto", "--dist=loadgroup", "--no-loadscope-reorder"
    result = run_pytest(tmp_path, "-pmock_cpus", f"-p{scheduling.__name__}", *options)
    assert result.returncode == 0, result.stdout + result.stderr
    assert f"{min(cpu_count, 4)} workers [" in result.stdout
    records = list(map(json.loads, (tmp_path / "records.jsonl").read_text().splitlines()))
    assert len(records) == 12 + exclusive_count
    cpu_sets = [[0, 1]] if cpu_count == 2 else [[0, 1, 2, 3], [4, 5, 6, 7]]
    for first, second in itertools.permutations(records, 2):
        worker_index, cpus, is_exclusive, start_time, end_time = first
        set_index = worker_index % len(cpu_sets)
        assert cpus == (list(range(cpu_count)) if is_exclusive else cpu_sets[set_index])
        if is_exclusive and set_index == second[0] % len(cpu_sets):
            assert second[4] <= start_time or end_time <= second[3]


def test_long_module_starts_first_and_is_split_unless_it_shares_a_fixture():
    def create_item(node_id, scope="function"):
        definitions = {"cluster": [SimpleNamespace(scope=scope)]}
        fixtures = SimpleNamespace(name2fixturedefs=definitions)
        return SimpleNamespace(nodeid=node_id, _fixtureinfo=fixtures, get_closest_marker={}.get)

    items = list(map(create_item, ["short::a", "short::b", "new::a", "long::a", "long::b"]))
    items += [create_item("long::c", "module"), create_item("long::d", "module")]
    groups = scheduling._group_items(items, {"short": 2, "long": 400})
    assert [[item.nodeid for item in group] for group in groups.values()] == [
        ["long::c", "long::d"],
        ["long::a"],
        ["long::b"],
        ["new::a"],
        ["short::a", "short::b"],
    ]


@pytest.mark.parametrize(
    ("cpu_count", "memory_bytes", "disk_bytes", "expected_count"),
    [
        (32, 125e9, 50e9, 24),
        (32, 24e9, 50e9, 8),
        (32, 125e9, 9e9, 4),
        (2, 24e9, 50e9, 2),
        (1, 0, 0, 1),
    ],
)
def test_scarcest_resource_limits_the_workers(cpu_count, memory_bytes, disk_bytes, expected_count):
    assert scheduling.count_workers(cpu_count, memory_bytes, disk_bytes) == expected_count


def test_cpu_sets_partition_the_affinity_mask(monkeypatch):
    monkeypatch.setattr(resources, "list_allowed_cpus", lambda: list(range(3, 17)))
    monkeypatch.setattr(resources, "count_usable_cpus", lambda: 14)
    cpu_sets = {tuple(scheduling.get_cpu_set(f"gw{index}", 11)) for index in range(11)}
    assert sorted(itertools.chain(*cpu_sets)) == list(range(3, 17))
    assert sorted(map(len, cpu_sets)) == [4, 5, 5]


@pytest.mark.parametrize("arguments", ["strict=True", "raises=KeyError"])
def test_weak_expected_failure_is_refused(tmp_path, arguments):
    source = f"import pytest\n@pytest.mark.xfail({arguments})\ndef test_bug(): raise KeyError\n"
    (tmp_path / "test_bug.py").write_text(source)
    result = run_pytest(tmp_path, "-ptests.conftest")
    assert result.returncode and "test_bug: xfail needs strict=True and raises=" in result.stdout
