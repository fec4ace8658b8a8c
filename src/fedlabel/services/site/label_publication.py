"""Records a model version in its labels after the commit's reply, if no hold covers that many.

Otherwise the duration of the commit would name the site that has imported them. The ledger holds
the version of each label, so any replica can do this, also after a restart.
"""

import asyncio

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounts import LabelAccounts
from fedlabel.services.protocol.holds import MAX_COMMIT_LABEL_COUNT
from fedlabel.services.site.round_outputs import publish_labels
from fedlabel.services.site.state import SiteState
from fedlabel.storage.store.interface import Store

_RECORDED_VERSION_KEY = "labeling/recorded_version"
"""The last deferred version that all of its labels record. Without it, the writes are repeated."""


def _find_deferred_version(state: SiteState) -> int | None:
    """Return the last published version with new labels of this site, if it has too many."""
    versions = state.ledger.labels.versions
    version = versions[versions <= state.public.lineage.version].max(initial=0)
    return int(version) if np.count_nonzero(versions == version) > MAX_COMMIT_LABEL_COUNT else None


def exclude_deferred_labels(state: SiteState, committed: SiteState) -> SiteState:
    """Return `state` without the labels that `LabelPublisher` will publish from `committed`."""
    if _find_deferred_version(committed) != committed.public.lineage.version:
        return state
    return replace(state, ledger=replace(state.ledger, labels=LabelAccounts()))


class LabelPublisher:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._lock = asyncio.Lock()
        self._recorded_version: int | None = None

    async def publish_deferred_labels(self, state: SiteState) -> None:
        """It must precede the next label cutoff, which would read these labels as new ones."""
        if state.restore or (version := _find_deferred_version(state)) is None:
            return
        async with self._lock:
            if version != self._recorded_version:
                item = await self._store.get(_RECORDED_VERSION_KEY)
                if item is None or codec.decode(item.value, int) != version:
                    await publish_labels(self._store, state.ledger.labels, version)
                    await self._store.commit({}, {_RECORDED_VERSION_KEY: codec.encode(version)})
                self._recorded_version = version
