"""Encodes a worker's segments between rounds, so that no scan waits for an encoder."""

import asyncio
import contextlib
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedlabel.core import codec
from fedlabel.errors import FormatError, NotFoundError
from fedlabel.learning.model.scorer import Scorer
from fedlabel.services.worker.messages import Assignment
from fedlabel.services.worker.storage import SegmentStorage, parse_file_name
from fedlabel.storage.pool.cache import EncodedCache

_SCORER_FILE_NAME = "scorer"
_NICENESS = 10


def lower_thread_priority() -> None:
    """Only on Linux is the niceness an attribute of the thread."""
    if sys.platform == "linux":
        os.nice(_NICENESS)


def _serialize_encoders(scorer: Scorer) -> list[bytes]:
    announced = [codec.encode(scorer.next_encoder)] if scorer.next_encoder else []
    return [codec.encode((scorer.encoder, scorer.region_map)), *announced]


class BackgroundEncoder:
    """Applies the last scan's encoders and region map to every replica on this worker."""

    def __init__(self, storage: SegmentStorage, cache: EncodedCache, cache_directory: Path) -> None:
        self._storage = storage
        self._cache = cache
        self._path = cache_directory / _SCORER_FILE_NAME
        self._executor = ThreadPoolExecutor(1, "encode", lower_thread_priority)
        self._applied_scorer: Scorer | None = None
        self._encoded_names: set[str] = set()
        self.scorer: Scorer | None = None
        """The first scorer with the current encoders. It is kept across restarts."""
        with contextlib.suppress(OSError, FormatError):
            self.scorer = codec.decode(self._path.read_bytes(), Scorer)

    def close(self) -> None:
        self.scorer = None
        self._executor.shutdown(wait=False, cancel_futures=True)

    def set_scorer(self, scorer: Scorer) -> None:
        """A scorer without a `next_encoder` does not cancel the one that is being applied."""
        encoders = _serialize_encoders(scorer)
        if self.scorer is None or _serialize_encoders(self.scorer)[: len(encoders)] != encoders:
            self.scorer = scorer

    def list_pending_names(self, assignment: Assignment) -> list[str]:
        """Return the files of `assignment` that still have to be encoded."""
        names = assignment.list_file_names() if self.scorer else []
        encoded_names = self._encoded_names if self.scorer is self._applied_scorer else ()
        return [name for name in names if name not in encoded_names]

    async def encode_files(self, assignment: Assignment | None) -> None:
        if assignment and self.scorer and self.list_pending_names(assignment):
            work = self._executor.submit(self._fill_cache, assignment, self.scorer)
            await asyncio.wrap_future(work)

    def encode_file(self, name: str) -> None:
        """Block until the segment `name` is encoded."""
        if scorer := self.scorer:
            self._cache.encode_segment(self._storage.open(name), scorer)

    def discard_file(self, name: str) -> None:
        self._cache.discard_segment(parse_file_name(name).digest)
        self._encoded_names.discard(name)

    def _fill_cache(self, assignment: Assignment, scorer: Scorer) -> None:
        if scorer is not self._applied_scorer:
            self._cache.retain_encoders(scorer)
            self._encoded_names, self._applied_scorer = set(), scorer
            # A lost or torn file only postpones the encoding until the next scan.
            with contextlib.suppress(OSError):
                self._path.parent.mkdir(parents=True, exist_ok=True)
                self._path.write_bytes(codec.encode(scorer))
        self._encoded_names &= set(assignment.list_file_names())
        for name in self.list_pending_names(assignment):
            if scorer is not self.scorer:
                return
            with contextlib.suppress(NotFoundError):
                self.encode_file(name)
                self._encoded_names.add(name)
