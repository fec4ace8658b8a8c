"""Checks of what the round protocol requires of a learner."""

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import IndexedRows
from fedlabel.core.entries import Step
from fedlabel.core.state import apply_results
from fedlabel.learning import planner
from tests.support.learner_run import LearnerRun


def expand_block(block):
    if isinstance(block, IndexedRows):  # A row of zeros adds nothing, whatever its index.
        return np.column_stack([block.indices * block.rows.any(axis=1), block.rows])
    return np.einsum("ij,ik->ijk", *block).reshape(len(block.left), -1)


def expand_rows(result):
    """Return one vector for each row of a list of blocks, or of pick probabilities."""
    return result if isinstance(result, np.ndarray) else np.hstack([*map(expand_block, result)])


def check_row_independence(monkeypatch, run):
    """Repeat each per-unit computation on subsets. Return a set that collects the query names."""
    names = set()

    def check_rows(method_name):
        compute_rows = getattr(run.learner, method_name)

        def compute_checked_rows(*arguments):
            *public, batch = arguments
            result = compute_rows(*arguments)
            if row_count := len(batch.features):
                names.add(getattr(public[-1], "name", "picks"))
                expected = expand_rows(result)
                for rows in [row_count // 2], np.arange(row_count)[::-3]:
                    part = type(batch)(*(column[rows] for column in batch))
                    actual = expand_rows(compute_rows(*public, part))
                    np.testing.assert_allclose(actual, expected[rows], rtol=1e-5, atol=1e-7)
            return result

        monkeypatch.setattr(type(run.learner), method_name, staticmethod(compute_checked_rows))

    for name in "compute_pool_vectors", "compute_label_vectors", "compute_pick_probabilities":
        check_rows(name)
    return names


class PerturbedRun(LearnerRun):
    """A site verifies each entry from a state whose floats differ by a float32 rounding error."""

    def plan_entry(self, total, opening):
        entry, public = super().plan_entry(total, opening), self.site.public
        rng = np.random.default_rng(entry.index)

        def perturb_state(state):
            errors = {
                name: np.asarray(array * rng.normal(1, 1e-7, array.shape), array.dtype)
                for name, array in state.learner.items()
                if array.dtype.kind == "f" and array.ndim
            }
            return replace(state, learner=state.learner | errors)

        if isinstance(entry.action, Step):
            current = apply_results(public, entry)
            planner.verify_plan(perturb_state(public), perturb_state(current), entry)
        return entry
