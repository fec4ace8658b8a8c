"""The state by which the alliance's status orders its sites."""

from msgspec.structs import replace

from fedlabel.core.messages import FIRST_VERSIONS
from fedlabel.services.coordinator.documents import MemberStatus
from fedlabel.services.coordinator.site_states import add_states, count_states


def test_each_site_gets_its_most_urgent_state():
    other_versions = replace(FIRST_VERSIONS, protocol=FIRST_VERSIONS.protocol + 1)
    sites = {
        # Showing a site that still computes would show its load.
        "ok": MemberStatus("a", True, "pending", FIRST_VERSIONS),
        "suspended": MemberStatus("b", False, None, None),
        "late": MemberStatus("c", True, None, None, is_late=True),
        "absent": MemberStatus("d", False, None, other_versions, absence_reason="unreachable"),
        "incompatible": MemberStatus("e", True, None, other_versions, is_late=True),
        "disconnected": MemberStatus("f", False, None, other_versions),
        "blocking": MemberStatus("g", False, "unreachable", None),
    }
    described = add_states(sites.values(), FIRST_VERSIONS, suspended_names={"b"})
    assert [site.state for site in described] == list(sites)
    assert list(count_states(described).items()) == [(state, 1) for state in reversed(sites)]
