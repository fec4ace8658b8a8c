"""An import is open while a commit releases picks of its units."""

import contextlib

import pytest

from fedlabel.errors import ConflictError
from fedlabel.services.site import round_outputs
from tests.support.protocol import create_alliance, label_queue


@pytest.mark.parametrize(
    "is_overlapping",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="LOSS-34: the rollback drops the pick"
            ),
        ),
    ],
)
async def test_pick_of_a_failed_import_reaches_an_expert(is_overlapping, monkeypatch):
    alliance, create_assignments, pick_ids = create_alliance(), round_outputs.create_assignments, []
    site = alliance.sites["a"]

    async def import_and_release(store, picks):
        async def fail_commit(*_):
            if is_overlapping:
                await create_assignments(store, picks)
            raise ConflictError("the import's commit failed")

        if store is not site.store or not is_overlapping:
            await create_assignments(store, picks)
        if store is site.store:
            pick_ids.append(picks[0].assignment_id)
            monkeypatch.setattr(site.queue.importer, "_commit_import", fail_commit)
            with contextlib.suppress(ConflictError):
                await site.queue.import_labels([(picks[0].frame, 0)])

    monkeypatch.setattr(round_outputs, "create_assignments", import_and_release)
    await alliance.run_next_round()
    assert pick_ids[0] in {item.assignment_id for item in await label_queue(site)}
