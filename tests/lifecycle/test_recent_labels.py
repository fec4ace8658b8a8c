"""The labels that the site model, the thresholds and the quality report read."""

import contextlib

import numpy as np
import pytest

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.services.site import assignments
from fedlabel.services.site.assignments import (
    format_assignment_id,
    list_recent_labels,
    mark_labels_published,
)
from fedlabel.services.site.corrections import Correction, correct_label
from fedlabel.services.site.labeling import LabelingQueue
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import format_descending_key
from tests.support.store import FailingStore

IMPORT_COUNT = 2500


async def import_units(store, units):
    rows = [(Frame(unit, f"frame-{unit}", np.ones(2, np.float32)), 0) for unit in units]
    await LabelingQueue(store).import_labels(rows)


async def read_labels(store, limit):
    return {item.frame.unit: item.label for item in await list_recent_labels(store, limit)}


@pytest.mark.parametrize("write_count", [None, 0, 20, FailingStore.write_count])
async def test_large_import_hides_no_label_and_no_correction(write_count):
    """`write_count` interrupts the publication, and `None` omits it."""
    store, newest = FailingStore(), {IMPORT_COUNT - 100: 1, IMPORT_COUNT: 0}
    await import_units(store, range(IMPORT_COUNT))
    await import_units(store, [IMPORT_COUNT])
    await correct_label(store, Correction(format_assignment_id(IMPORT_COUNT - 100), 1, "a", 1.0))
    expected = dict.fromkeys(range(IMPORT_COUNT), 0) | newest
    if write_count is not None:
        for store.write_count in write_count, FailingStore.write_count:
            with contextlib.suppress(UnavailableError):
                await mark_labels_published(store, expected, 1)
    assert await read_labels(store, 10_000) == expected
    assert await read_labels(store, 2) == newest


async def test_corrected_label_counts_once_against_the_limit():
    store = FailingStore()
    await import_units(store, range(3))
    await mark_labels_published(store, dict.fromkeys(range(3), 0), 1)
    for unit in range(2):
        await correct_label(store, Correction(format_assignment_id(unit), 1, "a", 1.0))
    assert await read_labels(store, 3) == {0: 1, 1: 1, 2: 0}


async def test_labels_that_an_earlier_release_did_not_list_are_read():
    store, expected = FailingStore(), dict.fromkeys(range(IMPORT_COUNT), 0)
    await import_units(store, expected)
    await mark_labels_published(store, expected, 1)
    key = format_descending_key(assignments._PUBLISHED_PREFIX, 1)
    await store.commit({}, {key: codec.encode(list(range(2000)))})
    assert await read_labels(store, 10_000) == expected
