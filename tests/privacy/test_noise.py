import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy import special, stats

from fedlabel.core import accounting, one_sided_noise
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.noise import ExactNoise
from fedlabel.tools.simulation.seeded_noise import SeededNoise

MIN_P_VALUE = 1e-8
each_source = pytest.mark.parametrize(
    "noise", [ExactNoise(), SeededNoise(0)], ids=["exact", "seeded"]
)


@each_source
@pytest.mark.parametrize("honest_site_count", [2, 7])
def test_honest_shares_add_up_to_the_full_noise(noise, honest_site_count):
    total = sum(noise.draw_gaussian(4000, honest_site_count) for _ in range(honest_site_count))
    assert total.dtype == np.int64
    assert total.std() == pytest.approx(accounting.NOISE_STD, rel=0.07)
    assert stats.kstest(total / accounting.NOISE_STD, "norm").pvalue > MIN_P_VALUE


def test_concurrent_draws_never_share_samples():
    noise = ExactNoise()
    with ThreadPoolExecutor(4) as executor:
        draws = list(executor.map(lambda _: noise.draw_gaussian(100, 2), range(200)))
    triples = np.concatenate([np.lib.stride_tricks.sliding_window_view(draw, 3) for draw in draws])
    assert len(np.unique(triples, axis=0)) == len(triples)


@each_source
def test_one_sided_share_is_negative_binomial(noise):
    expected = stats.nbinom(
        one_sided_noise.count_geometric_draws(21, 7),
        1 / (1 + one_sided_noise.compute_geometric_mean(21, 7)),
    )
    counts = np.bincount([min(9, noise.draw_one_sided(21, 7)) for _ in range(2000)])
    probabilities = np.append(expected.pmf(range(9)), expected.sf(8))
    assert stats.chisquare(counts, 2000 * probabilities).pvalue > MIN_P_VALUE


@pytest.mark.parametrize("epsilon", [1, 8])
@pytest.mark.parametrize("honest_site_count", [2, 7, 30])
@pytest.mark.parametrize("noise_level", [12, 15, 21, 36, 66])
def test_one_sided_charge_covers_its_divergence_and_delta(noise_level, honest_site_count, epsilon):
    settings = PrivacySettings(epsilon)
    charge = one_sided_noise.compute_count_charge(noise_level, honest_site_count, settings)
    budgets = accounting.compute_budgets(settings)
    budget = budgets[accounting.Purpose.BUDGET] + budgets[accounting.Purpose.TAILS]
    paid_delta = settings.delta * accounting.BUDGET_DELTA_SHARE * charge / budget
    shape = honest_site_count * one_sided_noise.count_geometric_draws(
        noise_level, honest_site_count
    )
    noise = stats.nbinom(
        shape, 1 / (1 + one_sided_noise.compute_geometric_mean(noise_level, honest_site_count))
    )
    order, _ = accounting.compute_renyi_cap(settings)

    def compute_divergence(cutoff):
        values = np.arange(cutoff, 20 * math.ceil(noise.mean()))
        absent, present = (special.log_softmax(noise.logpmf(values - shift)) for shift in (0, 1))
        pairs = [(absent, present), (present, absent)]
        return max(special.logsumexp(order * p + (1 - order) * q) for p, q in pairs) / (order - 1)

    cutoff = int(noise.ppf(paid_delta))
    assert cutoff >= 1
    assert noise.cdf(cutoff - 1) <= paid_delta
    paid_divergence = order * accounting.charge_to_rho(charge)
    divergence = compute_divergence(cutoff)
    assert divergence <= paid_divergence
    # The charge is the larger of two costs, so it must be close to one of them.
    assert max(divergence / paid_divergence, noise.cdf(cutoff - 1) / paid_delta) > 0.8
