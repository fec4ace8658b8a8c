"""A commit records its version in one write, and a correction waits for the right round."""

from unittest import mock

import numpy as np
import pytest

from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.labels.log import OPEN_PREFIX
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore
from tests.support.labels import publish_version
from tests.support.protocol import create_alliance


@pytest.mark.parametrize(
    ("phases", "expected_versions"),
    [({"early"}, [2, 3]), ({"late"}, [2, None]), ({"early", "late"}, [2, 3, None])],
)
async def test_correction_after_the_prepare_phase_enters_a_later_version(phases, expected_versions):
    alliance = create_alliance(is_scheduled=True)
    site = alliance.sites["a"]
    await alliance.run_next_round()
    assignment_id = (await alliance.finish_queues())["a"][0].assignment_id
    assert (await alliance.run_next_round()).model_version == 2
    assert (await site.queue.get_assignment(assignment_id)).first_model_version == 2

    async def correct_in_phase(phase):
        if phase in phases:
            label = 1 - (await site.queue.get_assignment(assignment_id)).label
            await correct_label(site.store, Correction(assignment_id, label, "operator", 0))

    await correct_in_phase("early")
    await alliance.finish_queues()
    alliance.cut_off("b", BarrierQuery)
    task = await alliance.start_blocked_round()
    await correct_in_phase("late")
    alliance.intercept = None
    assert (await task).model_version == 3
    stored = await site.queue.get_assignment(assignment_id)
    assert [item.first_model_version for item in (*stored.history, stored)] == expected_versions


@pytest.mark.parametrize("label_count", [1, 5000])
async def test_publication_of_an_import_is_one_small_write(label_count):
    queue = LabelingQueue(store := MemoryStore())
    frames = (Frame(unit, str(unit), np.ones(4, np.float32)) for unit in range(label_count))
    await queue.import_labels([(frame, 0) for frame in frames])
    with mock.patch.object(store, "commit", wraps=store.commit) as commit:
        await publish_version(store, 1)
    _cutoff, publication = commit.call_args_list
    ((key, value),) = publication.args[1].items()
    assert key.startswith(OPEN_PREFIX) and len(value) < 50
    assert (await queue.get_counts()).unpublished_count == 0
