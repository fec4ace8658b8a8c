"""An import is open while a commit releases picks of its units."""

import contextlib
import functools

import pytest

from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.rounds import participant
from fedlabel.services.site.rounds.round_outputs import write_round_outputs
from tests.support.protocol import create_alliance, label_queue


async def release_during_import(monkeypatch, is_overlapping, is_failing):
    """Return the alliance, and the ids of the two picks that site `a` imports."""
    alliance, pick_ids = create_alliance(), []
    site = alliance.sites["a"]
    commit_import = site.queue.importer._commit_import

    async def import_and_release(store, models, name, state, committed):
        release_picks = functools.partial(
            write_round_outputs, store, models, name, state, committed
        )

        async def release_and_commit(*arguments):
            await release_picks()
            if is_failing:
                raise ConflictError("the import's commit failed")
            return await commit_import(*arguments)

        if store is not site.store or not is_overlapping:
            await release_picks()
        if store is site.store:
            pick_ids.extend(format_assignment_id(frame.unit) for frame in state.picks[:2])
            monkeypatch.setattr(site.queue.importer, "_commit_import", release_and_commit)
            with contextlib.suppress(ConflictError, UnavailableError):
                assert await site.queue.import_labels([(item, 0) for item in state.picks[:2]]) == 2

    monkeypatch.setattr(participant, "write_round_outputs", import_and_release)
    await alliance.run_next_round()
    monkeypatch.undo()
    assert len(pick_ids) == 2
    return alliance, set(pick_ids)


@pytest.mark.parametrize("is_overlapping", [False, True])
async def test_pick_of_a_failed_import_reaches_an_expert(is_overlapping, monkeypatch):
    alliance, pick_ids = await release_during_import(monkeypatch, is_overlapping, is_failing=True)
    assert pick_ids <= {item.assignment_id for item in await label_queue(alliance.sites["a"])}


async def test_overlapping_import_labels_its_picks(monkeypatch):
    alliance, pick_ids = await release_during_import(monkeypatch, True, is_failing=False)
    for site in alliance.sites.values():
        assert pick_ids.isdisjoint(item.assignment_id for item in await label_queue(site))
    await alliance.run_next_round()
    for pick_id in pick_ids:
        stored = await alliance.sites["a"].queue.get_assignment(pick_id)
        assert (stored.label, stored.was_published) == (0, True)
