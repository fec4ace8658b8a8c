import math

import pytest

from fedlabel.federation import Federation, Member, PrivacySettings, Shift
from fedlabel.protocol.shifts import compute_training_interval

UNEVEN_SHIFTS = (Shift(0, 12, 3), Shift(12, 12, 9))


@pytest.mark.parametrize(
    ("capacities", "shifts", "is_enabled", "window_round_count"),
    [
        ((120, 2000, 2000), (), True, 48),
        ((120, None, None), (), True, 48),
        ((120, 2000, 2000), (), False, 0),
        ((120, 120, 120), (), True, 0),
        ((320, 2000, None), (), True, 25),
        ((480, 2000, None), (), True, 17),
        ((480, 600, 600), (), True, 0),
        ((480, 600, 720), (), True, 17),
        ((120, 160, 160), (), True, 48),
        ((680, 2000, None), (), True, 0),
        ((680, 2000, None), UNEVEN_SHIFTS, True, 24),
        ((0, 2000, 2000), (), True, 0),
        ((240, 2000, 2000), (Shift(8, 8, 6),), True, 0),
        ((160, 2000, 2000), (Shift(8, 8, 4),), True, 48),
    ],
)
def test_slow_site_delays_training(capacities, shifts, is_enabled, window_round_count):
    members = tuple(
        Member(f"site_{index}", f"key_{index}", daily_label_capacity=capacity, shifts=shifts)
        for index, capacity in enumerate(capacities)
    )
    privacy = PrivacySettings(capacity_defence=is_enabled)
    federation = Federation(("normal", "defect"), 4, members, privacy=privacy)
    assert math.ceil(compute_training_interval(federation) / 1800) == window_round_count


@pytest.mark.parametrize(
    ("expert_counts", "window_round_count"),
    [
        (((1, 1), (1, 38), (1, 38)), 48),
        (((5, 5), (6, 40), (6, 40)), 20),
        (((1, 30), (30, 1), (30, 1)), 48),
        (((1, 30), (1, 30), (1, 30)), 0),
    ],
)
def test_rates_are_compared_at_each_time_of_day(expert_counts, window_round_count):
    members = tuple(
        Member(
            f"site_{index}",
            f"key_{index}",
            daily_label_capacity=40 * (night_count + day_count),
            shifts=(Shift(0, 12, night_count), Shift(12, 12, day_count)),
        )
        for index, (night_count, day_count) in enumerate(expert_counts)
    )
    interval = compute_training_interval(Federation(("normal", "defect"), 4, members))
    assert math.ceil(interval / 1800) == window_round_count
