"""The regions of the index in a scan."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.core.refusals import RefusalError
from fedlabel.learning.model.region_map import assign_regions, compute_listing_rates
from fedlabel.storage.pool.memory import MemoryPool
from tests.support.pools import (
    SALT,
    create_batch,
    create_region_map,
    create_request,
    create_scorer,
    create_tails,
    draw_features,
)

FEATURES = draw_features(6000, 9)
SCORER = create_scorer(9, region_map=create_region_map(9))


async def list_candidates(pool, tails, scorer=SCORER, **changes):
    scan = await pool.scan(create_request(scorer, **changes))
    return await scan.list_candidates(tails, SALT, has_features=True)


def create_pool(clip_length=1):
    """A clip's frames arrive in different uploads."""
    pool = MemoryPool(9)
    for rows in np.array_split(np.arange(len(FEATURES)), 3):
        pool.ingest(create_batch(FEATURES[rows], rows, rows % (len(FEATURES) // clip_length)))
    return pool


@pytest.mark.parametrize("clip_length", [1, 6])
async def test_tails_add_a_sample_of_each_listed_region_by_the_best_frame(clip_length):
    pool, tails = create_pool(clip_length), create_tails(min_score=0.3, rate=0.5)
    every, half = [await list_candidates(pool, create_tails(rate=rate)) for rate in (1.0, 0.5)]
    regions = assign_regions(SCORER.region_map, every.features)
    is_listed = (regions == 2) | (regions == 7) & np.isin(every.units, half.units)
    usual = await list_candidates(pool, tails)
    expected = np.union1d(usual.units, every.units[is_listed])
    assert len(usual.units) + 10 < len(expected) < len(every.units)

    tails = replace(tails, regions=(7, 2, 9999), region_rates=(0.5, 1.0, 1.0))
    assert (await list_candidates(pool, tails)).units.tolist() == expected.tolist()
    remaining = await list_candidates(pool, tails, excluded_units=expected[::2].copy())
    assert remaining.units.tolist() == expected[1::2].tolist()


async def test_listing_rates_give_unbiased_region_sizes():
    tails = replace(create_tails(min_score=0.3, rate=0.8), regions=(2, 7), region_rates=(0.3, 0.9))
    found = await list_candidates(create_pool(), tails)
    columns = found.strata, found.scores, found.features
    rates = compute_listing_rates(SCORER.region_map, tails, *columns)
    for region in tails.regions:
        estimate = np.sum((assign_regions(SCORER.region_map, found.features) == region) / rates)
        expected = np.sum(assign_regions(SCORER.region_map, FEATURES) == region)
        assert estimate == pytest.approx(expected, rel=0.12)


async def test_scan_follows_a_new_region_map():
    pool = create_pool()
    tails = replace(create_tails(rate=0.0), regions=(6,), region_rates=(1.0,))
    for seed in (0, 1):
        region_map = create_region_map(9, seed)
        found = await list_candidates(pool, tails, replace(SCORER, region_map=region_map))
        assert len(found.units) == np.sum(assign_regions(region_map, FEATURES) == 6) > 0
    assert not len((await list_candidates(pool, tails, replace(SCORER, region_map=None))).units)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("feature_count", [1, 9, 127])
def test_region_depends_only_on_its_own_frame(feature_count):
    features, region_map = draw_features(5000, feature_count), create_region_map(feature_count)
    features[:3] = np.array([[0], [3e38], [-3e38]])
    regions = assign_regions(region_map, features)
    assert regions[::-7].tolist() == assign_regions(region_map, features[::-7]).tolist()
    assert regions[:1].tolist() == assign_regions(region_map, features[:1]).tolist()


@pytest.mark.parametrize(
    ("regions", "rates"), [((1,), ()), ((-1,), (1.0,)), ((1,), (-1.0,)), ((1,), (np.nan,))]
)
def test_invalid_regions_are_refused(regions, rates):
    with pytest.raises(RefusalError, match="for each region"):
        Tails(np.zeros(1, np.float32), np.zeros(1), regions, rates).validate()
