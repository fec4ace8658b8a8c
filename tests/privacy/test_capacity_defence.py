import asyncio

import numpy as np
import pytest

from fedlabel.core.federation import Federation, Member, PrivacySettings, Shift
from fedlabel.services.protocol.shifts import compute_training_interval, samples_first_day
from fedlabel.tools.audit import alliance as audit

UNEVEN_SHIFTS = (Shift(0, 12, 3), Shift(12, 12, 9))


@pytest.mark.parametrize(
    ("capacities", "shifts", "is_enabled", "has_window"),
    [
        ((120, 2000, 2000), (), True, True),
        ((120, None, None), (), True, True),
        ((120, 2000, 2000), (), False, False),
        ((120, 120, 120), (), True, False),
        ((320, 2000, None), (), True, True),
        ((480, 2000, None), (), True, True),
        ((480, 600, 600), (), True, False),
        ((480, 600, 720), (), True, True),
        ((120, 160, 160), (), True, True),
        ((680, 2000, None), (), True, False),
        ((680, 2000, None), UNEVEN_SHIFTS, True, True),
        ((0, 2000, 2000), (), True, False),
        ((240, 2000, 2000), (Shift(8, 8, 6),), True, False),
        ((160, 2000, 2000), (Shift(8, 8, 4),), True, True),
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


@pytest.mark.parametrize(
    ("expert_counts", "has_window"),
    [
        (((1, 1), (1, 38), (1, 38)), True),
        (((5, 5), (6, 40), (6, 40)), True),
        (((1, 30), (30, 1), (30, 1)), True),
        (((1, 30), (1, 30), (1, 30)), False),
    ],
)
def test_rates_are_compared_at_each_time_of_day(expert_counts, has_window):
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
    assert (interval > 0) == has_window


@pytest.mark.parametrize(
    ("shifts", "strategy", "expected"),
    [
        ((), "default", True),
        ((Shift(8, 8, 4),), "default", False),
        (UNEVEN_SHIFTS, "default", False),
        ((), "plugin", False),
    ],
)
def test_sampling_needs_constant_staffing_and_a_built_in_strategy(shifts, strategy, expected):
    members = tuple(Member(f"site_{index}", f"key_{index}", shifts=shifts) for index in range(3))
    federation = Federation(("normal", "defect"), 4, members, strategy=strategy)
    assert samples_first_day(federation) == expected


@pytest.mark.parametrize("seed", range(2))
def test_first_day_trains_on_an_even_sample_and_the_second_has_a_window(seed):
    members = [audit.create_member(index, count) for index, count in enumerate((8, 56, 56))]
    alliance = audit.StaffedAlliance(members, PrivacySettings(max_colluder_count=1), seed)
    rng, site = np.random.default_rng(seed), alliance.sites["site_1"]
    for member in members:
        frames = audit.draw_ordinary_frames(200 * member.expert_count, rng)
        alliance.sites[member.name].pool.ingest(frames)
    site.pool.ingest(audit.draw_frames(np.full(200, audit.RARE_DEFECT), rng))

    async def run_rounds(round_count):
        for _ in range(round_count):
            await alliance.run_period()
        labels, _ = await site.queue.list_labels(None, 1000)
        defect_count = sum(item.label == audit.RARE_DEFECT for item in labels)
        return alliance.driver.log.state.lineage.version, defect_count

    with asyncio.Runner() as runner:
        version, defect_count = runner.run(run_rounds(16))
        assert version == 16
        assert 20 < defect_count < 100
        assert runner.run(run_rounds(37))[0] == 49
