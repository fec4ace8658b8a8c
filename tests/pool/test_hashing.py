import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.storage.pool.hashing import (
    Domain,
    get_shards,
    hash_text,
    hash_unit,
    hash_vectors,
    match_sorted,
    sample_units,
)
from fedlabel.storage.pool.probe import find_positions, match_hashes
from fedlabel.storage.pool.text import TextColumn


def hash_ids(values):
    return hash_text(TextColumn.from_strings(values), Domain.FRAME_ID)


def test_stored_hashes_do_not_change():
    assert hash_unit("frame-000000001", None) == 0xA2C9D134DAA0C1C1
    assert hash_unit("any", "pack-7") == 0x095844687893A00A
    assert hash_vectors(np.array([[1, 2, 3]], np.float32))[0] == 0xB225C88978A41692


@settings(derandomize=True, deadline=None)
@given(st.lists(st.text(max_size=40), unique=True))
def test_text_hash_depends_only_on_its_own_row(values):
    hashes = hash_ids(values).tolist()
    assert hashes == [hash_unit(value, None) for value in values]
    assert len(set(hashes)) == len(values)


def test_trailing_null_bytes_and_the_id_kind_change_the_hash():
    assert len({hash_unit("7", None), hash_unit("7\0", None), hash_unit("other", "7")}) == 3


def test_vectors_of_small_integers_do_not_collide():
    vectors = np.indices((5,) * 8).reshape(8, -1).T.astype(np.float32) - 2
    assert len(np.unique(hash_vectors(vectors))) == len(vectors)


def test_negative_zero_equals_zero():
    first, second = hash_vectors(np.array([[0.0, 1], [-0.0, 1]], np.float32))
    assert first == second


def test_sequential_ids_fill_nested_shards_evenly():
    hashes = hash_ids([str(index) for index in range(120_000)])
    assert np.allclose(np.bincount(get_shards(hashes, 12)), 10_000, rtol=0.04)
    assert np.array_equal(get_shards(hashes, 24) // 2, get_shards(hashes, 12))


def test_samples_are_independent_across_salts_and_domains():
    units = hash_ids([str(index) for index in range(100_000)])
    sample = sample_units(units, Domain.TAIL, 1, 0.3)
    for domain, salt in (Domain.TAIL, 2), (Domain.SAMPLE, 1):
        assert abs(np.mean(sample & sample_units(units, domain, salt, 0.3)) - 0.09) < 0.004
    assert sample_units(units, Domain.TAIL, 1, 1.0).all()
    assert not sample_units(units, Domain.TAIL, 1, 0.0).any()


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 2**64 - 1)), st.integers(0, 2000), st.integers(1, 12))
def test_interpolation_search_equals_bisection(skewed_values, uniform_count, repeat_count):
    uniform_values = hash_ids([str(index) for index in range(uniform_count)])
    values = np.concatenate([np.array(skewed_values, np.uint64), uniform_values])
    hashes = np.sort(values).repeat(repeat_count)
    queries = np.concatenate([values, values + 1, values - 1])
    assert np.array_equal(find_positions(hashes, queries), np.searchsorted(hashes, queries))
    for subset in np.sort(queries), np.sort(queries[::50]):
        assert np.array_equal(match_hashes(hashes, subset), match_sorted(hashes, subset))
