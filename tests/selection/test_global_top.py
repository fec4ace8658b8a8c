"""An observer ranks the frames of all sites by the strategy's score, and checks the picks."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.learning import slot_plans
from fedlabel.learning.selection.default_strategy import DefaultStrategy
from fedlabel.learning.selection.selector import _read_model
from fedlabel.learning.settings import compute_learner_settings
from tests.support.defect_data import draw_defects
from tests.support.pools import create_batch
from tests.support.protocol import MIDNIGHT, InterceptedAlliance, create_alliance, create_member

PICK_COUNT = 300
EXPERT_COUNTS = {"a": 6, "b": 3, "c": 1}


async def label_picks(site, labels):
    rows = []
    while assignment := await site.queue.claim("expert"):
        rows.append(int(assignment.frame.frame_id))
        await site.queue.save_label(assignment.assignment_id, "expert", int(labels[rows[-1]]))
    return rows


async def measure_recalls(allocation):
    """Return the picked share of the global top, in each round after the class was confirmed.

    The smallest site holds 90% of the defects.
    """
    features, labels = draw_defects(20_000, 48, class_count=2, defect_rate=0.06, severity=5)
    rng = np.random.default_rng(0)
    normal_sites, defect_sites = (
        rng.choice(3, len(labels), p=shares) for shares in ([0.7, 0.25, 0.05], [0.03, 0.07, 0.9])
    )
    members = tuple(create_member(name, expert_count=EXPERT_COUNTS[name]) for name in "abc")
    # With these options, the class gets all picks except those that explore, and never turns to
    # its boundary.
    options = {"sufficient_label_count": 1e6, "new_mode_pick_weight": 0.1, "exploration_share": 0.1}
    federation = create_alliance(
        members, 0, allocation=allocation, daily_label_budget=10_000, learner_options=options
    ).federation
    alliance = InterceptedAlliance(replace(federation, feature_count=48), MIDNIGHT)
    for index, site in enumerate(alliance.sites.values()):
        rows = np.flatnonzero(np.where(labels, defect_sites, normal_sites) == index)
        site.pool.ingest(create_batch(features[rows], rows))
    is_picked, recalls = np.zeros(len(labels), bool), []
    for _ in range(10):
        assert (await alliance.run_next_round()).model_version
        state = alliance.driver.log.state
        strategy = DefaultStrategy(compute_learner_settings(state.federation))
        scores = strategy.score_units(_read_model(state.learner), features, np.ones(len(labels)))[
            -1
        ]
        is_member = (scores.argmax(axis=1) == 0) & ~is_picked
        ranked_rows = np.argsort(np.where(is_member, -scores[:, 0], np.inf))
        for site in alliance.sites.values():
            is_picked[await label_picks(site, labels)] = True
        if state.learner["Components.is_confirmed"][0]:
            recalls.append(is_picked[ranked_rows[: PICK_COUNT * 3 // 5]].mean())
        if len(recalls) == 3:
            return np.array(recalls)
    raise AssertionError("the class was not confirmed in time")


@pytest.fixture(autouse=True)
def fix_pick_limits(monkeypatch):
    monkeypatch.setattr(slot_plans, "_MIN_MANUAL_PICK_COUNT", PICK_COUNT)


async def test_picks_are_the_global_top_across_uneven_sites():
    recalls = await measure_recalls("global")
    assert recalls.mean() >= 0.9


async def test_observer_detects_that_site_quotas_miss_the_global_top():
    recalls = await measure_recalls("site-quota")
    assert recalls.max() < 0.5
