from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy import stats

from fedlabel.core import accounting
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
