import numpy as np
import pytest

from experiments.discovery.parts import search
from fedlabel.learning.model.region_map import Residuals, compute_residuals


def test_one_batch_improves_a_noisy_direction(cells, points, is_defect, open_sum):
    residuals = compute_residuals(cells, points)
    true_direction = search.Search(1, residuals.directions[is_defect].sum(0)).compute_direction()
    noise = np.eye(len(true_direction))[5]
    started = search.start_search(1, 3 * true_direction + 4 * noise, 4, 1.0)
    picks = np.argsort(-search.score_units(started, residuals))[:100]
    picked = Residuals(*(column[picks] for column in residuals))
    vectors = search.compute_label_vectors(started, 0.45, picked, 1 * is_defect[picks])
    updated = search.apply_label_sum(started, open_sum(lambda _: vectors, 100, 0.45), 0.84)
    assert started.compute_direction() @ true_direction < 0.7
    assert updated.compute_direction() @ true_direction > 0.85
    assert updated.last_count == pytest.approx(is_defect[picks].sum(), rel=0.4)
    assert search.is_complete(updated)


def test_batch_without_labels_of_the_class_keeps_the_direction():
    started = search.start_search(1, 5 * np.eye(16)[0], 5, 1.0)
    updated = search.apply_label_sum(started, np.append(0.5, np.ones(15)), 1.0)
    np.testing.assert_allclose(updated.compute_direction(), started.compute_direction())


@pytest.mark.parametrize(("mirror_share", "expected_count"), [(1, 300), (0, 25)])
def test_excess_over_the_mirror_image_is_limited(mirror_share, expected_count):
    counts = 1e5 * np.exp(-2 * search.SCORE_EDGES)
    *_, count = search.choose_tail(np.append(counts, mirror_share * counts), 0.1, 300, 25)
    assert count == pytest.approx(expected_count, rel=0.2)


def test_examples_alone_do_not_complete_a_search():
    started = search.start_search(1, 8 * np.eye(16)[0], 5, 1.3)
    assert search.estimate_alignment(started) > 0.8
    assert not search.is_complete(search.apply_label_sum(started, np.ones(16), 1.0))
