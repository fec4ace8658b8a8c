"""Rewrites segments: merges small ones, drops expired frames and halves them for a split."""

import time
from collections.abc import Sequence

from msgspec.structs import replace

from fedlabel.services.worker.client.writes import SegmentWriter, WrittenSegment
from fedlabel.services.worker.manifest import Manifest, ManifestStore, SegmentEntry
from fedlabel.services.worker.messages import MergeRequest
from fedlabel.storage.pool.merge import select_merge

BUSY_MERGE_COUNT = 32
"""The minimum number of sources while uploads arrive, so that a bulk load is rewritten once."""
BUSY_SECONDS = 2.0


def _is_mostly_expired(entry: SegmentEntry, min_sequence: int) -> bool:
    """Rewriting at the midpoint of the sequence range copies a frame about once in total."""
    midpoint = (entry.min_unit_sequence + entry.max_unit_sequence) // 2
    return entry.row_count > 0 and midpoint < min_sequence


class Compactor:
    def __init__(self, manifests: ManifestStore, writer: SegmentWriter) -> None:
        self._manifests = manifests
        self._writer = writer
        self.active_epochs: dict[int, int] = {}
        """The epoch of the running rewrite of each shard."""
        self._last_sequence = 0
        self._busy_until = 0.0

    def select_sources(self, manifest: Manifest, index: int) -> list[SegmentEntry]:
        """Return the segments of shard `index` to rewrite next, if any."""
        if manifest.sequence > self._last_sequence:
            self._last_sequence = manifest.sequence
            self._busy_until = time.monotonic() + BUSY_SECONDS
        entries = manifest.shards[index].segments
        if manifest.is_splitting:
            return [entry for entry in entries if entry.half is None][:1]
        positions = select_merge([entry.byte_count for entry in entries])
        if len(positions) >= (BUSY_MERGE_COUNT if time.monotonic() < self._busy_until else 1):
            return [entries[position] for position in positions]
        return [entry for entry in entries if _is_mostly_expired(entry, manifest.min_sequence)][:1]

    async def compact_shard(self, manifest: Manifest, index: int) -> None:
        """Rewrite segments of shard `index` until none needs it."""
        try:
            while sources := self.select_sources(manifest, index):
                self.active_epochs[index] = manifest.epoch
                written = await self._write_outputs(manifest, index, sources)
                manifest = await self._commit_outputs(manifest, index, sources, written)
        finally:
            self.active_epochs.pop(index, None)

    async def erase_units(
        self, manifest: Manifest, index: int, source: SegmentEntry, units: Sequence[int]
    ) -> None:
        """Rewrite `source` without the rows of `units`, unless another rewrite replaces it."""
        file_names = manifest.list_file_names([source])
        request = MergeRequest(file_names, 0, manifest.epoch, erased_units=tuple(units))
        written = await self._writer.merge_segments(manifest, index, request)
        written = written._replace(entry=replace(written.entry, half=source.half))
        await self._commit_outputs(manifest, index, [source], [written])

    async def _write_outputs(
        self, manifest: Manifest, index: int, sources: Sequence[SegmentEntry]
    ) -> list[WrittenSegment]:
        file_names = manifest.list_file_names(sources)
        request = MergeRequest(file_names, manifest.min_sequence, manifest.epoch)
        if not manifest.is_splitting:
            return [await self._writer.merge_segments(manifest, index, request)]
        outputs = []
        for half in (0, 1):
            request = replace(request, shard=(2 * index + half, 2 * manifest.shard_count))
            written = await self._writer.merge_segments(manifest, index, request)
            # Empty segments of different shards would share one file name.
            if written.entry.row_count or written.entry.hash_count:
                outputs.append(written._replace(entry=replace(written.entry, half=half)))
        return outputs

    async def _commit_outputs(
        self,
        base: Manifest,
        index: int,
        sources: Sequence[SegmentEntry],
        written: Sequence[WrittenSegment],
    ) -> Manifest:
        def replace_sources(current: Manifest) -> Manifest:
            if not (
                current.has_same_shards(base)
                and set(sources) <= set(current.shards[index].segments)
                and all(segment.is_committable(current) for segment in written)
            ):
                return current
            return current.replace_segments(index, sources, [segment.entry for segment in written])

        return await self._manifests.update(replace_sources)
