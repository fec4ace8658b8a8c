import numpy as np
import pytest
from scipy import stats

from fedlabel.tools.audit.attribution import AttributionOptions, audit_attribution
from fedlabel.tools.audit.endurance import audit_endurance
from fedlabel.tools.audit.membership import (
    MembershipOptions,
    audit_membership,
    compute_gaussian_epsilon,
)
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


@pytest.mark.parametrize(("noise_scale", "is_detected"), [(1.0, False), (0.1, True)])
def test_membership_audit_detects_only_reduced_noise(noise_scale, is_detected):
    result = audit_membership(MembershipOptions(noise_scale, round_count=2), range(16), 1)
    assert (result.epsilon_lower_bound > result.declared_epsilon) == is_detected


def test_attribution_succeeds_only_without_masks():
    result = audit_attribution(AttributionOptions("equal", round_count=8), range(24), 1)
    assert result.accuracy.lower_bound < 0.5
    assert result.unmasked_accuracy.lower_bound > 0.65


def test_retried_rounds_keep_the_cap_and_the_budget():
    result = audit_endurance(day_count=1, retry_rate=0.5, seed=0)
    assert result.violations == []
    assert result.retried_round_count > 10
    assert 1 < result.epsilon_spent <= 8
    assert 1800 <= result.daily_assignment_counts[0] <= 2000
