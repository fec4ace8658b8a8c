"""The hashes of a site's erased units, in its store and in the directory of each node."""

import contextlib
import threading

import numpy as np

from fedlabel.errors import FormatError
from fedlabel.storage.node.checked_files import read_checked_file, write_checked_file
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.interface import Store, iterate_items

ERASED_UNITS_PATH = "/v1/erased-units"
OPEN_ERASURE_PREFIX = "erasures/open/"
DONE_ERASURE_PREFIX = "erasures/done/"

_file_lock = threading.Lock()


async def list_erased_units(store: Store) -> np.ndarray:
    """Open erasures are read first, so that one that finishes meanwhile is not missed."""
    units = [
        int(item.key.removeprefix(prefix), 16)
        for prefix in (OPEN_ERASURE_PREFIX, DONE_ERASURE_PREFIX)
        async for item in iterate_items(store, prefix)
    ]
    return np.unique(np.array(units, np.uint64))


def merge_erased_units(config: NodeConfig, units: np.ndarray) -> np.ndarray:
    """Store and return the union with the node's copy, which outlives its data directory."""
    path, stored = config.config_file.with_name("erased-units.bin"), units[:0]
    with _file_lock:
        with contextlib.suppress(FileNotFoundError, FormatError):
            stored = read_checked_file(path, np.ndarray)
        if len(merged := np.union1d(stored, units)) > len(stored):
            write_checked_file(path, merged)
    return merged
