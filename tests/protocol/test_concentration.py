"""The picks follow the sites' excess of normal labels, so that no site has to cut them."""

import numpy as np
import pytest

from fedlabel.core.accounting import FULL_WEIGHT, NOISE_STD
from fedlabel.core.batches import Budget
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.slots import DayCounts, compute_mean_cutoff, get_slot_noise
from fedlabel.core.mechanisms.sums import ExcessThreshold, LabelQuery
from fedlabel.core.refusals import RefusalError
from fedlabel.learning.batching import list_common_rounds, plan_draw
from fedlabel.learning.capacities import plan_capacities
from fedlabel.learning.sections import read_section
from fedlabel.learning.selection.concentration import Concentration
from fedlabel.learning.slot_plans import plan_on_call_day
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.audit.location import MAX_RHO
from tests.protocol.test_slots import ON_CALL
from tests.support.pools import create_batch
from tests.support.protocol import (
    FEATURE_COUNT,
    MIDNIGHT,
    create_alliance,
    create_member,
    label_queue,
    list_contributions,
    read_site_records,
)

SITE_NAMES = "abcdef"
FRAME_COUNT = 6000
BATCH_COUNT = 5
ON_CALL_DRAW_COUNT = 16


def create_sites(outlier_factor, daily_label_budget=5000, **member_settings):
    """Every tenth frame of site "a" is scaled by `outlier_factor`. No frame is a defect."""
    members = tuple(create_member(name, **member_settings) for name in SITE_NAMES)
    alliance = create_alliance(members, 0, is_scheduled=True, daily_label_budget=daily_label_budget)
    for seed, (name, site) in enumerate(alliance.sites.items()):
        features = np.random.default_rng(seed).normal(size=(FRAME_COUNT, FEATURE_COUNT))
        features[::10] *= outlier_factor if name == "a" else 1
        frame_ids = [f"{name}-{row}" for row in range(FRAME_COUNT)]
        site.pool.ingest(create_batch(features.astype(np.float32), frame_ids))
    return alliance


async def run_batches(alliance, batch_count):
    """Return the expected picks of each batch."""
    counts = []
    while len(counts) < batch_count:
        if (await alliance.run_next_round()).releases_picks:
            counts.append(alliance.driver.log.state.batch.pick_count)
            for site in alliance.sites.values():
                await label_queue(site, get_label=lambda frame: 0)
    return counts


async def count_cut_picks(site):
    """Return how many picks of groups other than the ordinary frames lacked the full weight."""
    draws = [item.draw for item in list_contributions(await read_site_records(site), DrawQuery)]
    return sum(
        np.count_nonzero(draw.pick_groups * (draw.weights[: len(draw.pick_groups)] < FULL_WEIGHT))
        for draw in draws
    )


@pytest.mark.parametrize(("outlier_factor", "is_reduced"), [(1, False), (3, True)])
async def test_only_a_site_with_its_own_outliers_reduces_the_picks(outlier_factor, is_reduced):
    alliance = create_sites(outlier_factor)
    counts = await run_batches(alliance, BATCH_COUNT)
    share = np.mean(counts[-2:]) / plan_capacities(alliance.federation, Budget()).pick_count
    assert share < 0.5 if is_reduced else share > 0.8
    assert await count_cut_picks(alliance.sites["a"]) == 0


@pytest.mark.parametrize(("outlier_factor", "min_pick_share"), [(1, 0.5), (3, 0.2)])
async def test_day_with_blanks_leaves_every_site_the_allowance_for_one_class(
    outlier_factor, min_pick_share
):
    alliance = create_sites(outlier_factor, 1800, **ON_CALL)
    counts = await run_batches(alliance, ON_CALL_DRAW_COUNT)
    plan = plan_on_call_day(alliance.federation, ON_CALL_DRAW_COUNT)
    noise = get_slot_noise(alliance.federation.privacy, has_fillers=False)
    required_count = plan.class_limit + noise.compute_day_margin(ON_CALL_DRAW_COUNT)
    assert sum(counts) > min_pick_share * plan.pick_count
    for name, site in alliance.sites.items():
        draws = [item.draw for item in list_contributions(await read_site_records(site), DrawQuery)]
        allowance = alliance.driver.log.state.batch.sites[name].draw_allowance
        assert allowance - draws[-1].day_counts.frame_count > required_count
        assert all(draw.weights.all() for draw in draws)


@pytest.mark.parametrize("daily_label_budget", [1000, 1800, 2500])
def test_site_that_fills_every_draw_with_blanks_has_slots_in_all_later_ones(daily_label_budget):
    members = tuple(create_member(name, **ON_CALL) for name in SITE_NAMES)
    federation = create_alliance(members, 0, daily_label_budget=daily_label_budget).federation
    budget, day, plans = Budget().start_period(MIDNIGHT // SECONDS_PER_DAY, {}), DayCounts(), []
    for time in list_common_rounds(federation, budget.day).tolist():
        plans.append(plan := plan_draw(federation, budget, time, is_timed=True, is_scheduled=True))
        cutoff = compute_mean_cutoff(plan.sites["a"], federation.privacy, day, len(plans))
        assert plan.padding == "blanks" and cutoff > plan.class_limit
        day = DayCounts(day.frame_count + cutoff, day.noisy_count + cutoff)
        # The learner has omitted all picks, which must not enlarge a later draw.
        budget = budget.add_draw(DrawQuery("blanks", plan.sites, budget.day, None, None, 0))
    assert len(plans) == ON_CALL_DRAW_COUNT
    assert plans[-1].pick_count == pytest.approx(plans[0].pick_count)


def test_optional_site_with_a_small_capacity_keeps_picks_beside_blanks():
    team = ON_CALL | {"daily_label_capacity": 2 * 17, "max_wait_hours": 1}
    members = (*(create_member(name, **ON_CALL) for name in "abcd"), create_member("e", **team))
    federation = create_alliance(members, 0, daily_label_budget=1800).federation
    budget = Budget().start_period(MIDNIGHT // SECONDS_PER_DAY, {})
    time = list_common_rounds(federation, budget.day).item(0)
    plan = plan_draw(federation, budget, time, is_timed=True, is_scheduled=True)
    cutoff = compute_mean_cutoff(plan.sites["e"], federation.privacy, DayCounts(), 1)
    assert plan.padding == "blanks" and cutoff > 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-130: the excess is measured after the draw"
)
async def test_site_whose_new_uploads_are_outliers_cuts_no_pick():
    alliance = create_sites(outlier_factor=1)
    await run_batches(alliance, 3)
    features = np.random.default_rng(9).normal(0, 3, (2000, FEATURE_COUNT)).astype(np.float32)
    frame_ids = [f"new-{row}" for row in range(len(features))]
    alliance.sites["a"].pool.ingest(create_batch(features, frame_ids))
    await alliance.set_time(MIDNIGHT + SECONDS_PER_DAY - 1800)
    await run_batches(alliance, 2)
    assert await count_cut_picks(alliance.sites["a"]) == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-175: only a site above its threshold adds them"
)
async def test_missed_defects_add_the_same_excess_at_any_site():
    async def measure_excess(holder):
        """Sites "a" and "b" each pick three defects, and the experts of `holder` miss them."""
        alliance = create_sites(outlier_factor=3)
        while not (await alliance.run_next_round()).releases_picks:
            pass
        for name, site in alliance.sites.items():
            assignments, _ = await site.queue.list_assignments()
            frames = [item.frame for item in assignments if item.weight == FULL_WEIGHT]
            frames.sort(key=lambda frame: -np.linalg.norm(frame.features))
            units = {frame.unit for frame in frames[:3] if name in "ab" and name != holder}
            await label_queue(site, get_label=lambda frame, units=units: int(frame.unit in units))
        await run_batches(alliance, 1)
        return read_section(alliance.driver.log.state.learner, Concentration)

    first, second = await measure_excess("a"), await measure_excess("b")
    difference = first.excess_counts[0] - second.excess_counts[0]
    assert difference**2 / (2 * first.variances[0]) < MAX_RHO


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-36: fillers use up a small pool sooner"
)
async def test_unknown_defect_leaves_a_small_and_a_large_pool_at_the_same_rate():
    """Such a defect looks normal, so it leaves the pool at the rate of all units."""
    counts = {"a": 2000, "b": 20_000, "c": 20_000}
    members = tuple(create_member(name, monthly_frame_count=counts[name]) for name in counts)
    alliance = create_alliance(members, 0, is_scheduled=True)
    for seed, (name, count) in enumerate(counts.items()):
        features = np.random.default_rng(seed).normal(size=(count, FEATURE_COUNT))
        frame_ids = [f"{name}-{row}" for row in range(count)]
        alliance.sites[name].pool.ingest(create_batch(features.astype(np.float32), frame_ids))
    await run_batches(alliance, 1)
    states = {name: site.participant.log.state for name, site in alliance.sites.items()}
    small_share, large_share = (
        states[name].ledger.units.is_assigned.sum() / counts[name] for name in "ab"
    )
    assert small_share < 2 * large_share


async def test_imported_normal_labels_are_no_excess():
    alliance = create_sites(outlier_factor=1)
    await run_batches(alliance, 1)
    features = np.random.default_rng(9).normal(0, 3, (500, FEATURE_COUNT)).astype(np.float32)
    rows = [(Frame(unit, str(unit), row), 0) for unit, row in enumerate(features, 1)]
    await alliance.sites["a"].queue.import_labels(rows)
    await run_batches(alliance, 1)
    measured = read_section(alliance.driver.log.state.learner, Concentration)
    assert measured.pick_counts[0] > 0 and abs(measured.excess_counts[0]) < 20


def test_excess_changes_by_no_more_than_the_sum_of_the_labels():
    thresholds = {"a": ExcessThreshold(2.5, 1.0), "b": ExcessThreshold(0.0, 0.3)}
    query = LabelQuery("labels", 0.5, 2, excess_thresholds=(thresholds,))
    values = np.sort(np.random.default_rng(0).integers(-NOISE_STD, 5 * NOISE_STD, 500))
    for name, last_excess in ("a", 2.5), ("b", 1.5), ("c", 0):
        results = np.array([query.subtract_thresholds(np.array([x, x]), name) for x in values])
        assert np.array_equal(results[:, 0], values) and results[0, 1] == 0
        assert np.all(abs(np.diff(results[:, 1])) <= np.diff(values))
        assert results[-1, 1] / NOISE_STD == pytest.approx(last_excess, abs=0.05)


@pytest.mark.parametrize(("threshold", "gain"), [(-1, 1), (np.nan, 1), (np.inf, 1), (0, 1.01)])
def test_threshold_that_could_amplify_a_label_is_refused(threshold, gain):
    thresholds = ({"a": ExcessThreshold(threshold, gain)},)
    with pytest.raises(RefusalError, match="excess_thresholds"):
        LabelQuery("labels", 0.5, 2, excess_thresholds=thresholds).validate()
