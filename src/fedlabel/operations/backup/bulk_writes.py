"""Bulk writes to the store of an organization whose servers are stopped."""

from collections.abc import Sequence

from fedlabel.services.site.assignments import CUTOFF_KEY
from fedlabel.storage.store.interface import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Item,
    Store,
)

_MAX_CHARACTER = "\U0010ffff"


async def delete_prefix(store: Store, prefix: str) -> None:
    await store.delete_range(prefix, prefix + _MAX_CHARACTER)


async def write_in_order(store: Store, items: Sequence[Item]) -> None:
    """Write `items` in batches. Those older than the label cutoff keep a lower revision than it."""
    writes: dict[str, bytes] = {}
    byte_count = 0
    for item in sorted(items, key=lambda item: item.revision):
        item_bytes = len(item.key.encode()) + len(item.value)
        if (
            item.key == CUTOFF_KEY
            or len(writes) == MAX_TRANSACTION_OPERATIONS
            or byte_count + item_bytes > MAX_TRANSACTION_BYTES
        ):
            await store.commit({}, writes)
            writes, byte_count = {}, 0
        writes[item.key] = item.value
        byte_count += item_bytes
    await store.commit({}, writes)
