"""The recorded probability of a slot is the frequency with which a unit gets one."""

import numpy as np
import pytest

from fedlabel.services.site.rounds.draw_chances import compute_slot_probabilities
from fedlabel.services.site.rounds.draws import UnitChances

GROUPS = np.repeat(range(4), [30, 200, 600, 20])
PROBABILITIES = np.array([0.6, 0.05, 0.01, 0])[GROUPS]
FILLER_WEIGHTS = np.array([0, 1, 0.2, 0])[GROUPS]


@pytest.mark.parametrize(("slot_count", "has_fillers"), [(90, True), (28, False), (200, False)])
def test_inverse_probabilities_estimate_the_eligible_units_of_each_group(slot_count, has_fillers):
    generator, totals, trial_count = np.random.default_rng(0), np.zeros((2, 4)), 600
    units = np.arange(len(GROUPS), dtype=np.uint64)
    zeros = np.zeros((2, len(units)))
    for _ in range(trial_count):
        uniforms, filler_uniforms = generator.random((2, len(units)))
        keys = filler_uniforms / (FILLER_WEIGHTS + 1e-12)
        chances = UnitChances(units, uniforms, PROBABILITIES, FILLER_WEIGHTS, keys, *zeros)
        picks = np.flatnonzero(chances.is_picked)
        fillers = np.setdiff1d(np.flatnonzero(keys < 0.3 * has_fillers), picks)
        drawn = np.append(chances.rank_picks(picks).astype(int), fillers[keys[fillers].argsort()])
        kept = drawn[:slot_count]
        probabilities = compute_slot_probabilities(chances, picks, drawn, len(kept))
        assert not probabilities[GROUPS == 3].any()
        totals[0] += np.bincount(GROUPS[kept], 1 / probabilities[kept], 4) / trial_count
        totals[1] += np.bincount(GROUPS, probabilities > 0) / trial_count
    np.testing.assert_allclose(*totals, rtol=0.06)
    assert (totals[1, 2] > 590) == (slot_count > 28)  # A cut removes the lowest priority first.
