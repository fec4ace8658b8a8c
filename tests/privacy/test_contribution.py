import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from fedlabel.core.accounting import MAX_STEP_CHARGE, NOISE_STD
from fedlabel.core.contribution import IndexedRows, OuterProduct, sum_contributions

ROW_COUNT = 4
factors = arrays(np.float64, st.tuples(st.just(ROW_COUNT), st.integers(1, 4)))


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    st.lists(st.builds(OuterProduct, factors, factors), min_size=1, max_size=3),
    arrays(np.int64, ROW_COUNT, elements=st.integers(0, 2**62)),
)
def test_charge_is_the_squared_effect_of_removing_a_unit(blocks, max_charges):
    total, charges = sum_contributions(blocks, max_charges)
    assert np.all(charges <= np.minimum(max_charges, MAX_STEP_CHARGE))
    for row in range(ROW_COUNT):
        is_kept = np.arange(ROW_COUNT) != row
        others = [OuterProduct(left[is_kept], right[is_kept]) for left, right in blocks]
        difference = total - sum_contributions(others, max_charges[is_kept])[0]
        assert sum(value**2 for value in difference.tolist()) == charges[row]


@pytest.mark.parametrize("widths", [(1, 1), (1, 64), (64, 1), (8, 256)])
def test_sum_approximates_the_real_sum(widths):
    generator = np.random.default_rng(0)
    left, right = (generator.normal(0.05, 0.1, (200, width)) for width in widths)
    total, _ = sum_contributions([OuterProduct(left, right)], np.full(200, MAX_STEP_CHARGE))
    expected = (left.T @ right).ravel()
    assert np.linalg.norm(total / NOISE_STD - expected) < 2e-3 * np.linalg.norm(expected)


@settings(derandomize=True, deadline=None, max_examples=100)
@given(
    factors,
    arrays(np.int64, ROW_COUNT, elements=st.integers(0, 2)),
    arrays(np.int64, ROW_COUNT, elements=st.integers(0, 2**62)),
)
def test_indexed_rows_are_the_unindexed_ones_at_their_index(rows, indices, max_charges):
    total, charges = sum_contributions([IndexedRows(indices, rows, 3)], max_charges)
    for index, part in enumerate(np.split(total, 3)):
        is_kept = indices == index
        block = OuterProduct(np.ones((is_kept.sum(), 1)), rows[is_kept])
        expected, expected_charges = sum_contributions([block], max_charges[is_kept])
        assert (part.tolist(), charges[is_kept].tolist()) == (
            expected.tolist(),
            expected_charges.tolist(),
        )


@pytest.mark.parametrize("index", [-1, 3])
def test_index_outside_the_vector_is_refused(index):
    with pytest.raises(ValueError, match="between 0 and 2"):
        sum_contributions([IndexedRows(np.array([index]), np.ones((1, 2)), 3)], np.array([2**44]))


def test_clipped_unit_spends_nearly_its_maximum():
    block = OuterProduct(np.ones((1, 3)), np.arange(50.0)[None])
    _, charges = sum_contributions([block], np.array([2**44]))
    assert 0.98 * 2**44 < charges[0] <= 2**44


def test_no_rows_give_a_zero_vector():
    block = OuterProduct(np.zeros((0, 2)), np.zeros((0, 3)))
    total, charges = sum_contributions([block], np.zeros(0, np.int64))
    assert (total.tolist(), charges.tolist()) == ([0] * 6, [])
