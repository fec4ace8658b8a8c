from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.learning.model.ranking import key_to_score, score_to_key

SCORES = st.floats(width=32, allow_nan=False)


@settings(derandomize=True, deadline=None)
@given(SCORES, SCORES)
def test_key_order_equals_score_order(left, right):
    assert (score_to_key(left) < score_to_key(right)) == (left < right)
    assert (score_to_key(left) == score_to_key(right)) == (left == right)


@settings(derandomize=True, deadline=None)
@given(SCORES, st.integers(0, 2**32 - 1))
def test_tie_break_does_not_change_the_score(score, tie_break):
    assert key_to_score(int(score_to_key(score)) + tie_break) == score
