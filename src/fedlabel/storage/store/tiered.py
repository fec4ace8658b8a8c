"""A `Store` over etcd and its archive, so that etcd's memory does not grow with the labels.

Archiving changes a key's revision and nothing else that a caller can see. An archived key has the
negated revision of its bucket's pointer. Until the first bucket is archived, no request is added.
"""

import os.path
from collections.abc import Iterable, Mapping, Sequence

from fedlabel.core import codec
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.archive import (
    ARCHIVED_PREFIX,
    INTERNAL_PREFIX,
    POINTER_PREFIX,
    TOMBSTONE_PREFIX,
    ArchiveReader,
    Pointer,
    ReadRequest,
    get_bucket,
)
from fedlabel.storage.store.etcd import EtcdStore, build_range, build_write
from fedlabel.storage.store.gateway import Gateway
from fedlabel.storage.store.interface import (
    ABSENT,
    MAX_TRANSACTION_OPERATIONS,
    NEVER_WRITTEN,
    Item,
    check_operation_count,
    check_transaction,
    iterate_items,
)

_IN_USE_KEY = f"{INTERNAL_PREFIX}in_use"
_DELETION_KEY = f"{INTERNAL_PREFIX}deletion"
"""Written with each deletion, which a comparison of a bucket's range would not notice."""
_PAGE_SIZE = 2000


def _get_file_name(pointer: Item) -> str:
    return codec.decode(pointer.value, Pointer).file_name


def _format_pointer_key(key: str) -> str:
    return f"{POINTER_PREFIX}{get_bucket(key)}"


def _overlaps_archive(prefix: str) -> bool:
    return prefix.startswith(ARCHIVED_PREFIX) or ARCHIVED_PREFIX.startswith(prefix)


def _drop_internal_items(items: Iterable[Item]) -> list[Item]:
    return [item for item in items if not item.key.startswith(INTERNAL_PREFIX)]


class TieredStore(EtcdStore):
    def __init__(self, config: NodeConfig, gateway: Gateway) -> None:
        super().__init__(gateway)
        self._archive = ArchiveReader(config, gateway)
        self._is_archive_in_use = False

    async def get(self, key: str) -> Item | None:
        return (await self.get_many([key]))[0] if get_bucket(key) else await super().get(key)

    async def get_many(self, keys: Sequence[str]) -> list[Item | None]:
        check_operation_count(keys)
        if not any(map(get_bucket, keys)):
            return await self._read_latest(keys)
        if not self._is_archive_in_use:
            in_use, *items = await self._read_latest([_IN_USE_KEY, *keys])
            if in_use is None:
                return items
            self._is_archive_in_use = True
        return list(map((await self._locate_keys(keys)).get, keys))

    async def list_items(self, prefix: str, *, after: str = "", limit: int = 1000) -> list[Item]:
        if not _overlaps_archive(prefix):
            return await super().list_items(prefix, after=after, limit=limit)
        revision = await self.get_revision()
        pointers = await self._list_pointers(revision, prefix)
        if get_bucket(after):
            pointers = [item for item in pointers if item.key >= _format_pointer_key(after)]
        archived = await self._list_archived(revision, pointers, prefix, after, limit)
        if archived and len(archived) >= limit:  # No later key can be in the result.
            prefix = os.path.commonprefix([max(prefix, after), archived[-1].key])  # noqa: RUF071
        items = await self._list_items_at(revision, prefix, after, limit)
        return sorted(_drop_internal_items(items) + archived)[:limit]

    async def count_keys(self, prefix: str) -> int:
        if not _overlaps_archive(prefix):
            return await super().count_keys(prefix)
        if not prefix or len(prefix) > len(ARCHIVED_PREFIX) + 2:
            return len([item async for item in iterate_items(self, prefix)])
        revision = await self.get_revision()
        count = await self._count_keys_at(revision, prefix)
        if pointers := await self._list_pointers(revision, prefix):
            count += sum(codec.decode(item.value, Pointer).key_count for item in pointers)
            count -= await self._count_keys_at(revision, TOMBSTONE_PREFIX + prefix)
        return count

    async def read_snapshot(self) -> list[Item]:
        """Include the archived keys, as the oldest ones."""
        items = await super().read_snapshot()
        keys = {item.key for item in items}
        for pointer in [item for item in items if item.key.startswith(POINTER_PREFIX)]:
            after = ""
            while page := await self._read_page([pointer], "", after, _PAGE_SIZE):
                live = (item for item in page if TOMBSTONE_PREFIX + item.key not in keys)
                items += (item._replace(revision=1) for item in live)
                after = page[-1].key
        return sorted(_drop_internal_items(items))

    async def commit(
        self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        check_transaction(expected, writes)
        if any(value is None and get_bucket(key) for key, value in writes.items()):
            writes = {**writes, _DELETION_KEY: b""}
        # A key that has its expected, positive revision is in etcd, and has no valid archived copy.
        keys = [key for key in {*expected, *writes} if get_bucket(key) and expected.get(key, 0) < 1]
        keys = [key for key in keys if expected.get(key) is not NEVER_WRITTEN]
        if not keys:
            return await self._commit_unchecked(expected, writes)
        if not self._is_archive_in_use:
            revision = await self._commit_unchecked({**expected, _IN_USE_KEY: ABSENT}, writes)
            if revision or not await self.get(_IN_USE_KEY):
                return revision
            self._is_archive_in_use = True
        while True:
            found = await self._locate_keys([*keys, *expected])
            if any(_get_revision(found, key) != expected[key] for key in expected):
                return None
            comparisons, tombstones = dict(expected), {}
            for key in keys:
                for internal_key in (key, _format_pointer_key(key), TOMBSTONE_PREFIX + key):
                    comparisons[internal_key] = max(ABSENT, _get_revision(found, internal_key))
                if key in writes and _get_revision(found, key) < 0:
                    tombstones[TOMBSTONE_PREFIX + key] = b""
            if revision := await self._commit_unchecked(comparisons, {**writes, **tombstones}):
                return revision

    async def delete_range(self, start: str, end: str) -> None:
        """Keys under `ARCHIVED_PREFIX` are deleted first, and not atomically."""
        if start < ARCHIVED_PREFIX + INTERNAL_PREFIX and end > ARCHIVED_PREFIX:
            items = iterate_items(self, ARCHIVED_PREFIX)
            keys = [item.key async for item in items if start <= item.key < end]
            for index in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
                await self.commit({}, dict.fromkeys(keys[index:][:MAX_TRANSACTION_OPERATIONS]))
        await super().delete_range(start, end)

    async def replace_bucket(self, bucket: str, pointer: Pointer, read_revision: int) -> bool:
        """Replace the bucket's content by a file, unless it has changed after `read_revision`."""
        prefixes = [ARCHIVED_PREFIX + bucket, TOMBSTONE_PREFIX + ARCHIVED_PREFIX + bucket]
        writes = {POINTER_PREFIX + bucket: codec.encode(pointer), _IN_USE_KEY: b""}
        is_unchanged = {"target": "MOD", "result": "LESS", "mod_revision": read_revision + 1}
        comparisons = [
            build_range(prefix, "") | is_unchanged
            for prefix in (*prefixes, POINTER_PREFIX + bucket, _DELETION_KEY)
        ]
        operations = [build_write(key.encode(), value) for key, value in writes.items()]
        operations += ({"request_delete_range": build_range(prefix, "")} for prefix in prefixes)
        return await self._apply_once(comparisons, operations) is not None

    async def _locate_keys(self, keys: Sequence[str]) -> dict[str, Item]:
        """Return the items of `keys`, and their pointers and tombstones, at one revision."""
        tiered_keys = set(filter(get_bucket, keys))
        internal_keys = {*map(_format_pointer_key, tiered_keys)}
        internal_keys.update(TOMBSTONE_PREFIX + key for key in tiered_keys)
        items = await self._read_latest(list(internal_keys.union(keys)))
        found = {item.key: item for item in items if item}
        keys_by_file: dict[str, list[str]] = {}
        for key in tiered_keys - found.keys():
            pointer = found.get(_format_pointer_key(key))
            if pointer and TOMBSTONE_PREFIX + key not in found:
                keys_by_file.setdefault(_get_file_name(pointer), []).append(key)
        values = await self._archive.read_values(ReadRequest(keys_by_file, len(keys)))
        return found | {item.key: item for item in _create_items(values, found)}

    async def _list_pointers(self, revision: int, prefix: str) -> list[Item]:
        return await self._list_items_at(
            revision, POINTER_PREFIX + prefix[len(ARCHIVED_PREFIX) :][:2]
        )

    async def _read_page(
        self, pointers: Sequence[Item], prefix: str, after: str, limit: int
    ) -> list[Item]:
        request = ReadRequest(dict.fromkeys(map(_get_file_name, pointers)), limit, prefix, after)
        values = await self._archive.read_values(request)
        return _create_items(values, {pointer.key: pointer for pointer in pointers})

    async def _list_archived(
        self, revision: int, pointers: Sequence[Item], prefix: str, after: str, limit: int
    ) -> list[Item]:
        items: list[Item] = []
        while len(items) < limit and (
            page := await self._read_page(pointers, prefix, after, limit)
        ):
            # Only archived keys have tombstones, so the next `limit` ones cover the page.
            tombstones = await self._list_items_at(
                revision, TOMBSTONE_PREFIX + prefix, TOMBSTONE_PREFIX + after, limit
            )
            void_keys = {item.key.removeprefix(TOMBSTONE_PREFIX) for item in tombstones}
            items += (item for item in page if item.key not in void_keys)
            after = page[-1].key
        return items


def _get_revision(items: Mapping[str, Item], key: str) -> int:
    return items[key].revision if key in items else ABSENT


def _create_items(values: Mapping[str, bytes], pointers: Mapping[str, Item]) -> list[Item]:
    return [Item(key, values[key], -pointers[_format_pointer_key(key)].revision) for key in values]
