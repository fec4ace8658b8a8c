"""Rewrites segments: merges small ones, drops expired frames and halves them for a split."""

from collections.abc import Sequence

from msgspec.structs import replace

from fedlabel.services.worker.client.writes import SegmentWriter, WrittenSegment
from fedlabel.services.worker.manifest import Manifest, ManifestStore, SegmentEntry
from fedlabel.services.worker.messages import MergeRequest
from fedlabel.storage.pool.merge import select_merge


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

    def select_sources(self, manifest: Manifest, index: int) -> list[SegmentEntry]:
        """Return the segments of shard `index` to rewrite next, if any."""
        entries = manifest.shards[index].segments
        if manifest.is_splitting:
            return [entry for entry in entries if entry.half is None][:1]
        if positions := select_merge([entry.byte_count for entry in entries]):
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
