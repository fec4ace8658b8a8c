"""Resolving the rows of a label file to units."""

import dataclasses

import numpy as np
import pyarrow as pa

from fedlabel.services.site.frame_lookup import FrameLookup, hash_batch
from fedlabel.services.site.import_rows import hash_unit, select_unit_labels
from fedlabel.storage.pool.interface import Frame
from tests.support.pools import create_batch


def test_dropped_image_behind_a_link_belongs_to_the_group_of_its_directory():
    group_id = "/archive/pack"
    frame = Frame(hash_unit("", group_id), "link/pack/a.png", np.ones(2, np.float32), group_id)
    batch = create_batch(np.zeros((2, 0)), [frame.frame_id, "link/pack/shutter.png"])
    lookup = FrameLookup(hash_batch(batch), [frame], {}, set(), set(), set(), set())
    selected, _ = select_unit_labels(batch, [0, 0], lookup, ["normal", "defect"])
    assert [(item.frame_id, label) for item, label in selected] == [(frame.frame_id, 0)]


def test_frame_that_is_not_in_the_pool_keeps_its_image_uri():
    batch = create_batch(np.ones((1, 2), np.float32), ["a"])
    batch = dataclasses.replace(batch, image_uris=pa.array(["a.png"]))
    lookup = FrameLookup(hash_batch(batch), [], {}, set(), set(), set(), set())
    [(frame, _)], _ = select_unit_labels(batch, [1], lookup, ["normal", "defect"])
    assert frame.image_uri == "a.png"
