import math

import opendp.prelude as dp
import pytest

from fedlabel.core import accounting
from fedlabel.core.accounting import NOISE_STD, compute_budgets, compute_epsilon
from fedlabel.core.federation import MAX_SITE_COUNT, PrivacySettings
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


@pytest.mark.parametrize("epsilon", [0.1, 8, 1000])
def test_reported_epsilon_grows_from_zero_to_the_cap(epsilon):
    settings = PrivacySettings(epsilon)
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
