from dataclasses import replace

import numpy as np
import pytest

from benchmarks.quality.scenarios.catalog import SCENARIOS
from experiments.discovery.harness.alliance import TOTAL_RHO, Split
from experiments.discovery.harness.pools import Pool, find_scenario
from experiments.discovery.harness.trial import run_trial
from experiments.discovery.harness.variants import VARIANTS


def create_pool():
    rng = np.random.default_rng(0)
    labels = rng.choice(3, 150_000, p=[0.994, 0.003, 0.003]).astype(np.int8)
    features = rng.standard_normal((len(labels), 26), np.float32)
    features += 7 * np.eye(26, dtype=np.float32)[labels] * (labels > 0)[:, None]
    zeros = np.zeros(120_000, np.int8)
    return Pool(features[:120_000], labels[:120_000], zeros, features[120_000:], labels[120_000:])


def test_all_parts_together_learn_within_the_cap():
    variant = replace(VARIANTS["kernel_refit"], example_label=2, refit_interval=3)
    result = run_trial(create_pool(), variant, 0, 3)
    assert min(result["days"][-1]["precisions"]) > 0.8
    assert 0.9 < result["max_rho"] <= TOTAL_RHO
    assert {"index_cells", "search_labels", "refit"} <= set(result["sum_counts"])


def test_default_split_leaves_a_label_57_percent():
    assert Split().label_rho / TOTAL_RHO == pytest.approx(0.57, abs=0.002)


def test_unseen_scenario_is_refused():
    name = next(name for name, scenario in SCENARIOS.items() if scenario.is_unseen)
    with pytest.raises(ValueError, match="is unseen"):
        find_scenario(name)
