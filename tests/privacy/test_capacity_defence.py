import pytest

from fedlabel.federation import Federation, Member, PrivacySettings, Shift
from fedlabel.protocol.shifts import compute_training_interval


@pytest.mark.parametrize(
    ("capacities", "shifts", "is_enabled", "has_window"),
    [
        ((120, 2000, 2000), (), True, True),
        ((120, None, None), (), True, True),
        ((120, 2000, 2000), (), False, False),
        ((120, 120, 120), (), True, False),
        ((480, 2000, None), (), True, True),
        ((480, 600, 600), (), True, False),
        ((480, 600, 720), (), True, True),
        ((120, 160, 160), (), True, True),
        ((680, 2000, None), (), True, False),
        ((0, 2000, 2000), (), True, False),
        ((240, 2000, 2000), (Shift(8, 8, 6),), True, False),
    ],
)
def test_slow_site_delays_training(capacities, shifts, is_enabled, has_window):
    members = tuple(
        Member(f"site_{index}", f"key_{index}", daily_label_capacity=capacity, shifts=shifts)
        for index, capacity in enumerate(capacities)
    )
    privacy = PrivacySettings(capacity_defence=is_enabled)
    federation = Federation(("normal", "defect"), 4, members, privacy=privacy)
    assert (compute_training_interval(federation) > 0) == has_window
