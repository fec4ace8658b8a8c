import numpy as np
import pytest
from msgspec.structs import replace

from experiments.discovery.harness.sums import NOISE_STD
from experiments.discovery.parts import cells as cell_fit
from experiments.discovery.parts import leaves, regions

STEP_RHO = 0.015
LABEL_STD = 1.3


def fit_leaves(cells, points, open_sum):
    axes = leaves.create_axes(points.shape[1])
    residuals = cell_fit.compute_residuals(cells, points)

    def select_rows(rows):
        return cell_fit.Residuals(*(column[rows] for column in residuals))

    for index in range(leaves.STEP_COUNT):

        def compute_vectors(rows, axes=axes, index=index):
            return leaves.compute_step_vectors(cells, axes, index, STEP_RHO, select_rows(rows))

        axes = leaves.apply_step_sum(axes, open_sum(compute_vectors, len(points), STEP_RHO))
    total = open_sum(
        lambda rows: leaves.compute_histogram_vectors(cells, axes, STEP_RHO, select_rows(rows)),
        len(points),
        STEP_RHO,
    )
    std = NOISE_STD / np.sqrt(2 * STEP_RHO)
    return axes, leaves.summarize_leaves(total * std, std), np.full(3, len(points))


def test_bands_hold_their_shares(cells, points):
    bands = cell_fit.assign_bands(cells, cell_fit.compute_residuals(cells, points).novelties)
    assert np.mean(bands >= 1) == pytest.approx(cell_fit.BAND_SHARES[0], abs=0.03)
    assert np.mean(bands >= 2) == pytest.approx(cell_fit.BAND_SHARES[1], abs=0.012)


def test_best_leaf_holds_the_defect_and_is_added_once(cells, points, is_defect, open_sum):
    fit = fit_leaves(cells, points, open_sum)
    table = regions.add_leaves(regions.create_regions(cells, 2), *fit)
    residuals = cell_fit.compute_residuals(cells, points)
    is_member = regions.assign_regions(table, cells, residuals)[0] == table.cell_count
    assert is_member.sum() > 50
    assert is_defect[is_member].mean() > 0.8
    assert len(regions.add_leaves(table, *fit).bands) == len(table.bands)
    is_known = regions.mark_known_units(table, cells, residuals)
    assert is_known[is_defect].mean() > 0.5 > 0.05 > is_known[~is_defect].mean()


def test_symmetric_background_has_no_clear_leaf(cells, points, is_defect, open_sum):
    _, summary, _ = fit_leaves(cells, points[~is_defect], open_sum)
    assert summary.contrasts.max() < 1


def create_table(region_count, class_count=4):
    table = regions.create_regions(cell_fit.create_cells(4, 2000 * region_count), class_count)
    return replace(table, prior_odds=np.full(region_count, 0.04))


def run_tests(table, true_classes, batch_count):
    """Return the class that each region is named with, and the picks of each batch."""
    rng, names, totals = np.random.default_rng(0), np.zeros(len(true_classes), int), []
    for _ in range(batch_count):
        planned = regions.plan_tests(table, 200, 20)
        counts = rng.poisson(planned[:, None] * np.eye(4)[true_classes])[planned > 0]
        noisy = counts + rng.normal(0, LABEL_STD, counts.shape)
        table = regions.apply_label_counts(table, planned, noisy.ravel(), LABEL_STD)
        names += regions.find_region_classes(table)
        table = replace(table, is_closed=names > 0)
        totals.append(planned.sum())
    return names, totals


def test_pure_regions_are_named_with_their_class():
    true_classes = np.zeros(100, int)
    true_classes[[5, 40, 90]] = 1, 2, 3
    names, totals = run_tests(create_table(100), true_classes, 6)
    assert names.tolist() == true_classes.tolist()
    assert max(totals) <= 200


def test_picks_decline_if_all_regions_are_normal():
    names, totals = run_tests(create_table(500), np.zeros(500, int), 12)
    assert not names.any()
    assert totals[-1] < totals[0] / 5


def test_plan_holds_the_class_limit():
    table = create_table(50)
    table.log_likelihoods[:, 0, -1] = 30
    assert 0 < regions.plan_tests(table, 200, 20).sum() * regions.PURITIES[-1] <= 20
