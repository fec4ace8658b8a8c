"""An in-memory `Store` with etcd's revision semantics, for the in-process engine."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import islice

from sortedcontainers import SortedDict

from fedlabel.storage.store.interface import ABSENT, Item, check_operation_count, check_transaction

_MAX_CHARACTER = chr(0x10FFFF)


class MemoryStore:
    """No method suspends, so each one is atomic on its event loop."""

    def __init__(self, items: Iterable[Item] = ()) -> None:
        self._items: SortedDict[str, Item] = SortedDict((item.key, item) for item in items)
        self._revision = max((item.revision for item in self._items.values()), default=1)

    async def get(self, key: str) -> Item | None:
        return self._items.get(key)

    async def get_many(self, keys: Sequence[str]) -> list[Item | None]:
        check_operation_count(keys)
        return [self._items.get(key) for key in keys]

    async def list_items(self, prefix: str, *, after: str = "", limit: int = 1000) -> list[Item]:
        keys = self._items.irange(max(prefix, after + "\0"), prefix + _MAX_CHARACTER)
        return [self._items[key] for key in islice(keys, limit)]

    async def count_keys(self, prefix: str) -> int:
        return self._items.bisect_left(prefix + _MAX_CHARACTER) - self._items.bisect_left(prefix)

    async def commit(
        self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        check_transaction(expected, writes)
        for key, revision in expected.items():
            item = self._items.get(key)
            if revision != (item.revision if item else ABSENT):
                return None
        self._revision += 1
        for key, value in writes.items():
            if value is None:
                self._items.pop(key, None)
            else:
                self._items[key] = Item(key, value, self._revision)
        return self._revision

    async def delete_range(self, start: str, end: str) -> None:
        keys = list(self._items.irange(start, end, inclusive=(True, False)))
        for key in keys:
            del self._items[key]
        self._revision += bool(keys)
