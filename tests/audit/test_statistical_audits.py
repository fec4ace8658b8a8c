import numpy as np
import pytest
from scipy import stats

from fedlabel.core.mechanisms.slots import CountNoise
from fedlabel.learning.slot_plans import count_round_slots
from fedlabel.tools.audit.endurance import audit_endurance
from fedlabel.tools.audit.location import MAX_RHO, audit_location
from fedlabel.tools.audit.membership import (
    MembershipOptions,
    audit_membership,
    compute_gaussian_epsilon,
)
from fedlabel.tools.audit.removal import audit_removal
from fedlabel.tools.audit.settings import SETTINGS, WorldOptions
from fedlabel.tools.audit.statistics import cross_validate, estimate_accuracy
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process_engine import create_federation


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


def create_options(setting, round_count, **changes):
    sizes = {"defect_count": 200, "frames_per_site": 3000, "feature_count": 8}
    return WorldOptions(setting, round_count=round_count, **sizes | changes)


@pytest.mark.parametrize(
    ("setting", "round_count"),
    [
        *((name, 110) for name in ["unequal", "undeclared", "closure", "arrivals", "import"]),
        ("closed-arrivals", 170),
        ("blanks", 8),
    ],
)
def test_moving_a_defect_changes_nothing_that_is_opened(setting, round_count):
    result = audit_location(create_options(setting, round_count), range(1), 1)
    assert result.batch_count >= 2
    assert (result.mean_rho < 1e-4, result.differing_trial_count) == (True, 0)


def test_small_site_has_as_many_slots_with_blanks_as_a_large_one():
    federation = create_federation(SETTINGS["on-call-pools"].scenario, SimulationOptions())
    assert len(set(count_round_slots(federation, pick_count=75, class_limit=3))) == 1


def test_location_audit_fails_without_the_barrier():
    result = audit_location(create_options("slow", 12, has_barrier=False), range(1), 1)
    assert result.mean_rho > 1 and result.list_violations()


def test_picks_of_a_defect_leave_the_same_fillers_in_a_small_and_a_large_pool():
    result = audit_location(
        create_options("rationed-pools", 72, frames_per_site=12_000), range(1), 1
    )
    assert result.batch_count >= 2 and not result.list_violations()


def test_harmless_outliers_of_one_site_do_not_show_a_defects_site():
    options = create_options("rationed-outliers", 72, frames_per_site=12_000, feature_count=32)
    result = audit_location(options, range(1), 1)
    if result.batch_count < 2:
        pytest.fail(f"only {result.batch_count} batches have closed")
    assert result.mean_rho < MAX_RHO


def test_location_audit_of_unequal_pools_fails_if_the_small_one_runs_out():
    result = audit_location(create_options("rationed-pools", 75, defect_count=800), range(1), 1)
    assert result.mean_rho > 1


@pytest.mark.parametrize(
    ("setting", "round_count", "seed"),
    [("unequal", 50, 1), ("open-frames", 50, 0), ("cancellations", 50, 1), ("blanks", 5, 0)],
)
def test_unit_changes_no_more_than_it_has_paid_for(setting, round_count, seed):
    """With each `seed`, at least one of the removed units has a label that a version trains on."""
    result = audit_removal(create_options(setting, round_count), range(seed, seed + 1), 1)
    assert result.replay_count == 6 and result.max_label_ratio > 0.001
    assert result.violation_count == 0


def test_removal_audit_fails_without_the_barrier_and_the_shuffle():
    result = audit_removal(create_options("equal", 6, has_barrier=False), range(1), 1)
    assert result.timing_change_count > 0 and result.violation_count > 0


def test_removal_audit_fails_if_a_draw_reads_the_exact_count(monkeypatch):
    monkeypatch.setattr(CountNoise, "draw_count", lambda _, count, source: (count, 0))
    result = audit_removal(create_options("blanks", 2), range(1), 1)
    assert result.draw_change_count == result.violation_count == 6


def test_retried_rounds_keep_the_cap_and_the_budget():
    result = audit_endurance(day_count=1, retry_rate=0.5, seed=0)
    assert result.violations == []
    assert result.retried_round_count > 10
    assert 1 < result.epsilon_spent <= 8
    assert 720 <= result.daily_assignment_counts[0] <= 2000
    assert result.version_count == 48


_SLOW_FRAMES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-35: slow defects exceed the slack"
)


@pytest.mark.parametrize("frame_seconds", [120, None, pytest.param(10, marks=_SLOW_FRAMES)])
def test_margin_strategy_leaves_the_holder_of_a_common_new_defect_punctual(frame_seconds):
    """The holder of many picks must not need longer for a batch."""
    options = create_options(
        "sittings", 90, defect_count=1200, strategy="margin", frame_seconds=frame_seconds
    )
    result = audit_location(options, range(6, 7), 1)
    assert result.batch_count >= 2 and not result.list_violations()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-12: frames carry their camera's offset"
)
def test_camera_offset_does_not_show_where_a_defect_is():
    options = create_options("equal", 12, defect_count=800, camera_offset=0.5)
    assert audit_location(options, range(1), 1).mean_rho < MAX_RHO
