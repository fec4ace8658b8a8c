"""A later encoder fit must not reduce the quality of the model on earlier frames."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.federation import PrivacySettings
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.metrics import compute_class_average_precision
from fedlabel.learning.sections import read_section
from fedlabel.learning.training.encoder_fitting import EncoderFit
from tests.support.defect_data import draw_defects, measure_precisions
from tests.support.learner_run import LearnerRun
from tests.training.test_unusable_sums import (
    IMPORTED_ROWS,
    create_run,
    list_fit_steps,
    simulate_outage,
)

FIRST_POOL_SIZE, POOL_SIZE = 6000, 20_000


def create_trained_run(offset_rms=0, seed=0):
    """The rows from `FIRST_POOL_SIZE` on are not yet uploaded, and are offset in deviations."""
    run = create_run(POOL_SIZE, 32, seed=seed)
    run.features[FIRST_POOL_SIZE:] += 2 * offset_rms * np.random.default_rng(5).normal(size=32)
    run.run_rounds(6, 200, pool_size=FIRST_POOL_SIZE)
    return run


def assert_rows_are_classified(run, rows=slice(FIRST_POOL_SIZE)):
    is_defect = run.labels[rows] > 0
    probabilities = predict_probabilities(run.get_classifier(), run.features[rows])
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
            assert_rows_are_classified(run)
    assert fit_steps == ["ranges"]


def test_refit_on_an_upload_with_an_offset_serves_the_earlier_and_the_new_frames():
    run = create_trained_run(offset_rms=3)
    for _ in range(28):
        run.run_round(42, POOL_SIZE)
        assert_rows_are_classified(run)
    assert_rows_are_classified(run, slice(FIRST_POOL_SIZE, POOL_SIZE))


def test_periodic_refit_on_one_of_two_populations_keeps_the_model_for_the_other():
    run = create_run(45_000, 24)
    run.federation = replace(run.federation, privacy=PrivacySettings(unit_lifetime_days=3.6))
    run.features[12_000:] += 6 * np.random.default_rng(5).normal(size=24)
    run.run_rounds(8, 200, pool_size=28_000)
    old_projection = run.get_classifier().embedding.projection
    run.run_rounds(8, 10, pool_size=28_000, days=0.5)
    for _ in range(22):
        run.run_round(42, 45_000)
        assert_rows_are_classified(run)
    assert not np.array_equal(run.get_classifier().embedding.projection, old_projection)


def test_noise_of_a_fit_on_few_units_does_not_enter_the_next_fit():
    features, labels = draw_defects(20_000, severity=5)
    run = LearnerRun(features, labels, seed=2)
    run.run_rounds(5, pool_size=400)
    run.run_rounds(32)
    assert measure_precisions(run, labels).min() > 0.9


def test_refit_on_an_upload_with_an_offset_keeps_the_model_of_a_small_first_pool():
    run = create_run(8000, 32)
    run.features[1000:8000] += 6 * np.random.default_rng(5).normal(size=32)
    assert_refit_keeps_model_of_small_pool(run)


@pytest.mark.parametrize(("gain", "origin"), [(0.2, 298), (0.01, 0)])
def test_refit_with_another_gain_keeps_the_model_of_a_small_first_pool(gain, origin):
    run = create_run(8000, 32)
    run.features[1000:8000] = origin + gain * (run.features[1000:8000] - origin)
    assert_refit_keeps_model_of_small_pool(run)


def assert_refit_keeps_model_of_small_pool(run):
    run.save_labels(IMPORTED_ROWS)
    run.run_rounds(4, pool_size=1000)
    for _ in range(26):
        run.run_round(10, 8000)
        probabilities = predict_probabilities(run.get_classifier(), run.features[:1000])
        assert compute_class_average_precision(run.labels[:1000], probabilities)[1] > 0.9


@pytest.mark.parametrize("offset", [2e4, 9.96921e36])
def test_refit_on_an_upload_with_an_extreme_offset_keeps_the_model_for_earlier_frames(offset):
    run = create_trained_run()
    run.features[FIRST_POOL_SIZE:, -8:] += offset
    for _ in range(28):
        run.run_round(10, POOL_SIZE)
        assert_rows_are_classified(run)
    assert_rows_are_classified(run, slice(FIRST_POOL_SIZE, POOL_SIZE))


def assert_refit_keeps_model(run, pool_size, rows=slice(FIRST_POOL_SIZE)):
    old_projection = run.get_classifier().embedding.projection
    for _ in range(28):
        run.run_round(10, pool_size)
        assert_rows_are_classified(run, rows)
    assert not np.array_equal(run.get_classifier().embedding.projection, old_projection)


@pytest.mark.parametrize(("gain", "origin"), [(0.2, 298), (0.01, 0), (100, 0)])
def test_refit_on_an_upload_with_another_gain_keeps_the_model_for_earlier_frames(gain, origin):
    run = create_trained_run()
    run.features[FIRST_POOL_SIZE:] = origin + gain * (run.features[FIRST_POOL_SIZE:] - origin)
    assert_refit_keeps_model(run, POOL_SIZE)


def test_refit_after_a_merge_of_distant_populations_keeps_the_model_for_the_first():
    run = create_run(30_000, 32)
    run.features[3500:11_500, -8:] += 1000
    run.features[11_500:, -16:-8] += 20
    run.run_rounds(6, 200, pool_size=3500)
    for pool_size in (11_500, 30_000):
        assert_refit_keeps_model(run, pool_size, slice(3500))


def test_refit_on_an_upload_with_a_dead_informative_feature_keeps_its_class():
    run = create_trained_run()
    run.features[FIRST_POOL_SIZE:, 0] = 0
    for _ in range(28):
        run.run_round(10, POOL_SIZE)
        assert_rows_are_classified(run)
    fit = read_section(run.state, EncoderFit)
    assert fit.is_merged and not fit.is_pending


def test_refit_on_an_upload_with_a_stuck_feature_keeps_the_model_for_earlier_frames():
    run = create_trained_run()
    run.features[FIRST_POOL_SIZE:, -1] = 298
    assert_refit_keeps_model(run, POOL_SIZE)


def test_refit_with_an_informative_feature_stuck_at_one_of_three_sites_keeps_its_class():
    run = create_trained_run()
    run.features[FIRST_POOL_SIZE::3, 0] = 248
    for _ in range(28):
        run.run_round(10, POOL_SIZE)
        assert_rows_are_classified(run)


@pytest.mark.parametrize("stuck_share", [0.33, 1])
def test_merged_refit_with_a_stuck_informative_feature_keeps_its_class(stuck_share):
    run = create_run(10_000, 32)
    is_stuck = np.random.default_rng(5).random(9000) < stuck_share
    run.features[1000 + np.flatnonzero(is_stuck), 0] = 0
    run.save_labels(IMPORTED_ROWS)
    run.run_rounds(4, pool_size=1000)
    run.run_rounds(28, 10, pool_size=10_000)
    fit = read_section(run.state, EncoderFit)
    assert fit.is_merged and not fit.is_pending
    probabilities = predict_probabilities(run.get_classifier(), run.features[:1000])
    assert compute_class_average_precision(run.labels[:1000], probabilities)[1] > 0.9


def test_periodic_refits_with_a_stuck_feature_keep_its_class_and_follow_the_drift_of_another():
    run = create_run(27_000, 8)
    run.federation = replace(run.federation, privacy=PrivacySettings(unit_lifetime_days=3.6))
    run.features[9000::3, 0] = -9999
    run.features[18_000:, -1] = 298 + 4 * (run.features[18_000:, -1] - 298)
    run.run_rounds(6, 200, pool_size=9000)
    projection_norms = []
    for pool_size in (9000, 18_000):
        run.run_rounds(5, 10, pool_size=pool_size, days=0.8)
        run.run_rounds(30, 10, pool_size=pool_size + 9000)
        assert_rows_are_classified(run)
        projection_norms.append(np.linalg.norm(run.get_classifier().embedding.projection[-1]))
    assert projection_norms[1] < projection_norms[0] / 2


def test_labels_of_frames_with_a_feature_stuck_beyond_a_defect_keep_its_class():
    run = create_run(POOL_SIZE, 4, seed=11)
    is_stuck = np.random.default_rng(20).random(POOL_SIZE - FIRST_POOL_SIZE) < 0.6
    run.features[FIRST_POOL_SIZE + np.flatnonzero(is_stuck), 0] = 348
    run.run_rounds(6, 200, pool_size=FIRST_POOL_SIZE)
    for pick_count in [10] * 30 + [100] * 6:
        run.run_round(pick_count, POOL_SIZE)
        probabilities = predict_probabilities(run.get_classifier(), run.features[:FIRST_POOL_SIZE])
        assert compute_class_average_precision(run.labels[:FIRST_POOL_SIZE], probabilities)[1] > 0.7


@pytest.mark.parametrize(
    ("feature_count", "stuck_value"), [(4, 322), (4, 248), (8, 310), (8, 348), (32, 348)]
)
def test_thousands_of_labels_of_frames_with_a_stuck_feature_erase_no_class(
    feature_count, stuck_value
):
    """Healthy frames have 298 in that feature, and those of class 1 have 310."""
    run = create_run(POOL_SIZE, feature_count)
    run.features[FIRST_POOL_SIZE::2, 0] = stuck_value
    run.run_rounds(6, 200, pool_size=FIRST_POOL_SIZE)
    labels = run.labels[:FIRST_POOL_SIZE]
    for _ in range(12):
        run.run_round(300, POOL_SIZE)
        probabilities = predict_probabilities(run.get_classifier(), run.features[:FIRST_POOL_SIZE])
        assert compute_class_average_precision(labels, probabilities)[1:].min() > 0.85
        assert np.mean(probabilities[labels == 1, 0] < 0.8) > 0.85


SHARED_CENTER_FAILURE = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="WRONG-40: a narrower population with the same center is not learned",
)


@pytest.mark.parametrize("origin", [0, pytest.param(298, marks=SHARED_CENTER_FAILURE)])
def test_labels_teach_the_model_after_all_frames_have_changed_to_a_smaller_gain(origin):
    run = create_trained_run()
    run.features[FIRST_POOL_SIZE:] = origin + 0.01 * (run.features[FIRST_POOL_SIZE:] - origin)
    run.run_rounds(28, 10, pool_size=POOL_SIZE)
    run.save_labels(np.arange(POOL_SIZE - 1000, POOL_SIZE))
    run.run_rounds(4, 10, pool_size=POOL_SIZE)
    assert_rows_are_classified(run)
    assert_rows_are_classified(run, slice(FIRST_POOL_SIZE, POOL_SIZE))


def run_periodic_refits(gains, mean):
    """Each of `gains` applies to 9,000 rows, which suffice for a fit and replace the pool."""
    run = create_run(9000 * (1 + len(gains)), 8, mean=mean)
    run.federation = replace(run.federation, privacy=PrivacySettings(unit_lifetime_days=3.6))
    run.run_rounds(6, 200, pool_size=9000)
    for index, gain in enumerate(gains, 1):
        run.features[9000 * index : 9000 * (index + 1)] *= gain
        run.run_rounds(5, 10, pool_size=9000 * index, days=0.8)
        run.run_rounds(30, 10, pool_size=9000 * (index + 1))
    return run


def test_periodic_refits_after_a_change_of_units_and_its_reversal_serve_both_units():
    run = run_periodic_refits([0.01, 1], mean=298)
    assert_rows_are_classified(run, slice(9000, 18_000))
    assert_rows_are_classified(run, slice(18_000, 27_000))


@SHARED_CENTER_FAILURE
def test_periodic_refit_follows_a_smaller_gain_of_centered_features():
    run = run_periodic_refits([0.01], mean=0)
    assert_rows_are_classified(run, slice(9000, 18_000))


def test_periodic_refit_with_a_smaller_gain_at_the_largest_site_keeps_the_model_for_the_others():
    run = create_run(15_000, 32)
    run.federation = replace(run.federation, privacy=PrivacySettings(unit_lifetime_days=3.6))
    run.features[7000:] = 298 + 0.1 * (run.features[7000:] - 298)
    run.run_rounds(6, 200, pool_size=FIRST_POOL_SIZE)
    run.run_rounds(5, 10, pool_size=FIRST_POOL_SIZE, days=0.8)
    assert_refit_keeps_model(run, 15_000, slice(7000))


def test_periodic_refits_on_uploads_with_a_dead_informative_feature_keep_its_class():
    run = create_run(27_000, 8)
    run.federation = replace(run.federation, privacy=PrivacySettings(unit_lifetime_days=3.6))
    run.features[9000:, 0] = 0
    run.run_rounds(6, 200, pool_size=9000)
    for pool_size in (9000, 18_000):
        run.run_rounds(5, 10, pool_size=pool_size, days=0.8)
        run.run_rounds(30, 10, pool_size=pool_size + 9000)
        assert_rows_are_classified(run)


def test_refit_of_wide_features_keeps_the_learned_directions():
    run, rng = create_run(11_000, 256, mean=0), np.random.default_rng(0)
    shifts = rng.normal(0, 0.6, (3, 256)) * [[0], [1], [1]]
    mixing = np.arange(1, 257)[:, None] ** -0.5 * np.linalg.qr(rng.normal(size=(256, 256)))[0]
    run.features[:] = (rng.normal(size=run.features.shape) + shifts[run.labels]) @ mixing
    run.save_labels(IMPORTED_ROWS)
    run.run_rounds(3, pool_size=3000)
    old_projection, old_precisions = (
        run.get_classifier().embedding.projection,
        measure_precisions(run, run.labels),
    )
    run.run_rounds(28, 10, pool_size=11_000)
    assert not np.array_equal(run.get_classifier().embedding.projection, old_projection)
    assert np.all(measure_precisions(run, run.labels) > old_precisions - 0.03)
