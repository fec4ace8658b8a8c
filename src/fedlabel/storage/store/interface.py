"""The storage interface of site servers and coordinators."""

from collections.abc import AsyncIterator, Iterator, Mapping, Sequence, Sized
from typing import NamedTuple, Protocol

from fedlabel.errors import InvalidInputError

MAX_TRANSACTION_OPERATIONS = 128
"""etcd's default limit. It applies separately to comparisons and to operations."""
MAX_TRANSACTION_BYTES = 1_400_000
"""Keys and values of one transaction, with a margin below etcd's default of 1.5 MiB."""
_MAX_PART_SIZE = MAX_TRANSACTION_OPERATIONS - 1
ABSENT = 0
"""The revision of a key that does not exist."""


class _NeverWritten(int):
    pass


NEVER_WRITTEN = _NeverWritten(ABSENT)
"""`ABSENT` for a key with a new random name, for which a store need not search its archive."""


class Item(NamedTuple):
    key: str
    value: bytes
    revision: int
    """The store-wide revision of the transaction that last wrote the key.

    It becomes negative when the key is archived, as `fedlabel.storage.store.tiered` describes.
    """


class Store(Protocol):
    """A linearizable key-value store. Any method may raise `UnavailableError`."""

    async def get(self, key: str) -> Item | None: ...

    async def get_many(self, keys: Sequence[str]) -> list[Item | None]:
        """Read up to `MAX_TRANSACTION_OPERATIONS` keys at one revision."""

    async def list_items(self, prefix: str, *, after: str = "", limit: int = 1000) -> list[Item]:
        """Return the first `limit` items under `prefix` whose full key is greater than `after`."""

    async def count_keys(self, prefix: str) -> int: ...

    async def commit(
        self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        """Apply `writes` atomically if every key in `expected` has that revision.

        A value of `None` deletes its key. Returns the new revision, or `None` if a comparison
        failed. An implementation may resend a request whose reply was lost, so the comparison can
        fail against the caller's own write: after `None`, read the state again before deciding.
        """

    async def delete_range(self, start: str, end: str) -> None:
        """Delete every key with `start <= key < end`."""


async def iterate_items(
    store: Store, prefix: str, *, after: str = "", page_size: int = 500
) -> AsyncIterator[Item]:
    """Yield all items under `prefix` in key order. Each page is a separate read."""
    while True:
        items = await store.list_items(prefix, after=after, limit=page_size)
        for item in items:
            yield item
        if len(items) < page_size:
            return
        after = items[-1].key


def format_descending_key(prefix: str, number: int) -> str:
    """Return a key that sorts larger numbers first, so that a listing starts at the newest."""
    return f"{prefix}{10**12 - 1 - number:012d}"


def split_writes(
    writes: Mapping[str, bytes | None], max_bytes: int = MAX_TRANSACTION_BYTES
) -> Iterator[dict[str, bytes | None]]:
    """Yield `writes` in order, in parts that fit in one transaction with a comparison of each."""
    part: dict[str, bytes | None] = {}
    byte_count = 0
    for key, value in writes.items():
        item_bytes = 2 * len(key.encode()) + len(value or b"")
        is_full = len(part) >= _MAX_PART_SIZE or byte_count + item_bytes > max_bytes
        if part and is_full:
            yield part
            part, byte_count = {}, 0
        part[key] = value
        byte_count += item_bytes
    if part:
        yield part


def check_operation_count(operations: Sized) -> None:
    if len(operations) > MAX_TRANSACTION_OPERATIONS:
        raise InvalidInputError(
            f"a store transaction has {len(operations)} operations; "
            f"the limit is {MAX_TRANSACTION_OPERATIONS}"
        )


def check_transaction(expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> None:
    """Every store checks these limits, so that in-process runs fail where etcd would."""
    check_operation_count(expected)
    check_operation_count(writes)
    byte_count = sum(len(key.encode()) for key in (*expected, *writes))
    byte_count += sum(len(value) for value in writes.values() if value)
    if byte_count > MAX_TRANSACTION_BYTES:
        raise InvalidInputError(
            f"a store transaction has {byte_count} bytes; the limit is {MAX_TRANSACTION_BYTES}"
        )
