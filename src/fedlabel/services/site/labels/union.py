"""The union of the events of two copies of a site store."""

from collections.abc import Callable
from contextlib import AbstractContextManager

import numpy as np

from fedlabel.errors import FormatError
from fedlabel.services.site.labels.events import NO_ROWS, Rank
from fedlabel.services.site.labels.index import NO_PUBLICATIONS, list_published_ids
from fedlabel.services.site.labels.log import (
    CLOSED_PREFIX,
    OPEN_PREFIX,
    Changes,
    create_head,
    read_index,
    read_stored_changes,
    write_epoch,
)
from fedlabel.services.site.labels.pages import decode_page, format_page_key
from fedlabel.services.site.labels.tombstones import remove_erased_bodies
from fedlabel.services.site.labels.training import create_publications
from fedlabel.storage.store.interface import Store, iterate_items

ErrorScope = Callable[[str], AbstractContextManager[object]]
"""Receives a key, and may suppress the error of a block that reads it."""


async def _read_log(store: Store, skip_record: ErrorScope) -> Changes:
    parts = [Changes(NO_ROWS, NO_PUBLICATIONS)]
    for prefix in CLOSED_PREFIX, OPEN_PREFIX:
        async for item in iterate_items(store, prefix):
            with skip_record(item.key):
                parts.append(await read_stored_changes(store, item))
    return Changes(*map(np.concatenate, zip(*parts, strict=True)))


async def _copy_pages(
    target: Store, source: Store, rows: np.ndarray, skip_record: ErrorScope
) -> np.ndarray:
    """Copy the pages of `rows`, and return the ids of those that are readable."""
    rows, page_ids = rows.take(rows["page_id"].argsort()), []
    for part in np.split(rows, np.flatnonzero(np.diff(rows["page_id"])) + 1) if len(rows) else ():
        key, event_ids = format_page_key(part["page_id"].item(0)), set(part["event_id"].tolist())
        with skip_record(key):
            item = await source.get(key)
            if item is None or decode_page(item, event_ids).keys() != event_ids:
                raise FormatError("the page lacks events that the log lists")
            await target.commit({}, {key: item.value})
            page_ids.append(part["page_id"].item(0))
    return np.array(page_ids, np.int64)


async def merge_events(target: Store, source: Store, skip_record: ErrorScope) -> None:
    """Add to `target` the events and publications that only `source` has, as one closed epoch.

    No server may use `target`. The content of a unit that either copy has erased is removed.
    """
    await create_head(target)
    index, (rows, publications) = await read_index(target), await _read_log(source, skip_record)
    rows = rows[~np.isin(rows["event_id"], index.find_events(np.unique(rows["unit"]))["event_id"])]
    is_tombstone = rows["rank"] == Rank.ERASED
    erased_units = np.union1d(index.table.list_units("erased"), rows["unit"][is_tombstone])
    has_body = (rows["rank"] != Rank.RETIREMENT) & ~np.isin(rows["unit"], erased_units)
    has_body |= is_tombstone
    page_ids = await _copy_pages(target, source, rows[has_body], skip_record)
    rows = rows[~has_body | np.isin(rows["page_id"], page_ids)]
    # A claim or a retirement is void without the event to which it refers.
    is_base = ~np.isin(rows["rank"], [Rank.RETIREMENT, Rank.CLAIMED])
    rows = rows[np.isin(rows["unit"], np.union1d(index.table.units, rows["unit"][is_base]))]
    event_ids = list_published_ids(publications)
    versions = np.repeat(publications["version"], publications["count"])
    known_versions = index.get_versions(event_ids)
    is_new = (known_versions == 0) | (versions < known_versions)
    if len(rows) or is_new.any():
        changes = Changes(rows, create_publications(event_ids[is_new], versions[is_new]))
        await write_epoch(target, index.last_epoch_key, changes, {})
    await remove_erased_bodies(target)
