import math

import msgspec
import numpy as np
import opendp.prelude as dp
import pytest

from fedlabel.core import accounting, codec
from fedlabel.core.accounting import NOISE_STD, compute_budgets, compute_epsilon
from fedlabel.core.federation import DEFAULT_PRIVACY, MAX_SITE_COUNT, PrivacySettings
from fedlabel.errors import InvalidInputError


@pytest.mark.parametrize("epsilon", [0.1, 2, 8, 50])
@pytest.mark.parametrize("delta", [1e-10, 1e-6])
def test_total_budget_gives_the_cap_in_opendp(epsilon, delta):
    dp.enable_features("contrib")
    charge = sum(compute_budgets(PrivacySettings(epsilon, delta)).values())
    domain = dp.vector_domain(dp.atom_domain(T="i64"))
    gaussian = dp.m.make_gaussian(domain, dp.l2_distance(T=float), float(NOISE_STD))
    assert gaussian.map(math.sqrt(charge)) == pytest.approx(accounting.charge_to_rho(charge))
    profile = dp.c.make_zCDP_to_approxDP(gaussian).map(math.sqrt(charge))
    delta *= 1 - accounting.SLOT_DELTA_SHARE
    assert 0.999 * epsilon < profile.epsilon(delta) <= epsilon


@pytest.mark.parametrize(
    ("epsilon", "delta", "expected_rho"),
    [
        (0.1, 1e-12, 0.00013059738520569773),
        (2, 1e-10, 0.0540014037405416),
        (8, 1e-6, 1.155378837211263),
        (50, 1e-6, 20.225512613007982),
        (1000, 1e-3, 869.3683000256202),
    ],
)
def test_gaussian_cap_is_just_below_that_of_dp_accounting(epsilon, delta, expected_rho):
    """`expected_rho` is `0.5 / get_sigma_gaussian(epsilon, 0.8 * delta) ** 2` of version 0.6."""
    rho = accounting.compute_rho_cap(PrivacySettings(epsilon, delta, accounting="gaussian"))
    assert 0.9999 * expected_rho < rho < expected_rho


@pytest.mark.parametrize("direction", [1, -1])
def test_adaptive_discrete_sums_stay_within_the_gaussian_cap(direction):
    """Enumerate three sums, of which the first decides how the other two share the budget."""
    std = 60 / math.sqrt(2 * accounting.compute_rho_cap(DEFAULT_PRIVACY))
    values = np.arange(-360, 361)

    def compute_probabilities(shift):
        weights = np.exp(-((values - direction * shift) ** 2) / (2 * std**2))
        return weights / weights.sum()

    delta = 0
    for is_selected, shifts in (values > 0, (40, 40)), (values <= 0, (56, 8)):
        assert 20**2 + shifts[0] ** 2 + shifts[1] ** 2 == 60**2
        later = [np.outer(*map(compute_probabilities, pair)) for pair in (shifts, (0, 0))]
        first = [compute_probabilities(shift)[is_selected] for shift in (20, 0)]
        for present, absent in zip(*first, strict=True):
            delta += np.maximum(present * later[0] - math.exp(8) * absent * later[1], 0).sum()
    assert delta == pytest.approx(1e-6 * (1 - accounting.SLOT_DELTA_SHARE), rel=0.002)


def test_settings_of_an_earlier_release_keep_their_encoding_and_their_cap():
    fields = {"epsilon": 8.0, "delta": 1e-6, "max_colluder_count": 2, "unit_lifetime_days": 30.0}
    settings = codec.decode(codec.encode(fields), PrivacySettings)
    assert codec.decode(codec.encode(settings), dict) == fields
    assert accounting.compute_rho_cap(settings) == pytest.approx(1.038, abs=1e-3)


@pytest.mark.parametrize("method", ["gaussian", msgspec.UNSET])
@pytest.mark.parametrize("epsilon", [0.1, 8, 1000])
def test_reported_epsilon_grows_from_zero_to_the_cap(epsilon, method):
    settings = PrivacySettings(epsilon, accounting=method)
    total = sum(compute_budgets(settings).values())
    assert compute_epsilon(0, settings) == 0
    assert 0 < compute_epsilon(total // 2, settings) < 0.99 * epsilon
    assert 0.999 * epsilon < compute_epsilon(total, settings) <= epsilon
    assert total <= accounting.MAX_STEP_CHARGE


def test_largest_sum_fits_in_int64():
    signal = accounting.MAX_UNIT_COUNT * math.isqrt(accounting.MAX_STEP_CHARGE)
    assert signal + MAX_SITE_COUNT * 1000 * NOISE_STD < 2**63


@pytest.mark.parametrize("field", ["epsilon", "delta"])
@pytest.mark.parametrize("value", [0, -1, math.nan, math.inf])
def test_invalid_cap_is_refused(field, value):
    with pytest.raises(InvalidInputError, match=field):
        PrivacySettings(**{field: value})
