"""Every part's vectors respect their rho, and depend on their own unit alone."""

import numpy as np
import pytest

from experiments.discovery.harness.sums import NOISE_STD, Aggregator, CohortLedger
from experiments.discovery.parts import kernel_features, refit, search
from fedlabel.core import accounting
from fedlabel.core.contribution import IndexedRows, OuterProduct, sum_contributions
from fedlabel.learning.model.region_map import clip_rows, compute_residuals
from fedlabel.learning.training.encoder_fitting import create_encoder_fit

RHO = 0.02


def expand_vectors(blocks):
    blocks = [
        OuterProduct(np.eye(b.index_count)[b.indices], b.rows) if isinstance(b, IndexedRows) else b
        for b in blocks
    ]
    return np.hstack([np.einsum("ij,ik->ijk", *b).reshape(len(b.left), -1) for b in blocks])


def list_vectors(cells, points, labels):
    width, residuals = points.shape[1], compute_residuals(cells, points)
    features = kernel_features.create_feature_map(create_encoder_fit(width).draft, cells, 8)
    target = search.Search(1, np.ones(width))
    columns, max_rho = clip_rows(points, 1), np.full(len(points), RHO)
    queries = [
        *(
            kernel_features.compute_fit_vectors(features, step, RHO, 4 * points)
            for step in kernel_features.Step
        ),
        search.compute_label_vectors(target, RHO, residuals, labels),
        search.compute_histogram_vectors(RHO, search.score_units(target, residuals)),
        refit.compute_gradient_vectors(points[:, :2], columns, labels, max_rho),
    ]
    return list(map(expand_vectors, queries))


def test_vectors_cost_at_most_rho_and_ignore_other_units(cells, points):
    sample, labels = np.vstack([points[250:400], 1e4 * points[:2]]), np.arange(152) % 3
    subsets = list_vectors(cells, sample[::5], labels[::5])
    for vectors, subset in zip(list_vectors(cells, sample, labels), subsets, strict=True):
        assert 0.2 * RHO < (vectors**2).sum(axis=1).max() / 2 <= RHO * 1.0001
        np.testing.assert_allclose(vectors[::5], subset, atol=1e-5)


def test_aggregator_matches_the_exact_sum_and_charges():
    rng = np.random.default_rng(0)
    block = IndexedRows(rng.integers(5, size=300), rng.normal(0, 0.1, (300, 4)), 5)
    max_rho = rng.uniform(0, 0.04, 300)
    total, costs = Aggregator(np.random.default_rng(1)).open_sum("", lambda _: [block], max_rho)
    total -= NOISE_STD * np.random.default_rng(1).standard_normal(20)
    max_charges = np.array(list(map(accounting.rho_to_charge, max_rho)))
    expected, charges = sum_contributions([block], max_charges)
    np.testing.assert_allclose(total, expected / accounting.NOISE_STD, atol=0.005)
    np.testing.assert_allclose(costs, accounting.charge_to_rho(charges), rtol=0.02)


def test_slot_weight_scales_the_sum_but_not_the_cost():
    block, weights = IndexedRows(np.zeros(800, int), np.ones((800, 1)), 1), np.full(800, 1 / 8)
    aggregator = Aggregator(np.random.default_rng(0))
    total, costs = aggregator.open_sum("", lambda _: [block], np.ones(800), weights)
    assert total.item() == pytest.approx(100, abs=5)
    assert (costs == 0.5).all()


def test_exhausted_cohort_stops_contributing():
    ledger = CohortLedger(0.1, 4)
    assert ledger.charge_cohorts(0, 1, 0.08) == 0
    assert ledger.charge_cohorts(0, 3, 0.05) == 2
    np.testing.assert_allclose(ledger.remaining_rho, [0.02, 0.02, 0.05, 0.05])
