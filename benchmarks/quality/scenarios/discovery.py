"""The discovery tier: up to 22 million units, with defects that are rare and not outliers."""

import functools

from benchmarks.quality.scenarios import geometries, inliers
from benchmarks.quality.scenarios.base import KnownExamples, LateDefect
from benchmarks.quality.scenarios.layout import LargeScenario, number_rates
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY, Staffing

_create_scenario = functools.partial(
    LargeScenario,
    tier="discovery",
    day_count=18,
    test_unit_count=400_000,
    arrival_interval=ROUNDS_PER_DAY // 2,
)
_LATE_ROUND = 2 * ROUNDS_PER_DAY

DISCOVERY_SCENARIOS = {
    "clusters_22m": _create_scenario(
        seed=108,
        staffing=Staffing("time_zones", 12),
        data=geometries.ClusterGenerator,
        unit_count=22_000_000,
        defect_rates=number_rates(1e-3, 3e-4, 1e-4, 5e-5, 2e-5, 1e-5),
    ),
    "faint": _create_scenario(
        seed=201,
        staffing=Staffing("day_shift", 2.5),
        data=inliers.FaintShiftGenerator,
        unit_count=5_000_000,
        defect_rates=number_rates(1e-3, 4e-4, 2e-4, 1.5e-4, 1e-4, 1e-4),
        initial_fraction=0.2,
        late_defect=LateDefect(label=6, site=3, round_index=_LATE_ROUND),
    ),
    "attributes": _create_scenario(
        seed=202,
        staffing=Staffing("three_shifts", 5),
        data=inliers.AttributeGenerator,
        unit_count=1_500_000,
        mean_clip_length=3,
        defect_rates=number_rates(1e-3, 3e-4, 2e-4, 1.5e-4, 1e-4, 1e-4),
        initial_fraction=0.2,
        late_defect=LateDefect(label=6, site=6, round_index=_LATE_ROUND),
    ),
    "assemblies": _create_scenario(
        seed=203,
        staffing=Staffing("day_shift", 5),
        data=inliers.AssemblyGenerator,
        unit_count=22_000_000,
        defect_rates=number_rates(6e-4, 3e-4, 1.5e-4, 1e-4, 1e-5, 1e-4),
        initial_fraction=0.4,
        known_examples=KnownExamples(label=5, site=7, round_index=ROUNDS_PER_DAY),
        late_defect=LateDefect(label=6, site=1, round_index=_LATE_ROUND),
    ),
    "spectra": _create_scenario(
        seed=204,
        staffing=Staffing("time_zones", 2.5),
        data=inliers.SpectrumGenerator,
        unit_count=3_000_000,
        mean_clip_length=2,
        defect_rates=number_rates(8e-4, 4e-4, 2e-4, 1.5e-4, 1e-4, 1e-4),
        initial_fraction=0.2,
        late_defect=LateDefect(label=6, site=5, round_index=_LATE_ROUND),
        is_unseen=True,
    ),
    "gaps": _create_scenario(
        seed=205,
        staffing=Staffing("three_shifts", 2.5),
        data=inliers.GapGenerator,
        unit_count=12_000_000,
        defect_rates=number_rates(1e-3, 4e-4, 2e-4, 1e-4, 1e-5),
        known_examples=KnownExamples(label=5, site=2, round_index=ROUNDS_PER_DAY),
        is_unseen=True,
    ),
}
