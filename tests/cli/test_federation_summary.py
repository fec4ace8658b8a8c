"""The summary that each organization reviews before it installs a federation file."""

import pytest
from msgspec.structs import replace

from fedlabel.core.federation import TimingSettings
from fedlabel.storage.node.federation_file import write_federation
from tests.support.cluster import create_test_cluster
from tests.support.commands import invoke_command


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    return create_test_cluster(tmp_path_factory.mktemp("summary")).federation


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({}, "on\n"),
        ({"manual_rounds": True}, "OFF (manual_rounds is true)"),
        ({"max_hold_factor": 0}, "OFF (max_hold_factor is 0 instead of 8)"),
        ({"step_reply_seconds": 0}, "OFF (step_reply_seconds is 0 instead of 0.025)"),
        ({"pool_reply_seconds": 0}, "shortened (pool_reply_seconds is 0 instead of 0.5)"),
        ({"max_hold_factor": 0.5}, "shortened (max_hold_factor is 0.5 instead of 8)"),
    ],
)
def test_summary_names_each_setting_that_weakens_the_holds(
    federation, tmp_path, settings, expected
):
    path = tmp_path / "federation.toml"
    write_federation(path, replace(federation, timing=TimingSettings(**settings)))
    assert f"Reply holds:  {expected}" in invoke_command(f"federation show {path}")
