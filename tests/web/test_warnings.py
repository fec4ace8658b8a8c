"""Warnings whose causes are hard to produce on a cluster."""

import pytest

from fedlabel.core.messages import Versions
from fedlabel.services.coordinator.documents import (
    MemberStatus,
    describe_round,
    list_round_warnings,
    list_version_warnings,
)
from fedlabel.services.coordinator.rounds import RoundSummary
from fedlabel.services.web.stalls import list_stall_warnings


@pytest.mark.parametrize(
    ("coordinator", "sites", "expected_names"),
    [
        ("0.9.0", ["0.9.0", "0.9.0", None], []),
        ("0.10.0", ["0.10.0", "0.9.0", None], ["b"]),
        ("0.9.0", ["0.10.0", "0.9.0", "0.10.0"], ["the coordinator, b"]),
    ],
)
def test_version_warning_names_who_is_behind(coordinator, sites, expected_names):
    members = [
        MemberStatus(name, True, None, software and Versions(software, 2, 1))
        for name, software in zip("abc", sites, strict=True)
    ]
    warnings = list_version_warnings(Versions(coordinator, 2, 1), members)
    assert [warning.split(": ")[1].split(".")[0] for warning in warnings] == expected_names


def test_differing_federation_files_blame_neither_side():
    (warning,) = list_stall_warnings({"west": "unapproved_federation"})
    assert "waiting for west" not in warning and "install the newer file" in warning


@pytest.mark.parametrize("error", [None, "The round could not be planned"])
def test_aborted_round_has_a_note_but_only_an_error_causes_a_warning(error):
    document = describe_round(RoundSummary(0, "aborted", is_scheduled=False, note=error))
    assert (error or "was aborted") in document.note
    assert len(list(list_round_warnings([document]))) == bool(error)
