import dataclasses

import numpy as np
import pyarrow as pa
import pytest

from fedlabel.core import codec
from fedlabel.errors import FormatError
from fedlabel.services.worker.manifest import Manifest, SegmentEntry, Shard, describe_segment
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.lookup import find_frames
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.pool.merge import MAX_MERGED_BYTES, merge_segments, select_merge
from fedlabel.storage.pool.segment import Segment, open_segment
from tests.support.pools import create_batch, draw_features


def ingest_batches(*batches):
    pool = MemoryPool(batches[0].features.shape[1])
    for batch in batches:
        pool.ingest(batch)
    return pool.segments


@pytest.mark.parametrize(
    ("values", "dtype"),
    [
        ([0, 255], "u1"),
        ([-128, 127], "i1"),
        ([0, 65_535], "u2"),
        ([-1, 32_767], "i2"),
        ([0.5, -1024], "f2"),
        ([0.1, 3e38], "f4"),
    ],
)
def test_features_are_stored_in_the_narrowest_exact_type(values, dtype):
    features = [[index, 1] for index in range(40)] + [values]
    segments = ingest_batches(create_batch(features, range(41)))
    assert segments[0].features.dtype == dtype
    assert np.array_equal(find_frames(segments, ["40"])[0].features, np.float32(values))


def test_metadata_survives_a_merge_and_a_file(tmp_path):
    first = dataclasses.replace(
        create_batch([[1, 65_535], [3, 4]], ["ä", "b"], ["pack", None]),
        captured_at=np.array([12.5, np.nan]),
        image_uris=pa.array(["ignored", "a.png", None])[1:],
    )
    merged = merge_segments(ingest_batches(first, create_batch([[-0.5, 1]], ["c"])), 0)
    (tmp_path / "segment").write_bytes(merged.buffer)
    frames = find_frames([open_segment(tmp_path / "segment")], ["ä", "b", "c", "missing"])
    assert {
        frame.frame_id: (
            frame.features.tolist(),
            frame.group_id,
            frame.captured_at,
            frame.image_uri,
        )
        for frame in frames
    } == {
        "ä": ([1, 65_535], "pack", 12.5, "a.png"),
        "b": ([3, 4], None, None, None),
        "c": ([-0.5, 1], None, None, None),
    }
    assert all(frame.unit == hash_unit(frame.frame_id, frame.group_id) for frame in frames)


def test_any_changed_byte_and_any_truncation_is_detected(tmp_path):
    content = bytes(ingest_batches(create_batch([[1, 2]], ["a"]))[0].buffer)
    for index in range(len(content)):
        with pytest.raises(FormatError):
            Segment(content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :])
        with pytest.raises(FormatError):
            Segment(content[:index])
    (tmp_path / "empty").touch()
    with pytest.raises(FormatError):
        open_segment(tmp_path / "empty")


@pytest.fixture
def overlapping_segments():
    return ingest_batches(
        *(
            create_batch(draw_features(50, 3, start), range(start, start + 50), groups)
            for start, groups in ((0, range(50)), (50, range(25, 75)), (100, range(60, 110)))
        )
    )


def test_merge_output_does_not_depend_on_input_order(overlapping_segments):
    first, second, third = overlapping_segments
    nested = merge_segments([merge_segments([third, first], 2), second], 2)
    assert nested.digest == merge_segments(overlapping_segments, 2).digest


def test_splitting_a_shard_partitions_its_content(overlapping_segments):
    whole = merge_segments(overlapping_segments, 2)
    halves = [merge_segments(overlapping_segments, 2, (index, 2)) for index in range(2)]
    assert all(half.row_count and len(half.expired.units) for half in halves)
    assert merge_segments(halves, 2).digest == whole.digest


def test_fingerprint_count_holds_after_expiry_and_for_old_entries(overlapping_segments):
    """A restore compares this count to detect rolled-back workers."""
    entries = [describe_segment(segment, 0) for segment in overlapping_segments]
    # Release 0.2.0 stored the first 8 fields.
    old_fields = [codec.decode(codec.encode(entry), list)[:8] for entry in entries]
    old_entries = codec.decode(codec.encode(old_fields), list[SegmentEntry])
    merged_entry = describe_segment(merge_segments(overlapping_segments, 2), 0)
    assert merged_entry.expired_count
    expected = sum(len(segment.fingerprints) for segment in overlapping_segments)
    for segments in entries, old_entries, [merged_entry]:
        assert Manifest("pool", (Shard((), tuple(segments)),)).count_fingerprints() == [expected]


@pytest.mark.parametrize("byte_count", [3000, 100_000, 4_000_000, 40_000_000])
def test_merge_policy_bounds_segment_count_and_rewritten_bytes(byte_count):
    sizes, rewritten_bytes = [], 0
    for _ in range(min(20_000, 2 * 10**9 // byte_count)):
        sizes.append(byte_count)
        while indices := select_merge(sizes):
            merged = sum(sizes.pop(index) for index in reversed(indices))
            sizes.append(merged)
            rewritten_bytes += merged
        assert len(sizes) <= 100
    assert max(sizes) <= MAX_MERGED_BYTES
    assert 0 < rewritten_bytes <= 3 * sum(sizes)
