from collections import Counter

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.services.site.ledger import SearchLedger, UnitCharges

unit_sets = st.sets(st.integers(0, 8) | st.integers(2**64 - 4, 2**64 - 1))
rounds = st.tuples(st.lists(st.tuples(unit_sets, st.integers(1, 9)), max_size=3), unit_sets)


@settings(derandomize=True, deadline=None)
@given(st.lists(rounds, max_size=5), st.integers(0, 20))
def test_search_ledger_excludes_assigned_and_exhausted_units(history, max_spent_charge):
    ledger, spent, assigned = SearchLedger(), Counter(), set()
    for round_index, (steps, picks) in enumerate(history):
        charges = [UnitCharges(np.array(list(units), np.uint64), charge) for units, charge in steps]
        ledger = ledger.add_round(round_index, charges, np.array(list(picks), np.uint64))
        assigned |= picks
        for units, charge in steps:
            spent.update(dict.fromkeys(units, charge))
    exhausted = {unit for unit, charge in spent.items() if charge > max_spent_charge}
    assert ledger.list_excluded_units(max_spent_charge).tolist() == sorted(assigned | exhausted)
