"""Bulk writes to the store of an organization whose servers are stopped."""

from collections.abc import Mapping

from fedlabel.storage.store.interface import Store, split_writes

_MAX_CHARACTER = "\U0010ffff"


async def delete_prefix(store: Store, prefix: str) -> None:
    await store.delete_range(prefix, prefix + _MAX_CHARACTER)


async def write_in_batches(store: Store, writes: Mapping[str, bytes | None]) -> None:
    for part in split_writes(writes):
        await store.commit({}, part)
