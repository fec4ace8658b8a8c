import numpy as np
import pytest

from fedlabel.core.masks import MaskingKey, open_sum
from fedlabel.errors import FormatError, InvalidInputError

KEYS = [MaskingKey.from_bytes(bytes([index + 1]) * 32) for index in range(128)]
ROSTER = [key.public_key for key in KEYS]
ZEROS = np.zeros(50, np.int64)


def is_masked(vector):
    return np.abs(vector.view(np.int64)).min() > 2**40


@pytest.mark.parametrize("site_count", [3, 128])
def test_masks_cancel_only_over_the_whole_roster(site_count):
    vectors = np.random.default_rng(0).integers(-(2**30), 2**30, (site_count, 50))
    messages = [
        KEYS[index].mask_vector(vector, ROSTER[:site_count], b"plan")
        for index, vector in enumerate(vectors)
    ]
    assert open_sum(messages).tolist() == vectors.sum(axis=0).tolist()
    assert is_masked(open_sum(messages[1:]))


def test_different_plans_leave_the_sum_masked():
    plans = [b"plan", b"plan", b"other plan"]
    assert is_masked(open_sum(KEYS[i].mask_vector(ZEROS, ROSTER[:3], plans[i]) for i in range(3)))


def test_reloaded_key_gives_the_same_masks_in_any_roster_order():
    reloaded = MaskingKey.from_bytes(KEYS[0].to_bytes())
    expected = KEYS[0].mask_vector(ZEROS, ROSTER, b"plan")
    assert np.array_equal(reloaded.mask_vector(ZEROS, ROSTER[::-1], b"plan"), expected)


@pytest.mark.parametrize(
    "roster", [ROSTER[:1] * 3, ROSTER[:2], ROSTER[1:4], [*ROSTER[:2], "not a key"]]
)
def test_invalid_roster_is_refused(roster):
    with pytest.raises(InvalidInputError):
        KEYS[0].mask_vector(ZEROS, roster, b"plan")


def test_truncated_key_is_refused():
    with pytest.raises(FormatError, match="32 bytes"):
        MaskingKey.from_bytes(b"short")
