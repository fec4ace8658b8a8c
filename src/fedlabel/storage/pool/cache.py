"""The encoded frames of segments, and their latest scores. Every entry can be recomputed."""

import collections
import contextlib
import logging
import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash

from fedlabel.core import codec
from fedlabel.errors import FormatError
from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.model.region_map import assign_regions
from fedlabel.learning.model.scorer import Scorer
from fedlabel.storage.pool.container import (
    map_file,
    pack_arrays,
    unpack_arrays,
    verify_checksum,
    write_synced,
)
from fedlabel.storage.pool.encoding import quantize_frames
from fedlabel.storage.pool.quantization import QUANTIZATION_VERSION, QuantizedFrames
from fedlabel.storage.pool.scoring import CompiledScorer, RunScores, compile_scorer, score_runs
from fedlabel.storage.pool.segment import Segment

CACHE_DIRECTORY_NAME = "encoded"
"""In a worker's data directory. It may be a symbolic link to a faster file system."""
CACHED_SCORER_COUNT = 2
MIN_FILE_ROWS = 1000
"""A smaller segment is encoded faster than a file is created, and needs no descriptor."""

_SUFFIX = ".encoded"

_logger = logging.getLogger(__name__)


def _compute_identifier(value: object) -> str:
    return xxhash.xxh3_128_hexdigest(codec.encode((QUANTIZATION_VERSION, value)))


class _PreparedScorer(NamedTuple):
    source: Scorer
    compiled: CompiledScorer
    identifier: str
    encoders: Sequence[tuple[str, Encoder]]
    """The scorer's encoder and then its next one, if any, with their identifiers."""
    region_map_identifier: str


class _Entry:
    """One segment under one encoder. The lock makes concurrent requests share a computation."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.frames: QuantizedFrames | None = None
        self.scores: dict[str, RunScores] = {}
        """By scorer identifier, the most recently used last."""
        self.region_lock = threading.Lock()
        self.regions: dict[str, np.ndarray] = {}
        """By the identifier of the last region map."""


class EncodedCache:
    """Thread-safe. Scores are kept in memory, so an unchanged scorer reads only new segments.

    With a `directory`, encoded frames are memory-mapped files, so a pool larger than memory streams
    from disk. They need not be durable: a file that fails its checksum is computed again.
    """

    def __init__(self, directory: Path | None, *, is_read_only: bool = False) -> None:
        """If `is_read_only`, `directory` belongs to another process."""
        self.scan_encoding_count = 0
        """The segments that a scan has had to encode."""
        self._is_read_only = is_read_only
        self._directory = directory
        self._lock = threading.Lock()
        self._entries: dict[tuple[str, str], _Entry] = collections.defaultdict(_Entry)
        self._prepared: collections.deque[_PreparedScorer] = collections.deque(maxlen=4)

    def get_scores(self, segment: Segment, scorer: Scorer) -> RunScores:
        prepared = self._prepare_scorer(scorer)
        entry, frames = self._load_entry(segment, *prepared.encoders[0], sync=False)
        with entry.lock:
            scores = entry.scores.pop(prepared.identifier, None)
            if len(entry.scores) == CACHED_SCORER_COUNT:
                del entry.scores[next(iter(entry.scores))]
            scores = scores or score_runs(prepared.compiled, frames, segment.run_offsets)
            entry.scores[prepared.identifier] = scores
            return scores

    def get_regions(self, segment: Segment, scorer: Scorer) -> np.ndarray:
        """Return the int16 region of each row, or -1."""
        if scorer.region_map is None:
            return np.broadcast_to(np.int16(-1), segment.row_count)
        prepared = self._prepare_scorer(scorer)
        with self._lock:
            entry = self._entries[segment.digest, prepared.encoders[0][0]]
        with entry.region_lock:
            if (identifier := prepared.region_map_identifier) not in entry.regions:
                entry.regions = {identifier: assign_regions(scorer.region_map, segment.features)}
                segment.release_pages()
            return entry.regions[identifier]

    def get_frames(self, segment: Segment, scorer: Scorer) -> QuantizedFrames:
        return self._load_entry(segment, *self._prepare_scorer(scorer).encoders[0], sync=False)[1]

    def find_frames(self, segment: Segment, encoder: Encoder) -> QuantizedFrames | None:
        """Return `None` unless a scan or the background has applied `encoder` to `segment`."""
        identifier = _compute_identifier(encoder)
        name = f"{segment.digest}.{identifier}{_SUFFIX}"
        is_stored = self._directory is not None and (self._directory / name).exists()
        if not is_stored and (segment.digest, identifier) not in self._entries:
            return None
        return self._load_entry(segment, identifier, encoder, sync=True)[1]

    def encode_segment(self, segment: Segment, scorer: Scorer) -> None:
        """Apply both encoders and the region map of `scorer`, and leave no dirty pages."""
        for identifier, encoder in self._prepare_scorer(scorer).encoders:
            self._load_entry(segment, identifier, encoder, sync=True)
        self.get_regions(segment, scorer)

    def retain(self, segment_digests: set[str]) -> None:
        """Delete the entries of all other segments."""
        self._delete_entries(lambda digest, _: digest not in segment_digests)

    def discard_segment(self, segment_digest: str) -> None:
        self._delete_entries(lambda digest, _: digest == segment_digest)

    def retain_encoders(self, scorer: Scorer) -> None:
        """Delete the entries of all encoders but those of `scorer`."""
        encoders = dict(self._prepare_scorer(scorer).encoders)
        self._delete_entries(lambda _, identifier: identifier not in encoders)

    def _delete_entries(self, is_obsolete: Callable[[str, str], bool]) -> None:
        """`is_obsolete` takes a segment digest and an encoder identifier."""
        with self._lock:
            for key in [key for key in self._entries if is_obsolete(*key)]:
                del self._entries[key]
        if self._directory is None or self._is_read_only:
            return
        for path in self._directory.glob(f"*.*{_SUFFIX}"):
            if is_obsolete(*path.name.split(".")[:2]):
                path.unlink(missing_ok=True)

    def _prepare_scorer(self, scorer: Scorer) -> _PreparedScorer:
        with self._lock:
            for prepared in self._prepared:
                if prepared.source is scorer:
                    return prepared
            compiled = compile_scorer(scorer)
            encoders = [
                (_compute_identifier(encoder), encoder)
                for encoder in (scorer.encoder, scorer.next_encoder)
                if encoder is not None
            ]
            identifier, map_identifier = map(_compute_identifier, (compiled, scorer.region_map))
            prepared = _PreparedScorer(scorer, compiled, identifier, encoders, map_identifier)
            self._prepared.append(prepared)
            return prepared

    def _load_entry(
        self, segment: Segment, identifier: str, encoder: Encoder, *, sync: bool
    ) -> tuple[_Entry, QuantizedFrames]:
        with self._lock:
            entry = self._entries[segment.digest, identifier]
        with entry.lock:
            if entry.frames is None:
                buffer = self._load_buffer(segment, identifier, encoder, sync)
                entry.frames = QuantizedFrames(**unpack_arrays(buffer))
                self.scan_encoding_count += not sync
            return entry, entry.frames

    def _load_buffer(
        self, segment: Segment, identifier: str, encoder: Encoder, sync: bool
    ) -> memoryview:
        if self._directory is None or segment.row_count < MIN_FILE_ROWS:
            return _compute_entry(segment, encoder)
        path = self._directory / f"{segment.digest}.{identifier}{_SUFFIX}"
        with contextlib.suppress(OSError, FormatError):
            buffer = map_file(path)
            verify_checksum(buffer)
            return buffer
        buffer = _compute_entry(segment, encoder)
        return buffer if self._is_read_only else _store_entry(path, buffer, sync)


def _store_entry(path: Path, buffer: memoryview, sync: bool) -> memoryview:
    # Truncating a file that a concurrent scan still maps would raise SIGBUS.
    path.unlink(missing_ok=True)
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("xb") as file:
            if sync:
                write_synced(file, [buffer])
            else:
                file.write(buffer)
        return map_file(path)
    except (OSError, FormatError) as error:
        _logger.warning("keeping cache entry %s in memory: %s", path.name, error)
        path.unlink(missing_ok=True)
        return buffer


def _compute_entry(segment: Segment, encoder: Encoder) -> memoryview:
    frames = quantize_frames(encoder, segment.features)
    segment.release_pages()
    return pack_arrays(frames._asdict())
