from collections import Counter

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.core import codec
from fedlabel.core.accounts import UnitAccounts

UNITS = [*range(8), *range(2**64 - 4, 2**64)]
steps = st.tuples(st.dictionaries(st.sampled_from(UNITS), st.integers(0, 9)), st.booleans())


@settings(derandomize=True, deadline=None)
@given(st.lists(steps, max_size=8))
def test_accounts_add_up_charges_and_never_change_an_earlier_state(history):
    accounts, spent, assigned = UnitAccounts(), Counter(), set()
    for round_index, (charges, is_assigned) in enumerate(history):
        previous, encoded = accounts, codec.encode(accounts)
        units, values = np.array([*charges], np.uint64), np.array([*charges.values()], np.int64)
        accounts = accounts.add_step(round_index, units, values, is_assigned)
        assert codec.encode(previous) == encoded
        spent.update(charges)
        assigned |= set(charges) if is_assigned else set()
    actual = accounts.get_values(accounts.charges, np.array(UNITS, np.uint64))
    assert actual.tolist() == [spent[unit] for unit in UNITS]
    assert accounts.units[accounts.is_assigned].tolist() == sorted(assigned)
