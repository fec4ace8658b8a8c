"""Applies the frame registry to uploads, and fences those that an import has outdated."""

import asyncio
from collections.abc import Mapping

from fedlabel.errors import UnavailableError
from fedlabel.services.worker.frame_registry import (
    VERSION_KEY,
    add_group_links,
    read_frame_index,
    read_index_revision,
    read_pending_index,
    request_import_pause,
)
from fedlabel.services.worker.manifest import Precondition
from fedlabel.storage.pool.frame_index import EMPTY_INDEX, FrameIndex, merge_indexes
from fedlabel.storage.pool.hashing import match_sorted
from fedlabel.storage.pool.upload import Upload
from fedlabel.storage.store.interface import ABSENT, Store


class StaleIndexError(Exception):
    """The registry has gained frames of the upload since it was prepared."""


class IndexSnapshot:
    """The frame registry at `revision`."""

    def __init__(self, store: Store, revision: int, pending: FrameIndex, index: FrameIndex) -> None:
        self.revision = revision
        self.index = index
        self._store = store
        self._pending = pending

    async def register_upload(self, upload: Upload) -> None:
        """Refuse frames of an uncommitted import, and store the groups of imported frames."""
        if len(self._pending.find_units(upload.probe.fingerprints)[0]):
            raise UnavailableError("a label import with frames of this upload is running; retry")
        await add_group_links(self._store, upload.group_links)

    def extend_precondition(
        self, upload: Upload, precondition: Precondition | None
    ) -> Precondition:
        """Also require that no part after `revision` has a fingerprint of `upload`."""
        store, checked_revision, is_retry = self._store, self.revision, False

        async def check_new_parts() -> Mapping[str, int]:
            nonlocal checked_revision, is_retry
            # The commit compares the revision, so the first attempt needs no read.
            revision = await read_index_revision(store) if is_retry else checked_revision
            is_retry = True
            if revision != checked_revision:
                if checked_revision != self.revision:
                    await request_import_pause(store)
                # A commit turns the pending index into a part, so this order misses none.
                pending = await read_pending_index(store)
                added = merge_indexes([pending, await read_frame_index(store, checked_revision)])
                matches, _ = match_sorted(upload.probe.fingerprints, added.fingerprints)
                if len(matches) or revision < checked_revision:
                    raise StaleIndexError
                checked_revision = revision
            return {**(await precondition() if precondition else {}), VERSION_KEY: revision}

        return check_new_parts


class IndexCache:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._snapshot = IndexSnapshot(store, ABSENT, EMPTY_INDEX, EMPTY_INDEX)
        self._lock = asyncio.Lock()

    async def read_snapshot(self) -> IndexSnapshot:
        store = self._store
        revision = await read_index_revision(store)
        async with self._lock:
            if revision != self._snapshot.revision:
                pending = await read_pending_index(store)
                self._snapshot = IndexSnapshot(
                    store, revision, pending, await read_frame_index(store)
                )
            return self._snapshot
