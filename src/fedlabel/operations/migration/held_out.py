"""Dates a test file from before revision d5d9c2a, so that a restore can tell the newer of two."""

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.services.site.evaluation.held_out import HELD_OUT_KEY
from fedlabel.services.site.labels.guards import GENERATION_KEY
from fedlabel.storage.store.blobs import Blob
from fedlabel.storage.store.interface import Store

_VERSION_VECTOR_KEY = "restore/version_vector"
"""For each store generation, the last revision that a restore of revision d5d9c2a has merged."""
_SECONDS_PER_REVISION = 1e-6


class _StoredFile(Blob, frozen=True):
    written_at: float = 0.0


async def date_test_file(store: Store) -> None:
    """The time orders the writes by generation and revision, and precedes any later true time."""
    item, start, vector = await store.get_many([HELD_OUT_KEY, GENERATION_KEY, _VERSION_VECTOR_KEY])
    if item and not (stored := codec.decode(item.value, _StoredFile)).written_at:
        generation, revision = codec.decode(start.value, int) if start else 0, item.revision
        if start and item.revision <= start.revision:  # A restore has copied it.
            pairs = codec.decode(vector.value, list[tuple[int, int]]) if vector else []
            generation, revision = max(pairs, default=(0, 1))
        stored = replace(stored, written_at=generation * 1e-9 + revision * _SECONDS_PER_REVISION)
        await store.commit({item.key: item.revision}, {item.key: codec.encode(stored)})
