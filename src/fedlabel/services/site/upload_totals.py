"""Running totals of the frame files that a site has received, for its dashboard."""

from datetime import datetime

import msgspec

from fedlabel.core import codec
from fedlabel.services.web.concurrency import GroupCommit
from fedlabel.services.web.documents import convert_time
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
    """Concurrent uploads share one write, because their comparisons would fail each other."""

    def __init__(self, store: Store, clock: Clock) -> None:
        async def add_group(results: list[IngestResult]) -> list[IngestResult]:
            await _add_results(store, results, clock())
            return results

        self.record_upload = GroupCommit(add_group).submit_item


async def _add_results(store: Store, results: list[IngestResult], now: float) -> None:
    result, value = sum(results, IngestResult()), None
    while True:
        item = await store.get(_TOTALS_KEY)
        if item and item.value == value:
            return  # A resent commit failed its comparison against its own write.
        totals = _decode_totals(item)
        value = codec.encode(
            UploadTotals(
                totals.file_count + len(results),
                totals.accepted_count + result.accepted_count,
                totals.duplicate_count + result.duplicate_count,
                totals.rejected_count + result.rejected_count,
                convert_time(now),
                result.rejected_count,
            )
        )
        expected = {_TOTALS_KEY: item.revision if item else ABSENT}
        if await store.commit(expected, {_TOTALS_KEY: value}):
            return
