"""Published model versions, as the alliance store and each site store hold them."""

import asyncio
import hashlib
from typing import Any

import msgspec
import numpy as np

from fedlabel import codec
from fedlabel.errors import NotFoundError
from fedlabel.model.classifier import Classifier
from fedlabel.protocol.lineage import Lineage
from fedlabel.store.blobs import Blob, read_blob, write_blob
from fedlabel.store.interface import Store, format_descending_key

_LINEAGE_PREFIX = "models/lineage/"
_CLASSIFIER_PREFIX = "models/classifiers/"
_ARRAY_PREFIX = "models/arrays/"
_MAX_INLINE_ARRAY_BYTES = 256


def create_lineage_writes(lineage: Lineage) -> dict[str, bytes]:
    """Return the writes that publish `lineage.version`."""
    return {format_descending_key(_LINEAGE_PREFIX, lineage.version): codec.encode(lineage)}


class ModelRegistry:
    """Immutable versions. Coordinators store lineages; sites store classifiers too."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._stored_array_keys: set[str] = set()

    async def get_latest_version(self) -> int | None:
        lineages = await self.list_lineages(limit=1)
        return lineages[0].version if lineages else None

    async def list_lineages(self, limit: int) -> list[Lineage]:
        """Return the latest `limit` versions, newest first."""
        items = await self._store.list_items(_LINEAGE_PREFIX, limit=limit)
        return [codec.decode(item.value, Lineage) for item in items]

    async def get_lineage(self, version: int) -> Lineage:
        key = format_descending_key(_LINEAGE_PREFIX, version)
        return codec.decode(await self._read_value(key, version), Lineage)

    async def get_classifier(self, version: int) -> Classifier:
        data = await self._read_value(format_descending_key(_CLASSIFIER_PREFIX, version), version)
        fields, array_keys = codec.decode(data, tuple[Any, list[str]])
        values = await asyncio.gather(*(self._read_value(key, version) for key in array_keys))
        arrays = {
            key: await read_blob(self._store, codec.decode(value, Blob))
            for key, value in zip(array_keys, values, strict=True)
        }

        def resolve_array(_: type, reference: Any) -> np.ndarray:
            return codec.decode(arrays.get(reference, reference), np.ndarray)

        return msgspec.convert(fields, Classifier, dec_hook=resolve_array)

    async def save_version(self, lineage: Lineage, classifier: Classifier) -> None:
        """Store a version idempotently. Versions share the arrays that did not change."""
        arrays: dict[str, bytes] = {}

        def reference_array(value: np.ndarray | np.generic) -> object:
            if isinstance(value, np.generic):
                return value.item()
            data = codec.encode(value)
            if len(data) <= _MAX_INLINE_ARRAY_BYTES:
                return data
            key = _ARRAY_PREFIX + hashlib.sha256(data).hexdigest()[:32]
            arrays[key] = data
            return key

        fields = msgspec.to_builtins(classifier, builtin_types=[bytes], enc_hook=reference_array)
        new_keys = sorted(arrays.keys() - self._stored_array_keys)
        await asyncio.gather(*(self._save_array(key, arrays[key]) for key in new_keys))
        self._stored_array_keys = set(arrays)
        key = format_descending_key(_CLASSIFIER_PREFIX, lineage.version)
        writes = {key: codec.encode((fields, list(arrays))), **create_lineage_writes(lineage)}
        await self._store.commit({}, writes)

    async def _save_array(self, key: str, data: bytes) -> None:
        blob = await write_blob(self._store, "models/chunks/", data)
        await self._store.commit({}, {key: codec.encode(blob)})

    async def _read_value(self, key: str, version: int) -> bytes:
        item = await self._store.get(key)
        if item is None:
            raise NotFoundError(f"model version {version} does not exist here")
        return item.value
