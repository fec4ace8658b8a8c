"""Runs the commands of each manual page in order, in an empty directory with sample files.

tests/deployment/test_guide.py runs docs/deployment.md, whose commands need several hosts, and
tests/images/test_manual.py runs docs/images.md.
tests/lifecycle/test_first_year.py runs docs/maintenance.md, and
tests/deployment/test_company.py runs docs/company.md.
"""

import contextlib
import os

import pyarrow.csv
import pytest

from fedlabel.operations.cluster.local import LocalCluster
from tests.support.cluster import create_test_cluster, wait_until
from tests.support.commands import (
    FEDLABEL,
    REPOSITORY,
    create_labeled_table,
    run_command,
    start_command,
    write_frames,
)
from tests.support.manual import is_fedlabel_command, read_shell_lines

PAGES = [
    page
    for page in [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md"))]
    if page.name not in ("company.md", "deployment.md", "images.md", "maintenance.md")
    and any(map(is_fedlabel_command, read_shell_lines(page)))
]
# Appended to the documented command, so that they override its sizes.
SIZE_OPTIONS = {
    "audit endurance": "--days 1",
    "audit membership": "--trials 10 --rounds 3 --processes 2",
    "audit timing": "--trials 10",
    "benchmark round": "--frames 30000 --rounds 2 --warmup-rounds 1 --sites 3 --workers 2",
    "demo": "--sites 3 --rounds 2",
    "faults run": "--faults 1 --experts 6 --max-hold-factor 1",
    "faults simulate": "--schedules 2 --processes 1",
    "scenario from-table": "--sites 3 --rounds 2",
    "scenario generate": "--sites 3 --rounds 2 --units 3000 --test-units 3000",
    "simulate": "--rounds 2",
    "test": "--numprocesses 0 -p no:cacheprovider tests/node/test_federation_file.py",
}


def reduce_size(arguments):
    for command, options in SIZE_OPTIONS.items():
        if " ".join(arguments).startswith(command):
            return [*arguments, *options.split()]
    return arguments


def write_sample_files(directory):
    write_frames(directory / "frames.parquet", 1000, seed=1)
    write_frames(directory / "frames/first.parquet", 1000, seed=2)
    pyarrow.csv.write_csv(create_labeled_table(50, seed=3), directory / "labels.csv")
    pyarrow.csv.write_csv(create_labeled_table(3000, seed=4), directory / "test.csv")


def start_sample_cluster(directory, cleanup):
    cluster = cleanup.enter_context(create_test_cluster(directory))
    for site in cluster.description.sites:
        cluster.create_site_client(site.name).upload_frames(directory / "frames.parquet")
    cluster.create_site_client("site_0").import_labels(directory / "labels.csv")
    cluster.create_coordinator_client().run_round()


def stop_clusters(directory):
    for description_file in directory.glob("*/cluster.json"):
        LocalCluster(description_file.parent).stop()


def is_prerequisite(lines, directory_name, creating_words):
    """Return whether the page uses `directory_name` without creating it first."""
    first_use = next((words for words in lines if directory_name in words[2:]), None)
    return first_use is not None and creating_words.isdisjoint(first_use)


def run_line(words, directory, environment):
    program = [REPOSITORY / "run"] if words[0] == "./run" else FEDLABEL
    options = {"program": program, "cwd": directory, "env": environment}
    if "--watch" not in words:
        run_command(*reduce_size(words[1:]), **options)
        return
    log_file = directory / "watch.log"
    with start_command(*words[1:], log_file=log_file, **options) as process:
        wait_until(lambda: "accepted" in log_file.read_text())
    assert process.returncode == 0


def create_page_parameter(page):
    marks = [pytest.mark.exclusive] if page.name == "faults.md" else []
    return pytest.param(page, id=page.name, marks=marks)


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("page", [create_page_parameter(page) for page in PAGES])
def test_page_commands_succeed(page, tmp_path):
    lines = read_shell_lines(page)
    environment = dict(os.environ)
    write_sample_files(tmp_path)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(stop_clusters, tmp_path)
        if is_prerequisite(lines, "cluster", {"--classes"}):
            start_sample_cluster(tmp_path, cleanup)
        if is_prerequisite(lines, "scenario", {"generate", "from-table"}):
            run_line(["fedlabel", "scenario", "generate", "scenario"], tmp_path, environment)
        for words in lines:
            if words[0] == "export":
                environment.update(word.split("=", 1) for word in words[1:])
            elif is_fedlabel_command(words):
                run_line(words, tmp_path, environment)
