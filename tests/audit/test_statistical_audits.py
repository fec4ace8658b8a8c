import numpy as np
import pytest
from scipy import stats

from fedlabel.tools.audit.endurance import audit_endurance
from fedlabel.tools.audit.location import MAX_RHO, audit_location
from fedlabel.tools.audit.membership import (
    MembershipOptions,
    audit_membership,
    compute_gaussian_epsilon,
)
from fedlabel.tools.audit.removal import MAX_RATIO, audit_removal
from fedlabel.tools.audit.settings import WorldOptions
from fedlabel.tools.audit.statistics import cross_validate, estimate_accuracy


def test_interval_matches_scipy():
    accuracy = estimate_accuracy(np.arange(400) < 230)
    expected = stats.binomtest(230, 400).proportion_ci(method="wilson")
    assert (accuracy.lower_bound, accuracy.upper_bound) == pytest.approx(tuple(expected))


def test_classifier_finds_one_informative_feature_and_does_not_overfit():
    generator = np.random.default_rng(0)
    features, secrets = generator.normal(size=(400, 1000)), generator.random(400) < 0.5
    assert cross_validate(features, secrets).estimate < 0.57
    features[:, 7] += 2 * secrets
    assert cross_validate(features, secrets).estimate > 0.78


def test_gaussian_epsilon_has_the_requested_delta():
    epsilon = compute_gaussian_epsilon(1.0, 1e-6)
    delta = stats.norm.cdf(0.5 - epsilon) - np.exp(epsilon) * stats.norm.cdf(-0.5 - epsilon)
    assert 1e-6 <= delta < 1.1e-6


@pytest.mark.parametrize(("noise_scale", "is_detected"), [(1.0, False), (0.05, True)])
def test_membership_audit_detects_only_reduced_noise(noise_scale, is_detected):
    result = audit_membership(MembershipOptions(noise_scale, round_count=3), range(16), 1)
    assert (result.epsilon_lower_bound > result.declared_epsilon) == is_detected


@pytest.mark.parametrize("setting", ["unequal", "undeclared", "closure", "arrivals", "import"])
def test_moving_a_defect_changes_nothing_that_is_opened(setting):
    options = WorldOptions(setting, round_count=110, defect_count=200, frames_per_site=3000)
    result = audit_location(options, range(1), 1)
    assert result.test_count >= 2
    assert (result.max_rho < 1e-4, result.differing_trial_count) == (True, 0)


def test_location_audit_fails_without_the_barrier():
    options = WorldOptions("slow", False, round_count=12, defect_count=800, frames_per_site=3000)
    assert audit_location(options, range(1), 1).max_rho > 1


@pytest.mark.parametrize(("has_barrier", "round_count"), [(True, 50), (False, 10)])
def test_unit_changes_the_sums_by_at_most_its_charges_only_with_the_barrier(
    has_barrier, round_count
):
    options = WorldOptions("unequal", has_barrier, round_count, frames_per_site=3000)
    result = audit_removal(options, range(1), 1)
    assert result.replay_count == 6
    assert result.max_rho > 0.001
    assert (result.max_ratio <= MAX_RATIO) == has_barrier


@pytest.mark.parametrize("setting", ["open-frames", "cancellations"])
def test_open_frames_and_cancellations_change_nothing_that_is_not_charged(setting):
    options = WorldOptions(setting, round_count=110, frames_per_site=3000, feature_count=8)
    # A trial whose frame stays open throughout closes no batch, and so has no unit to remove.
    result = audit_removal(options, range(2), 1)
    assert result.replay_count >= 6 and result.max_rho > 0.01
    assert result.violation_count == 0


def test_closed_day_does_not_show_where_a_defect_arrives():
    options = WorldOptions("closed-arrivals", True, 170, 800, frames_per_site=3000, feature_count=8)
    result = audit_location(options, range(1), 1)
    assert result.test_count >= 2
    assert (result.max_rho < 1e-4, result.differing_trial_count) == (True, 0)


def test_retried_rounds_keep_the_cap_and_the_budget():
    result = audit_endurance(day_count=1, retry_rate=0.5, seed=0)
    assert result.violations == []
    assert result.retried_round_count > 10
    assert 1 < result.epsilon_spent <= 8
    assert 1700 <= result.daily_assignment_counts[0] <= 2000
    assert result.version_count == 48


def test_margin_strategy_leaves_the_holder_of_a_common_new_defect_punctual():
    """LEAK-7: the random picks must avoid a defect that an unconfirmed component also picks."""
    options = WorldOptions("sittings", round_count=90, defect_count=4000, strategy="margin")
    result = audit_location(options, range(3, 4), 1)
    assert (result.test_count, result.late_test_count, result.differing_trial_count) == (2, 0, 0)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-12: frames carry their camera's offset"
)
def test_camera_offset_does_not_show_where_a_defect_is():
    options = WorldOptions("equal", True, 40, 800, frames_per_site=3000, camera_offset=0.5)
    assert audit_location(options, range(1), 1).max_rho < MAX_RHO
