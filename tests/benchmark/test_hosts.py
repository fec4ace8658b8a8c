"""The placement and the simulated clock of the benchmark on many hosts."""

from collections import Counter

import numpy as np
import pytest

from benchmarks.hosts.layout import place_sites
from benchmarks.hosts.timetable import LEAD_SECONDS, Timetable
from fedlabel.tools.benchmark.schedule import MIDNIGHT, ROUND_SECONDS
from fedlabel.tools.benchmark.workload import Workload


def test_unequal_sites_get_separate_hosts_with_similar_loads():
    frame_counts = Workload(10**9, site_count=100).list_site_frame_counts()
    placements = place_sites(frame_counts, tuple(f"host{index}" for index in range(50)), 5)
    loads = Counter()
    for frame_count, hosts in zip(frame_counts, placements, strict=True):
        assert len(set(hosts)) == len(hosts) >= 5
        loads.update(dict.fromkeys(hosts, frame_count / len(hosts)))
    assert max(loads.values()) < 1.5 * 10**9 / 50


def test_the_clock_never_goes_back_and_has_real_speed_around_each_tick():
    timetable = Timetable(start_time=1000, period_seconds=38, first_period_seconds=120)

    def read_clock(real_time):
        return real_time + timetable.get_clock_setting(real_time).offset_seconds

    assert np.diff(list(map(read_clock, np.arange(1000, 1400, 0.05)))).min() > 0
    for index in range(5):
        for offset in -LEAD_SECONDS, 0, 7:
            expected = pytest.approx(MIDNIGHT + index * ROUND_SECONDS + offset, abs=1e-3)
            assert read_clock(timetable.get_real_tick(index) + offset) == expected
