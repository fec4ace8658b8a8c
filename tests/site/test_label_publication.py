"""The deferred publication of labels does not change which round trains on a correction."""

import pytest

from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.services.site import label_publication, participant
from fedlabel.services.site.corrections import Correction, correct_label
from tests.support.protocol import create_alliance


@pytest.mark.parametrize(
    ("phases", "expected_versions"),
    [({"early"}, [2, 3]), ({"late"}, [2, None]), ({"early", "published"}, [2, 3, None])],
)
async def test_publication_after_the_prepare_phase_keeps_the_round_of_a_correction(
    phases, expected_versions, monkeypatch
):
    alliance = create_alliance(is_scheduled=True)
    site = alliance.sites["a"]
    await alliance.run_next_round()
    assignment_id = (await alliance.finish_queues())["a"][0].assignment_id
    monkeypatch.setattr(label_publication, "MAX_COMMIT_LABEL_COUNT", 0)
    monkeypatch.setattr(participant, "_defers_labels", lambda _: True)
    assert (await alliance.run_next_round()).model_version == 2
    assert (await site.queue.get_assignment(assignment_id)).first_model_version is None

    async def correct_in_phase(phase):
        if phase in phases:
            label = 1 - (await site.queue.get_assignment(assignment_id)).label
            await correct_label(site.store, Correction(assignment_id, label, "operator", 0))

    await correct_in_phase("early")
    await alliance.finish_queues()
    alliance.cut_off("b", BarrierQuery)
    task = await alliance.start_blocked_round()
    await correct_in_phase("late")
    await site.participant.publish_deferred_labels()
    await correct_in_phase("published")
    alliance.intercept = None
    assert (await task).model_version == 3
    await site.participant.publish_deferred_labels()
    stored = await site.queue.get_assignment(assignment_id)
    assert [item.first_model_version for item in (*stored.history, stored)] == expected_versions
