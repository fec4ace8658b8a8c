"""A later encoder fit must not reduce the quality of the model on earlier frames."""

import numpy as np
import pytest

from fedlabel.learning.model.classifier import predict_probabilities
from tests.training.test_unusable_sums import create_run, list_fit_steps, simulate_outage

FIRST_POOL_SIZE, POOL_SIZE = 6000, 20_000


def create_trained_run(offset_rms=0, seed=0):
    """The rows from `FIRST_POOL_SIZE` on are not yet uploaded, and are offset in deviations."""
    run = create_run(POOL_SIZE, 32, seed=seed)
    run.features[FIRST_POOL_SIZE:] += 2 * offset_rms * np.random.default_rng(5).normal(size=32)
    run.run_rounds(6, 200, pool_size=FIRST_POOL_SIZE)
    return run


def assert_first_pool_is_classified(run):
    is_defect = run.labels[:FIRST_POOL_SIZE] > 0
    probabilities = predict_probabilities(run.get_classifier(), run.features[:FIRST_POOL_SIZE])
    is_alarm = probabilities[:, 0] < 0.8
    assert is_alarm[is_defect].mean() > 0.9
    assert is_alarm[~is_defect].mean() < 0.02


def test_refit_whose_units_vanish_after_their_count_keeps_the_model():
    run = create_trained_run()
    with simulate_outage("ranges"):
        fit_steps = []
        for _ in range(24):
            run.run_round(10, POOL_SIZE)
            fit_steps += list_fit_steps(run)
            assert_first_pool_is_classified(run)
    assert fit_steps == ["ranges"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="WRONG-40: a refit describes only the units that were admitted since the last fit",
)
def test_refit_on_an_upload_with_an_offset_keeps_the_model_for_earlier_frames():
    run = create_trained_run(offset_rms=3)
    for _ in range(28):
        run.run_round(42, POOL_SIZE)
        assert_first_pool_is_classified(run)
