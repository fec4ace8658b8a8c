import math

import numpy as np
import pytest

from fedlabel.learning.model.ranking import key_to_score
from fedlabel.learning.selection.score_bound import compute_score_bound
from fedlabel.storage.pool.memory import MemoryPool
from tests.support.pools import create_batch, create_request, create_scorer, draw_features


def create_plateau_scorer(head_weights, **changes):
    """Return a scorer with two heads, each of which has a constant output."""
    scorer = create_scorer(
        4, (2, 2), head_weights=np.float32(head_weights), margin_weight=0.0, **changes
    )
    scorer.weights[:, [0, 3]] = 0
    scorer.biases[[0, 3]] = 1, 2
    return scorer


@pytest.mark.parametrize(
    ("scorer", "expected_bound"),
    [
        (create_scorer(4, (), jitter=3.0), 3),
        (create_plateau_scorer([-2, -1], jitter=0.5), -3.5),
        (create_plateau_scorer([-2, 0]), -2),
        (create_plateau_scorer([-2, -1], max_score=-5.0), -5),
        (create_plateau_scorer([1, -1], max_score=-1.0, jitter=3.0), 2),
    ],
)
async def test_bound_is_tight_for_the_scanned_scores(scorer, expected_bound):
    pool = MemoryPool(4)
    pool.ingest(create_batch(draw_features(5000, 4), range(5000)))
    scan = await pool.scan(create_request(scorer))
    max_score = key_to_score((await scan.list_candidates(0)).keys).max()
    assert compute_score_bound(scorer) == expected_bound
    assert expected_bound - 0.05 < max_score <= expected_bound


def test_scores_without_a_plateau_have_no_bound():
    assert compute_score_bound(create_plateau_scorer([1, -1])) == math.inf
    assert compute_score_bound(create_scorer(4, (2,), head_weights=np.float32([-1]))) == math.inf
