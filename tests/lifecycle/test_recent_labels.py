"""The labels that the site model, the thresholds and the quality report read."""

import numpy as np
import pytest

from fedlabel.services.site.labels.assignments import list_recent_labels
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.storage.pool.interface import Frame
from tests.support.labels import publish_version
from tests.support.store import FailingStore

IMPORT_COUNT = 2500


async def import_units(store, units):
    rows = [(Frame(unit, f"frame-{unit}", np.ones(2, np.float32)), 0) for unit in units]
    await LabelingQueue(store).import_labels(rows)


async def read_labels(store, limit):
    return {item.frame.unit: item.label for item in await list_recent_labels(store, limit)}


@pytest.mark.parametrize("is_published", [False, True])
async def test_large_import_hides_no_label_and_no_correction(is_published):
    store, newest = FailingStore(), {IMPORT_COUNT - 100: 1, IMPORT_COUNT: 0}
    await import_units(store, range(IMPORT_COUNT))
    await import_units(store, [IMPORT_COUNT])
    await correct_label(store, Correction(format_assignment_id(IMPORT_COUNT - 100), 1, "a", 1.0))
    expected = dict.fromkeys(range(IMPORT_COUNT), 0) | newest
    if is_published:
        await publish_version(store, 1)
    assert await read_labels(store, 10_000) == expected
    assert await read_labels(store, 2) == newest


async def test_corrected_label_counts_once_against_the_limit():
    store = FailingStore()
    await import_units(store, range(3))
    await publish_version(store, 1)
    for unit in range(2):
        await correct_label(store, Correction(format_assignment_id(unit), 1, "a", 1.0))
    assert await read_labels(store, 3) == {0: 1, 1: 1, 2: 0}
