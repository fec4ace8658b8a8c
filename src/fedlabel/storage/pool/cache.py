"""Encoded and quantized features of segments. Every entry can be recomputed."""

import collections
import contextlib
import logging
import threading
from pathlib import Path

from fedlabel.core import codec
from fedlabel.errors import FormatError
from fedlabel.learning.model.encoder import Encoder
from fedlabel.storage.pool.container import (
    map_file,
    pack_arrays,
    unpack_arrays,
    verify_checksum,
    write_synced,
)
from fedlabel.storage.pool.encoding import quantize_frames
from fedlabel.storage.pool.quantization import QUANTIZATION_VERSION, QuantizedFrames
from fedlabel.storage.pool.segment import Segment

CACHE_DIRECTORY_NAME = "encoded"
"""In a worker's data directory. It may be a symbolic link to a faster file system."""

_SUFFIX = ".encoded"

_logger = logging.getLogger(__name__)


class _Slot:
    """The entry of one segment. `name` identifies its encoder and is its file name."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.name = ""
        self.frames: QuantizedFrames | None = None


class EncodedCache:
    """Keeps the last requested encoding of each segment. It is thread-safe.

    With a `directory`, entries are memory-mapped files, so a pool larger than memory streams from
    disk. They need not be durable: a file that fails its checksum is computed again.
    """

    def __init__(self, directory: Path | None) -> None:
        self._directory = directory
        self._lock = threading.Lock()
        self._slots: dict[str, _Slot] = collections.defaultdict(_Slot)
        self._last_encoder: tuple[Encoder | None, str] = None, ""

    def get(self, segment: Segment, encoder: Encoder, *, sync: bool = False) -> QuantizedFrames:
        """With `sync`, a new entry leaves no dirty pages to be written back in a burst."""
        name = f"{segment.digest}.{self._identify_encoder(encoder)}{_SUFFIX}"
        with self._lock:
            slot = self._slots[segment.digest]
        with slot.lock:
            if slot.frames is None or slot.name != name:
                if self._directory is not None and slot.name:
                    (self._directory / slot.name).unlink(missing_ok=True)
                slot.name, slot.frames = name, None
                buffer = self._load_entry(name, segment, encoder, sync)
                slot.frames = QuantizedFrames(**unpack_arrays(buffer))
            return slot.frames

    def retain(self, segment_digests: set[str]) -> None:
        """Delete the entries of all other segments, and files of replaced encoders."""
        with self._lock:
            for digest in self._slots.keys() - segment_digests:
                del self._slots[digest]
        for path in self._directory.glob(f"*{_SUFFIX}") if self._directory else ():
            digest = path.name.partition(".")[0]
            slot = self._slots.get(digest)
            if digest not in segment_digests or (slot and slot.name not in ("", path.name)):
                path.unlink(missing_ok=True)

    def _identify_encoder(self, encoder: Encoder) -> str:
        last_encoder, identifier = self._last_encoder
        if encoder is not last_encoder:
            identifier = codec.compute_digest((QUANTIZATION_VERSION, encoder))[:16].hex()
            self._last_encoder = encoder, identifier
        return identifier

    def _load_entry(self, name: str, segment: Segment, encoder: Encoder, sync: bool) -> memoryview:
        if self._directory is None:
            return _compute_entry(segment, encoder)
        path = self._directory / name
        with contextlib.suppress(OSError, FormatError):
            buffer = map_file(path)
            verify_checksum(buffer)
            return buffer
        buffer = _compute_entry(segment, encoder)
        # Truncating a file that a concurrent scan still maps would raise SIGBUS.
        path.unlink(missing_ok=True)
        try:
            self._directory.mkdir(parents=True, exist_ok=True)
            with path.open("xb") as file:
                if sync:
                    write_synced(file, [buffer])
                else:
                    file.write(buffer)
            return map_file(path)
        except OSError as error:
            _logger.warning("keeping cache entry %s in memory: %s", name, error)
            path.unlink(missing_ok=True)
            return buffer


def _compute_entry(segment: Segment, encoder: Encoder) -> memoryview:
    frames = quantize_frames(encoder, segment.features)
    segment.release_pages()
    return pack_arrays(frames._asdict())
