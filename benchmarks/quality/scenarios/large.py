"""The large tier, with 1 to 6 million units over 14 days, and the 60-day scenario."""

from benchmarks.quality.scenarios import geometries
from benchmarks.quality.scenarios.base import GainChange, LateDefect
from benchmarks.quality.scenarios.layout import Embeddings, LargeScenario, number_rates
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY, Staffing

_THERMAL_DEFECTS = "hot_cell dead_cell loose_busbar coolant_leak hot_spot blocked_channel"


def _name_thermal_rates(*rates: float) -> dict[str, float]:
    return dict(zip(_THERMAL_DEFECTS.split(), rates, strict=True))


LARGE_SCENARIOS = {
    "garments": LargeScenario(
        seed=101,
        staffing=Staffing("day_shift", 5),
        data=Embeddings("fashion.npz"),
        unit_count=1_000_000,
        defect_rates={"dress": 5e-3, "sandal": 1e-3, "bag": 3e-4, "trouser": 1e-4},
        is_embedding=True,
    ),
    "thermal": LargeScenario(
        seed=102,
        staffing=Staffing("time_zones", 2.5),
        data=Embeddings("prismatic.npz"),
        unit_count=2_000_000,
        defect_rates=_name_thermal_rates(3e-3, 1e-3, 5e-4, 2e-4, 1e-4, 3e-5),
        is_concentrated=True,
        is_embedding=True,
        is_unseen=True,
    ),
    "thermal_raw": LargeScenario(
        seed=103,
        staffing=Staffing("three_shifts", 5),
        data=Embeddings("prismatic_raw.npz"),
        unit_count=1_000_000,
        defect_rates=_name_thermal_rates(2e-4, 5e-4, 1e-4, 1e-3, 5e-3, 2e-3),
        is_embedding=True,
    ),
    "cylindrical": LargeScenario(
        seed=104,
        staffing=Staffing("day_shift", 12),
        data=Embeddings("cylindrical.npz"),
        unit_count=1_500_000,
        defect_rates=_name_thermal_rates(1e-3, 4e-3, 2e-4, 5e-5, 5e-4, 1e-4),
        is_embedding=True,
        is_unseen=True,
    ),
    "garments_dino": LargeScenario(
        seed=105,
        staffing=Staffing("time_zones", 5),
        data=Embeddings("fashion_dino.npz"),
        unit_count=1_000_000,
        defect_rates={"t_shirt": 5e-3, "ankle_boot": 1e-3, "trouser": 3e-4, "bag": 5e-5},
        is_embedding=True,
        is_unseen=True,
    ),
    "manifold": LargeScenario(
        seed=106,
        staffing=Staffing("three_shifts", 2.5),
        data=geometries.ManifoldGenerator,
        unit_count=6_000_000,
        defect_rates=number_rates(2e-3, 5e-4, 2e-4, 5e-5, 1e-5, 1e-4),
        initial_fraction=0.1,
        late_defect=LateDefect(label=6, site=4, round_index=3 * ROUNDS_PER_DAY),
    ),
    "heating": LargeScenario(
        seed=107,
        staffing=Staffing("day_shift", 2.5),
        data=geometries.HeatingCurveGenerator,
        unit_count=1_500_000,
        defect_rates=number_rates(5e-3, 2e-3, 1e-3, 4e-4, 2e-4, 1e-4),
        gain_change=GainChange(factor=1.5, site=2, round_index=5 * ROUNDS_PER_DAY),
    ),
    "clusters": LargeScenario(
        seed=108,
        staffing=Staffing("time_zones", 12),
        data=geometries.ClusterGenerator,
        unit_count=3_000_000,
        defect_rates=number_rates(3e-3, 1e-3, 3e-4, 1e-4, 3e-5, 1e-5),
    ),
    "histograms": LargeScenario(
        seed=109,
        staffing=Staffing("three_shifts", 5),
        data=geometries.HistogramGenerator,
        unit_count=2_000_000,
        defect_rates=number_rates(2e-3, 1e-3, 4e-4, 2e-4, 5e-5, 1e-5),
        is_concentrated=True,
        is_unseen=True,
    ),
    "sixty_days": LargeScenario(
        tier="long",
        seed=110,
        staffing=Staffing("day_shift", 2.5),
        day_count=60,
        data=geometries.ManifoldGenerator,
        unit_count=1_500_000,
        defect_rates=number_rates(5e-3, 2e-3, 1e-3, 5e-4, 3e-4, 2e-4),
        initial_fraction=0.2,
        gain_drift=0.1,
    ),
}
