"""Running totals of the frame files that a site has received, for its dashboard."""

from collections.abc import Mapping
from datetime import datetime

import msgspec

from fedlabel.core import codec
from fedlabel.services.web.documents import convert_time
from fedlabel.services.worker.manifest import Transaction
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.store.interface import ABSENT, Item, Store
from fedlabel.storage.tables.frames import IngestResult

_TOTALS_KEY = "uploads/totals"


class UploadTotals(msgspec.Struct, frozen=True):
    """A file that is sent twice counts twice, and its rows count as duplicates."""

    file_count: int = 0
    accepted_count: int = 0
    duplicate_count: int = 0
    rejected_count: int = 0
    last_upload_at: datetime | None = None
    last_rejected_count: int = 0


def _decode_totals(item: Item | None) -> UploadTotals:
    return codec.decode(item.value, UploadTotals) if item else UploadTotals()


async def read_upload_totals(store: Store) -> UploadTotals:
    return _decode_totals(await store.get(_TOTALS_KEY))


class UploadCounter:
    def __init__(self, store: Store, clock: Clock) -> None:
        self._store = store
        self._clock = clock

    async def prepare_write(self, results: list[IngestResult]) -> Transaction:
        """Return the transaction that adds `results`, one for each file."""
        return self._create_transaction(await self._store.get(_TOTALS_KEY), results)

    async def record_uploads(self, results: list[IngestResult]) -> None:
        writes: Mapping[str, bytes] = {}
        while True:
            item = await self._store.get(_TOTALS_KEY)
            if item and item.value == writes.get(_TOTALS_KEY):
                return  # A resent commit failed its comparison against its own write.
            expected, writes = self._create_transaction(item, results)
            if await self._store.commit(expected, writes):
                return

    def _create_transaction(self, item: Item | None, results: list[IngestResult]) -> Transaction:
        result, old = sum(results, IngestResult()), _decode_totals(item)
        totals = UploadTotals(
            old.file_count + len(results),
            old.accepted_count + result.accepted_count,
            old.duplicate_count + result.duplicate_count,
            old.rejected_count + result.rejected_count,
            convert_time(self._clock()),
            result.rejected_count,
        )
        return {_TOTALS_KEY: item.revision if item else ABSENT}, {_TOTALS_KEY: codec.encode(totals)}
