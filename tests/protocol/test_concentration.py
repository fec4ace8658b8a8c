"""The picks follow the sites' excess of normal labels, so that no site has to cut them."""

import numpy as np
import pytest

from fedlabel.core.accounting import FULL_WEIGHT, NOISE_STD
from fedlabel.core.batches import Budget
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.slots import get_slot_noise
from fedlabel.core.mechanisms.sums import ExcessThreshold, LabelQuery
from fedlabel.core.refusals import RefusalError
from fedlabel.learning.capacities import plan_capacities
from fedlabel.learning.sections import read_section
from fedlabel.learning.selection.concentration import Concentration
from fedlabel.learning.slot_plans import plan_on_call_day
from fedlabel.storage.pool.interface import Frame
from tests.protocol.test_slots import ON_CALL
from tests.support.pools import create_batch
from tests.support.protocol import (
    FEATURE_COUNT,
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


@pytest.mark.parametrize(
    ("outlier_factor", "min_pick_share"),
    [
        (1, 0.95),
        pytest.param(
            3,
            0.2,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="LEAK-41: ordinary picks use the daily allowance, and are not measured",
            ),
        ),
    ],
)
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
        draw = list_contributions(await read_site_records(site), DrawQuery)[-1].draw
        allowance = alliance.driver.log.state.batch.sites[name].draw_allowance
        assert allowance - draw.day_counts.frame_count > required_count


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
