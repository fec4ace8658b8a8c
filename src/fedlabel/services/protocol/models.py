"""Published model versions, as the alliance store and each site store hold them."""

import asyncio
import hashlib
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.lineage import Lineage
from fedlabel.errors import NotFoundError
from fedlabel.learning.model.classifier import Classifier
from fedlabel.storage.store.blobs import Blob, read_blob, write_blob
from fedlabel.storage.store.interface import (
    ABSENT,
    Item,
    Store,
    format_descending_key,
    iterate_items,
)

_LINEAGE_PREFIX = "models/lineage/"
_CLASSIFIER_PREFIX = "models/classifiers/"
_ARRAY_PREFIX = "models/arrays/"
_APPROVED_ARRAY_PREFIX = "models/approved_arrays/"
"""Copies of the arrays of every version that was ever approved. They are never deleted."""
_APPROVAL_KEY = "models/approval"
_POOL_PROFILE_KEY = "models/pool_profile"
"""Describes the pool at the time of the current approval."""
VERSION_APPROVAL_PREFIX = "models/version_approvals/"
"""The last approval of each version."""
_MAX_INLINE_ARRAY_BYTES = 64
GENERATION_BYTES = 32 * 2**20
RETAINED_GENERATION_COUNT = 16
"""The arrays of older classifiers are deleted, so that the store's quota holds for any model."""


class Approval(msgspec.Struct, frozen=True):
    """A site's choice of its production version, at the Unix time `approved_at`."""

    version: int
    approved_by: str
    approved_at: float
    threshold: float | None = None
    is_trained: bool | None = None
    warnings: tuple[str, ...] = ()
    class_thresholds: tuple[float, ...] = ()
    """If any differs from `threshold`: one for each defect class."""
    pool_sequence: int = 0
    """The last upload that the pool profile describes, or 0 if it is unknown."""


class _StoredClassifier(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive versions form a generation, within which they share their unchanged arrays."""

    fields: Any = None
    """The classifier, with the name of each large array in its place."""
    array_names: tuple[str, ...] = ()
    generation: int = 0
    generation_bytes: int = 0
    """The size of the generation's arrays up to this version."""


def _format_array_key(generation: int, name: str = "") -> str:
    return f"{_ARRAY_PREFIX}{generation:06d}/{name}"


def _extract_arrays(classifier: Classifier) -> tuple[Any, dict[str, bytes]]:
    """Return `_StoredClassifier.fields`, and the encoded arrays by name."""
    arrays: dict[str, bytes] = {}

    def reference_array(value: np.ndarray | np.generic) -> object:
        if isinstance(value, np.generic):
            return value.item()
        data = codec.encode(value)
        if len(data) <= _MAX_INLINE_ARRAY_BYTES:
            return data
        name = hashlib.sha256(data).hexdigest()[:20]
        arrays[name] = data
        return name

    return msgspec.to_builtins(classifier, builtin_types=[bytes], enc_hook=reference_array), arrays


def decode_approval_time(item: Item) -> float:
    """Return 0 if `item` is not an approval."""
    is_approval = item.key == _APPROVAL_KEY or item.key.startswith(VERSION_APPROVAL_PREFIX)
    return codec.decode(item.value, Approval).approved_at if is_approval else 0.0


def create_lineage_writes(lineage: Lineage) -> dict[str, bytes]:
    """Return the writes that publish `lineage.version`."""
    return {format_descending_key(_LINEAGE_PREFIX, lineage.version): codec.encode(lineage)}


class ModelRegistry:
    """Immutable versions. Coordinators store lineages; sites store classifiers too."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._last_saved: tuple[int, _StoredClassifier] = 0, _StoredClassifier()

    async def get_latest_version(self) -> int | None:
        lineages = await self.list_lineages(limit=1)
        return lineages[0].version if lineages else None

    async def list_lineages(self, limit: int, before_version: int = 0) -> list[Lineage]:
        """Return the latest `limit` versions, newest first, below `before_version` if it is set."""
        after = format_descending_key(_LINEAGE_PREFIX, before_version) if before_version else ""
        items = await self._store.list_items(_LINEAGE_PREFIX, after=after, limit=limit)
        return [codec.decode(item.value, Lineage) for item in items]

    async def get_lineage(self, version: int) -> Lineage:
        key = format_descending_key(_LINEAGE_PREFIX, version)
        return codec.decode(await self._read_value(key, version), Lineage)

    async def find_first_version(self, site_name: str) -> int:
        """Return the first version that includes `site_name`, or else the next one to publish."""
        low, high = 1, (await self.get_latest_version() or 0) + 1
        while low < high:  # `Lineage.sites` only grows.
            middle = (low + high) // 2
            lineages = await self.list_lineages(limit=1, before_version=middle + 1)
            if lineages and site_name in lineages[0].sites:
                high = middle
            else:
                low = middle + 1
        return low

    async def count_missing_versions(self) -> int:
        """Return how many versions before the latest are absent. A concurrent save can add 1."""
        stored_count = await self._store.count_keys(_LINEAGE_PREFIX)
        return (await self.get_latest_version() or 0) - stored_count

    async def list_missing_versions(self, site_name: str, limit: int) -> tuple[int, ...]:
        """Return the newest `limit` absent versions since `site_name` joined, newest first."""
        missing: list[int] = []
        newer_version = 0
        async for item in iterate_items(self._store, _LINEAGE_PREFIX):
            lineage = codec.decode(item.value, Lineage)
            missing += range(newer_version - 1, lineage.version, -1)
            if len(missing) >= limit or site_name not in lineage.sites:
                return tuple(missing[:limit])
            newer_version = lineage.version
        return (*missing, *range(newer_version - 1, 0, -1))[:limit]

    async def get_classifier(self, version: int, uses_approved_arrays: bool = True) -> Classifier:
        stored, arrays = await self._read_classifier(version, uses_approved_arrays)

        def resolve_array(_: type, reference: Any) -> np.ndarray:
            return codec.decode(arrays.get(reference, reference), np.ndarray)

        return msgspec.convert(stored.fields, Classifier, dec_hook=resolve_array)

    async def get_approval(self) -> Approval | None:
        return (await self.read_approval())[0]

    async def read_approval(self) -> tuple[Approval | None, int]:
        """Also return a revision that changes with the approval and with its pool profile."""
        item = await self._store.get(_APPROVAL_KEY)
        return (codec.decode(item.value, Approval), item.revision) if item else (None, ABSENT)

    async def get_pool_profile(self) -> bytes:
        item = await self._store.get(_POOL_PROFILE_KEY)
        return item.value if item else b""

    async def read_profile_revision(self) -> int:
        item = await self._store.get(_POOL_PROFILE_KEY)
        return item.revision if item else ABSENT

    async def replace_pool_profile(self, profile: bytes, revision: int) -> bool:
        """Return whether `revision`, from `read_approval`, was still current."""
        approval = await self._store.get(_APPROVAL_KEY)
        writes = {_APPROVAL_KEY: approval.value if approval else None, _POOL_PROFILE_KEY: profile}
        return bool(await self._store.commit({_APPROVAL_KEY: revision}, writes))

    async def delete_pool_profile(self) -> None:
        """No profile whose measurement has already started is stored afterwards."""
        while not await self.replace_pool_profile(b"", (await self.read_approval())[1]):
            pass

    async def get_version_approval(self, version: int) -> Approval | None:
        """Return the last approval of `version`, also if another version is in production now."""
        keys = [_APPROVAL_KEY, format_descending_key(VERSION_APPROVAL_PREFIX, version)]
        items = filter(None, await self._store.get_many(keys))
        approvals = (codec.decode(item.value, Approval) for item in items)
        return next((approval for approval in approvals if approval.version == version), None)

    async def save_approval(
        self, approval: Approval, pool_profile: bytes = b"", profile_revision: int = ABSENT
    ) -> None:
        """Exempt the weights of `approval.version` from deletion, and then store `approval`.

        `profile_revision` is from `read_profile_revision`, before `pool_profile` was measured.
        """
        _, arrays = await self._read_classifier(approval.version)
        for name, data in arrays.items():
            await self._save_array(_APPROVED_ARRAY_PREFIX + name, data)
        while True:
            item, profile = await self._store.get_many([_APPROVAL_KEY, _POOL_PROFILE_KEY])
            # An approval from store format 3 or earlier has no key of its version yet.
            approvals = [codec.decode(item.value, Approval), approval] if item else [approval]
            # A restore orders approvals by time, so a clock that steps back must not reorder them.
            approved_at = max(entry.approved_at for entry in approvals)
            approvals[-1] = replace(approval, approved_at=approved_at)
            writes: dict[str, bytes | None] = {
                format_descending_key(VERSION_APPROVAL_PREFIX, entry.version): codec.encode(entry)
                for entry in approvals
            }
            writes[_APPROVAL_KEY] = codec.encode(approvals[-1])
            expected = {
                _APPROVAL_KEY: item.revision if item else ABSENT,
                _POOL_PROFILE_KEY: profile.revision if profile else ABSENT,
            }
            is_current = expected[_POOL_PROFILE_KEY] == profile_revision
            writes[_POOL_PROFILE_KEY] = pool_profile if is_current else b""
            if await self._store.commit(expected, writes):
                return

    async def save_version(self, lineage: Lineage, classifier: Classifier) -> None:
        """Store a version idempotently, and delete the arrays of a generation that has expired."""
        previous = await self._find_previous(lineage.version)
        if previous.generation_bytes >= GENERATION_BYTES:
            previous = _StoredClassifier(generation=previous.generation + 1)
            first_retained = max(0, previous.generation - RETAINED_GENERATION_COUNT)
            await self._store.delete_range(_ARRAY_PREFIX, _format_array_key(first_retained))
        fields, arrays = _extract_arrays(classifier)
        new_arrays = {
            _format_array_key(previous.generation, name): data
            for name, data in arrays.items()
            if name not in previous.array_names
        }
        await asyncio.gather(*(self._save_array(*item) for item in new_arrays.items()))
        byte_count = previous.generation_bytes + sum(map(len, new_arrays.values()))
        stored = _StoredClassifier(fields, tuple(arrays), previous.generation, byte_count)
        key = format_descending_key(_CLASSIFIER_PREFIX, lineage.version)
        await self._store.commit({}, {key: codec.encode(stored), **create_lineage_writes(lineage)})
        self._last_saved = lineage.version, stored

    async def backfill_version(self, lineage: Lineage, classifier: Classifier | None) -> None:
        """Store a version before the latest. `classifier` is `None` if its weights have expired.

        Its arrays join the newest generation, so that no later version expires because of them.
        """
        writes = create_lineage_writes(lineage)
        if classifier is not None:
            (latest,) = await self._store.list_items(_CLASSIFIER_PREFIX, limit=1)
            generation = codec.decode(latest.value, _StoredClassifier).generation
            fields, arrays = _extract_arrays(classifier)
            for name, data in arrays.items():
                if not await self._store.get(key := _format_array_key(generation, name)):
                    await self._save_array(key, data)
            key = format_descending_key(_CLASSIFIER_PREFIX, lineage.version)
            writes[key] = codec.encode(_StoredClassifier(fields, tuple(arrays), generation))
        await self._store.commit({}, writes)

    async def _read_classifier(
        self, version: int, uses_approved_arrays: bool = True
    ) -> tuple[_StoredClassifier, dict[str, bytes]]:
        data = await self._read_value(format_descending_key(_CLASSIFIER_PREFIX, version), version)
        stored = codec.decode(data, _StoredClassifier)
        keys = [_format_array_key(stored.generation, name) for name in stored.array_names]
        arrays = {}
        for name, item in zip(stored.array_names, await self._store.get_many(keys), strict=True):
            if item is None and uses_approved_arrays:
                item = await self._store.get(_APPROVED_ARRAY_PREFIX + name)
            if item is None:
                raise NotFoundError(
                    f"the weights of model version {version} are no longer retained; "
                    "download a newer version"
                )
            arrays[name] = await read_blob(self._store, codec.decode(item.value, Blob))
        return stored, arrays

    async def _find_previous(self, version: int) -> _StoredClassifier:
        """Return the newest classifier before `version`. A restored site may lack some versions."""
        if self._last_saved[0] == version - 1:
            return self._last_saved[1]
        key = format_descending_key(_CLASSIFIER_PREFIX, version)
        items = await self._store.list_items(_CLASSIFIER_PREFIX, after=key, limit=1)
        return codec.decode(items[0].value, _StoredClassifier) if items else _StoredClassifier()

    async def _save_array(self, key: str, data: bytes) -> None:
        blob = await write_blob(self._store, f"{key}/", data)
        await self._store.commit({}, {key: codec.encode(blob)})

    async def _read_value(self, key: str, version: int) -> bytes:
        item = await self._store.get(key)
        if item is None:
            raise NotFoundError(f"model version {version} does not exist here")
        return item.value
