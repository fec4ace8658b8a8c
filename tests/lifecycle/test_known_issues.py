"""Open bugs of label imports. Each test asserts the promised behavior."""

import numpy as np
import pytest

from fedlabel.learning.model.contradictions import ScoredLabels, find_contradictions
from fedlabel.learning.model.metrics import compute_average_precision
from fedlabel.services.site.assignments import format_assignment_id
from fedlabel.services.site.corrections import Correction, correct_label
from fedlabel.services.site.imports import IMPORT_WRITE_POLICY
from fedlabel.services.site.labeling import LabelingQueue
from fedlabel.services.web.accounts import Account, AccountRegistry
from fedlabel.services.web.endpoints import WritePolicy
from fedlabel.services.web.fencing import FencedStore, WriteRequest, fence_request
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-1: the import applies late")
async def test_abandoned_import_that_has_its_lock_does_not_undo_a_later_correction(monkeypatch):
    store, operator = MemoryStore(), Account("operator", "operator", "hash")
    accounts, fenced_store = AccountRegistry(store, [operator]), FencedStore(store)
    queue, assignment_id, commit = (
        LabelingQueue(fenced_store),
        format_assignment_id(1),
        store.commit,
    )
    await queue.import_labels([(Frame(1, "frame", np.ones(4, np.float32)), 0)])
    await accounts.confirm_account(operator)

    def open_request(policy):
        """A partition hides the disconnection, so `is_connected` stays true."""
        return fence_request(
            store, accounts, WriteRequest(operator, "labels", policy, lambda: True)
        )

    async def correct_after_lock(expected, writes):
        revision = await commit(expected, writes)
        if IMPORT_WRITE_POLICY.lock_key in writes:
            monkeypatch.undo()
            async with open_request(WritePolicy()):
                await correct_label(fenced_store, Correction(assignment_id, 2, "operator", 2.0))
        return revision

    monkeypatch.setattr(store, "commit", correct_after_lock)
    async with open_request(IMPORT_WRITE_POLICY):
        await queue.import_labels([], [Correction(assignment_id, 1, "operator", 1.0)])
    assert (await queue.get_assignment(assignment_id)).label == 2


def draw_scored_labels(class_counts, seed):
    """The model ranks classes 1 and 2 well, but takes the unlearned class 3 for class 1."""
    labels = np.repeat(np.arange(4), class_counts)
    probabilities = np.random.default_rng(seed).uniform(0, 0.01, (len(labels), 4))
    probabilities[:, 1] += 0.3 * np.isin(labels, (1, 3))
    probabilities[:, 2] += 0.3 * (labels == 2)
    probabilities[:, 0] = 1 - probabilities[:, 1:].sum(axis=1)
    return ScoredLabels(labels, probabilities)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-27: the swap is accepted")
def test_guard_finds_a_swap_of_two_learned_classes_beside_an_unlearned_one():
    known = draw_scored_labels([2000, 50, 50, 5], seed=0)
    for label in 1, 2:
        if compute_average_precision(known.labels == label, known.probabilities[:, label]) < 0.8:
            pytest.fail(f"class {label} is not learned")
    labels, probabilities = draw_scored_labels([400, 40, 40, 40], seed=1)
    assert find_contradictions(ScoredLabels(np.array([0, 2, 1, 3])[labels], probabilities), known)
