"""Compares two copies of a site store, and selects the newer of each record that can change."""

from collections.abc import Callable, Iterable

from fedlabel.core import codec
from fedlabel.operations.backup.unreadable import UnreadableRecords
from fedlabel.services.protocol.models import decode_approval_time
from fedlabel.services.site.evaluation.held_out import (
    HELD_OUT_KEY,
    decode_write_time,
    read_held_out,
    remove_held_out_rows,
    write_held_out,
)
from fedlabel.services.site.labels.assignments import read_assignments
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.labels.guards import GENERATION_KEY
from fedlabel.services.worker.erased_units import list_erased_units
from fedlabel.services.worker.frame_registry import REGISTRY_PREFIXES, VERSION_KEY
from fedlabel.storage.store.interface import Item, Store, iterate_items
from fedlabel.storage.store.log import HEAD_KEY

VERSION_VECTOR_KEY = "restore/version_vector"
"""The `VersionVector` of the copies that the last restore merged."""
_MERGED_PREFIXES = "models/", *REGISTRY_PREFIXES
"""Records that are valid with either copy's log."""
_MODEL_ARRAY_PREFIX = "models/arrays/"

VersionVector = dict[int, int]
"""For each store generation, the last revision whose writes a copy includes."""


class WriteHistory:
    """Orders the writes of two copies without a clock. Revisions restart with each generation."""

    def __init__(self, items: Iterable[Item]) -> None:
        self.revisions: dict[str, int] = {}
        self.generation = 0
        self._inherited_vector: VersionVector = {}
        for item in items:
            self.revisions[item.key] = item.revision
            if item.key == GENERATION_KEY:
                self.generation = codec.decode(item.value, int)
            elif item.key == VERSION_VECTOR_KEY:
                self._inherited_vector = dict(codec.decode(item.value, list[tuple[int, int]]))
        last_revision = max(self.revisions.values(), default=0)
        self._vector = self._inherited_vector | {self.generation: last_revision}

    def has_newer_write(self, key: str, other: "WriteHistory", wins_conflict: bool) -> bool:
        """Return `wins_conflict` if both copies have written `key` since they diverged."""
        if self._has_later_revision(key, other):
            return True
        if other._includes_writes(self._get_key_vector(key)):
            return False
        return wins_conflict or self._includes_writes(other._get_key_vector(key))

    def encode_merged_vector(self, other: "WriteHistory") -> bytes:
        """An erased store has no log, and has restarted the revisions of generation 0."""
        vector = dict(self._vector)
        if HEAD_KEY in other.revisions:
            for generation, revision in other._vector.items():
                vector[generation] = max(revision, vector.get(generation, 0))
        return codec.encode(sorted(vector.items()))

    def _has_later_revision(self, key: str, other: "WriteHistory") -> bool:
        """A rolled-back store reuses revisions, so its vector can cover a write that it lost."""
        revision, other_revision = self.revisions.get(key, 0), other.revisions.get(key, 0)
        start_revision = self.revisions.get(GENERATION_KEY, 0)
        return self.generation == other.generation and revision > max(
            other_revision, start_revision
        )

    def _includes_writes(self, vector: VersionVector) -> bool:
        return all(self._vector.get(key, 0) >= revision for key, revision in vector.items())

    def _get_key_vector(self, key: str) -> VersionVector:
        """Return an upper bound on the write that produced the value of `key`."""
        revision = self.revisions.get(key, 0)
        if revision <= self.revisions.get(GENERATION_KEY, 0):
            return self._inherited_vector
        return {self.generation: revision}


class StoreMerger:
    """Finds the records of `source` that are newer than those of `target`."""

    def __init__(
        self,
        target: Store,
        target_history: WriteHistory,
        source: Store,
        source_history: WriteHistory,
    ) -> None:
        self._target, self._target_history = target, target_history
        self._source, self._source_history = source, source_history
        self._is_source_later = source_history.generation > target_history.generation

    async def merge_records(self, unreadable: UnreadableRecords) -> None:
        """Copy the newer models, approvals, frame registry and test file."""
        arrays = await self._target.list_items(_MODEL_ARRAY_PREFIX, limit=1)
        # The target has deleted the generations of weights before its first one.
        first_array_key = "/".join(arrays[0].key.split("/")[:3]) if arrays else ""
        for prefix in _MERGED_PREFIXES:
            async for item in iterate_items(self._source, prefix):
                is_expired = _MODEL_ARRAY_PREFIX <= item.key < first_array_key
                with unreadable.skip_record(item.key):
                    if not is_expired and await self._is_record_newer(item, decode_approval_time):
                        await self._target.commit({}, {item.key: item.value})
        if await self._source.get(VERSION_KEY):  # Without it, uploads take the registry for empty.
            await self._target.commit({}, {VERSION_KEY: b""})
        with unreadable.skip_record("the test file"):
            await self._merge_test_file()

    async def _merge_test_file(self) -> None:
        test_file = await self._source.get(HELD_OUT_KEY)
        if test_file and await self._is_record_newer(test_file, decode_write_time):
            held_out = await read_held_out(self._source)
            await write_held_out(self._target, held_out, decode_write_time(test_file))
            units = (await list_erased_units(self._target)).tolist()
            erased = await read_assignments(self._source, list(map(format_assignment_id, units)))
            await remove_held_out_rows(self._target, [item.frame for item in erased])

    async def _is_record_newer(self, source: Item, decode_time: Callable[[Item], float]) -> bool:
        """Revisions cannot order the writes before and after a rollback, so known times decide."""
        if (target := await self._target.get(source.key)) is None:
            return True
        source_time, target_time = decode_time(source), decode_time(target)
        if source_time and target_time and source_time != target_time:
            return source_time > target_time
        return self._source_history.has_newer_write(
            source.key, self._target_history, self._is_source_later
        )
