import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from sklearn.metrics import average_precision_score

from fedlabel.learning.model.metrics import (
    compute_average_precision,
    compute_class_average_precision,
    summarize_quality,
)


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.lists(st.tuples(st.booleans(), st.integers(0, 5)), min_size=1, max_size=30))
def test_average_precision_equals_scikit_learn_with_tied_scores(rows):
    is_positive, scores = map(np.array, zip(*rows, (True, 2), strict=True))
    expected = average_precision_score(is_positive, scores)
    assert compute_average_precision(is_positive, scores) == pytest.approx(expected)


def test_summary_omits_the_normal_class_and_absent_classes():
    probabilities = np.array([[0.1, 0.9, 0, 0], [0.9, 0.1, 0, 0], [0.5, 0, 0, 0.5]])
    precisions = compute_class_average_precision(np.array([0, 1, 3]), probabilities)
    assert math.isnan(precisions[2])
    assert summarize_quality(precisions) == (0.75, 0.5)
