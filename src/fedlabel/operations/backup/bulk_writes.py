"""Bulk writes to the store of an organization whose servers are stopped."""

from collections.abc import Mapping

from fedlabel.storage.store.interface import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Store,
)

_MAX_CHARACTER = "\U0010ffff"


async def delete_prefix(store: Store, prefix: str) -> None:
    await store.delete_range(prefix, prefix + _MAX_CHARACTER)


async def write_in_batches(store: Store, writes: Mapping[str, bytes | None]) -> None:
    batch: dict[str, bytes | None] = {}
    byte_count = 0
    for key, value in writes.items():
        item_bytes = len(key.encode()) + len(value or b"")
        if (
            len(batch) == MAX_TRANSACTION_OPERATIONS
            or byte_count + item_bytes > MAX_TRANSACTION_BYTES
        ):
            await store.commit({}, batch)
            batch, byte_count = {}, 0
        batch[key] = value
        byte_count += item_bytes
    await store.commit({}, batch)
