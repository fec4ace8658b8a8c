"""Merges the models, the frame registry, the security log and the test file of two site stores."""

from collections.abc import Callable

from fedlabel.operations.backup.unreadable import UnreadableRecords
from fedlabel.services.protocol.models import decode_approval_time
from fedlabel.services.site.evaluation.held_out import (
    HELD_OUT_KEY,
    decode_write_time,
    read_held_out,
    remove_held_out_rows,
    write_held_out,
)
from fedlabel.services.site.labels.assignments import read_units
from fedlabel.services.worker.erased_units import list_erased_units
from fedlabel.services.worker.frame_registry import REGISTRY_PREFIXES, VERSION_KEY
from fedlabel.storage.store.interface import Item, Store, iterate_items
from fedlabel.storage.store.security_log import SECURITY_LOG_PREFIX

_MERGED_PREFIXES = "models/", *REGISTRY_PREFIXES, SECURITY_LOG_PREFIX
"""Records that are valid with either copy's log. Of them, only approvals change."""
_MODEL_ARRAY_PREFIX = "models/arrays/"


async def _is_newer(item: Item, target: Store, decode_time: Callable[[Item], float]) -> bool:
    stored = await target.get(item.key)
    return stored is None or decode_time(item) > decode_time(stored)


async def merge_records(target: Store, source: Store, unreadable: UnreadableRecords) -> None:
    """Copy the records that `target` lacks, or has with an earlier time."""
    arrays = await target.list_items(_MODEL_ARRAY_PREFIX, limit=1)
    # The target has deleted the generations of weights before its first one.
    first_array_key = "/".join(arrays[0].key.split("/")[:3]) if arrays else ""
    for prefix in _MERGED_PREFIXES:
        async for item in iterate_items(source, prefix):
            is_expired = _MODEL_ARRAY_PREFIX <= item.key < first_array_key
            with unreadable.skip_record(item.key):
                if not is_expired and await _is_newer(item, target, decode_approval_time):
                    await target.commit({}, {item.key: item.value})
    if await source.get(VERSION_KEY):  # Without it, uploads take the registry for empty.
        await target.commit({}, {VERSION_KEY: b""})
    with unreadable.skip_record("the test file"):
        test_file = await source.get(HELD_OUT_KEY)
        if test_file and await _is_newer(test_file, target, decode_write_time):
            await write_held_out(target, await read_held_out(source), decode_write_time(test_file))
            erased = await read_units(source, await list_erased_units(target))
            await remove_held_out_rows(target, [item.frame for item in erased])
