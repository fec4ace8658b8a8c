"""The hashes of a site's erased units and frames, in its store and in each node's directory."""

import contextlib
import threading

import numpy as np

from fedlabel.core import codec
from fedlabel.errors import FormatError
from fedlabel.storage.node.checked_files import read_checked_file, write_checked_file
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.pool.frame_index import EMPTY_INDEX, FrameIndex, merge_indexes
from fedlabel.storage.store.interface import Store, iterate_items

ERASED_UNITS_PATH = "/v1/erased-units"
ERASED_FRAMES_READ_PATH = "/v1/erased-frames/read"
ERASED_FRAMES_WRITE_PATH = "/v1/erased-frames/write"
OPEN_ERASURE_PREFIX = "erasures/open/"
DONE_ERASURE_PREFIX = "erasures/done/"
_FRAMES_FILE_NAME = "erased-frames.bin"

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


def read_erased_frames(config: NodeConfig, _: None = None) -> FrameIndex:
    with contextlib.suppress(FileNotFoundError, FormatError):
        return read_checked_file(config.config_file.with_name(_FRAMES_FILE_NAME), FrameIndex)
    return EMPTY_INDEX


def merge_erased_frames(config: NodeConfig, index: FrameIndex) -> bytes:
    """Store the union of `index` with the node's copy, and return its digest."""
    with _file_lock:
        stored = read_erased_frames(config)
        merged = merge_indexes([stored, index]) if len(index.units) else stored
        if len(merged.units) > len(stored.units):
            write_checked_file(config.config_file.with_name(_FRAMES_FILE_NAME), merged)
    return codec.compute_digest(merged.fingerprints)
