"""Labeling queues with known content."""

import asyncio
import secrets
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from fedlabel.core import codec
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.labels.log import (
    Changes,
    create_event_ids,
    create_head,
    read_index,
    write_epoch,
)
from fedlabel.services.site.labels.pages import encode_events
from fedlabel.services.site.labels.training import create_publications
from fedlabel.services.site.queue.picks import create_assignments
from fedlabel.services.site.slot_queue import SLOT_PREFIX, TURNS_KEY, Slot, decode_turns
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import (
    MAX_TRANSACTION_OPERATIONS,
    NEVER_WRITTEN,
    iterate_items,
    split_writes,
)


async def queue_assignments(store, assignments, frame_seconds=0.0, claim_allowance=10**9):
    """Store `assignments`, and append a slot for each queued one. `None` stands for a blank."""
    await create_assignments(store, list(filter(None, assignments)))
    keys = [item.key async for item in iterate_items(store, SLOT_PREFIX)]
    keys.append(decode_turns(await store.get(TURNS_KEY)).last_slot_key)
    # The slots continue those of the last round, so that the next round's follow them.
    round_prefix, last_position = (max(keys) or f"{SLOT_PREFIX}-/0").rsplit("/", 1)
    slots = [
        Slot(item.assignment_id if item else "", claim_allowance, frame_seconds)
        for item in assignments
        if item is None or item.state == "queued"
    ]
    writes = [
        (f"{round_prefix}/{position:06d}", codec.encode(slot))
        for position, slot in enumerate(slots, int(last_position) + 1)
    ]
    for start in range(0, len(writes), MAX_TRANSACTION_OPERATIONS):
        await store.commit({}, dict(writes[start : start + MAX_TRANSACTION_OPERATIONS]))


def queue_frames(cluster, site_name, frame_ids, **frame_fields):
    """Queue one slot for each of `frame_ids`, as a committed round would."""
    generator, feature_count = np.random.default_rng(0), cluster.federation.feature_count
    assignments = []
    for frame_id in frame_ids:
        features = generator.standard_normal(feature_count, np.float32)
        frame = Frame(
            hash_unit(frame_id, frame_fields.get("group_id")), frame_id, features, **frame_fields
        )
        assignments.append(Assignment(format_assignment_id(frame.unit), frame, "queued", 0, 1))

    async def store_assignments():
        config = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site_name)[0]]
        async with open_store(config) as store:
            await queue_assignments(store, assignments)

    # Playwright's synchronous API runs an event loop in the calling thread.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(asyncio.run, store_assignments()).result()


async def write_label_history(store, label_count, features):
    """Add published labels, each with the three events and pages of a pick that an expert answered.

    No server may append meanwhile.
    """
    await create_head(store)
    for start in range(0, label_count, 1000):
        index, parts, pages = await read_index(store), [], {}
        for _ in range(min(1000, label_count - start)):
            frame = Frame(
                secrets.randbits(64), secrets.token_hex(8), features, secrets.token_hex(6)
            )
            for state, label in ("queued", None), ("claimed", None), ("labeled", 0):
                event = Assignment(format_assignment_id(frame.unit), frame, state, 1, 1, "a", label)
                encoded = await encode_events([event], create_event_ids(1), index.classes)
                parts.append(encoded.rows)
                pages |= encoded.pages
        for writes in split_writes(pages):
            await store.commit(dict.fromkeys(writes, NEVER_WRITTEN), writes)
        rows = np.concatenate(parts)
        publications = create_publications(rows["event_id"][2::3], np.ones(len(rows) // 3, int))
        await write_epoch(store, index.last_epoch_key, Changes(rows, publications), {})
