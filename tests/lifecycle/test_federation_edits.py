"""Edits of classes and suspensions through the command line, on a local cluster's files."""

import shutil

import pytest
from click.testing import CliRunner

from fedlabel.cli.federation import federation
from fedlabel.errors import InvalidInputError


def run_edit(*words):
    CliRunner().invoke(federation, list(map(str, words)), catch_exceptions=False)


@pytest.mark.parametrize("subdirectory", ["", "site_0"])
def test_install_reaches_the_nodes_of_a_local_cluster(stopped_cluster, tmp_path, subdirectory):
    previous, path = stopped_cluster.federation, tmp_path / "copy.toml"
    shutil.copy(stopped_cluster.federation_file, path)
    run_edit("add-class", path, "swelling")
    for names in ("hot_spot", "hot"), ("hot", "hot_spot"), ("hot_spot", "overheated"):
        run_edit("rename-class", path, *names)
    run_edit("install", path, "--directory", stopped_cluster.directory / subdirectory)
    installed = stopped_cluster.federation
    assert installed.classes == ("normal", "overheated", "cold_cell", "swelling")
    assert installed.get_class_index("hot") == installed.get_class_index("hot_spot") == 1
    assert installed.can_replace(previous)


def test_invalid_edit_changes_nothing(stopped_cluster):
    path = stopped_cluster.federation_file
    run_edit("rename-class", path, "hot_spot", "overheated")
    content = path.read_bytes()
    for command, *arguments, message in [
        ("add-class", "Hot_Spot", "already means class 'overheated'"),
        ("add-class", " ", "is empty"),
        ("rename-class", "cold_cell", "hot_spot", "already means"),
        ("rename-class", "missing", "other", "is not one of"),
        ("suspend-site", "site_0", "number of active sites"),
        ("resume-site", "site_0", "is not suspended"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            run_edit(command, path, *arguments)
    assert path.read_bytes() == content
