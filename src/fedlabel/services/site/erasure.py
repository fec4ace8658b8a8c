"""Erases a unit from every disk of a site. Only its hashes and its charges remain.

An erasure is a record in the site store, and every stage is idempotent, so it survives the failure
of any node. It needs each of them to finish, and so the first site server alone drives it.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import Any, Literal, NoReturn

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import FedlabelError, NotFoundError, UnavailableError
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.evaluation.held_out import (
    HeldOutSet,
    read_held_out,
    remove_held_out_rows,
)
from fedlabel.services.site.labels.assignments import read_assignments
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.labels.guards import LAST_ERASURE_KEY
from fedlabel.services.site.labels.imports import LabelImporter
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.labels.tombstones import (
    create_empty_frame,
    remove_erased_bodies,
    write_tombstones,
)
from fedlabel.services.site.queue.requests import delete_requests
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.services.worker.client.erasure import PoolEraser
from fedlabel.services.worker.erased_units import (
    DONE_ERASURE_PREFIX,
    OPEN_ERASURE_PREFIX,
    list_erased_units,
)
from fedlabel.services.worker.frame_registry import (
    add_index_part,
    read_frame_index,
    read_group_links,
    read_index_revision,
)
from fedlabel.services.worker.manifest import REPLICA_COUNT
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.pool.frame_index import (
    EMPTY_INDEX,
    FrameHashes,
    hash_frames,
    join_hashes,
    merge_indexes,
)
from fedlabel.storage.store.interface import ABSENT, Item, Store, iterate_items
from fedlabel.storage.store.log_redaction import redact_log
from fedlabel.storage.store.purge import purge_history

_POLL_SECONDS = 2.0
_EXCHANGE_SECONDS = 15.0
"""A new node, or one that has lost its list of erased units, gets it within this time."""

ErasureStage = Literal["workers", "servers", "store", "done"]


class Erasure(msgspec.Struct, frozen=True):
    unit: int
    requested_by: str
    requested_at: float
    frame_count: int
    stage: ErasureStage = "workers"
    last_error: str | None = None
    clean_servers: tuple[str, ...] = ()
    is_linked: bool = False
    """It follows from another erasure. Its own links could lead through all overlapping groups."""


def _format_key(prefix: str, unit: int) -> str:
    return prefix + format_assignment_id(unit)


def _check_workers(errors: Sequence[str]) -> None:
    if errors:
        raise UnavailableError("; ".join(errors))


async def redact_frames(store: Store, units: Collection[int]) -> None:
    """Empty every `Frame` of `units` in the site log."""

    def redact_value(value: Any) -> Any:
        if isinstance(value, list):
            return list(map(redact_value, value))
        if not isinstance(value, dict):
            return value
        if "frame_id" in value and value.get("unit") in units:
            return create_empty_frame(value["unit"])
        return {key: redact_value(item) for key, item in value.items()}

    any_type: Any = Any
    patterns = [b"".join(map(msgspec.msgpack.encode, ["unit", unit])) for unit in units]
    await redact_log(
        store, patterns, lambda data: codec.encode(redact_value(codec.decode(data, any_type)))
    )


class Eraser:
    def __init__(
        self,
        config: NodeConfig,
        store: Store,
        pool: PoolEraser,
        erase_event_copies: Callable[[Sequence[int]], Awaitable[None]],
    ) -> None:
        self._erase_event_copies = erase_event_copies
        self._server_names = {config.name, *(server.name for server in config.servers)}
        self._config = config
        self._store = store
        self._pool = pool
        self._exchanged_marker: Item | None = None
        self._next_exchange_time = 0.0
        self._erased_index, self._index_version = EMPTY_INDEX, (ABSENT, 0)

    async def start_erasure(
        self,
        unit: int,
        operator: str,
        now: float,
        check_test_frames: Callable[[HeldOutSet], Awaitable[None]] | None = None,
    ) -> Erasure:
        """Durably start erasing `unit`, unless that is under way.

        If only the test file has `unit`, `check_test_frames` gets its rows, and may raise.
        """
        if not await self._store.get(_format_key(OPEN_ERASURE_PREFIX, unit)):
            files, errors = await self._pool.locate_frames([unit])
            frames = await self._list_frames([unit], files)
            is_stored = files or await self._has_assignment(unit)
            if not (is_stored or await self._list_linked_units([unit], frames)):
                held_out = await read_held_out(self._store)
                test_rows = held_out.select_unit(unit)
                if check_test_frames and len(test_rows.units):
                    await check_test_frames(test_rows)
                indexes = held_out.index_rows(), await read_frame_index(self._store)
                if all(unit not in item.units for item in indexes) and len(errors) < REPLICA_COUNT:
                    raise NotFoundError("this site holds no frame and no label with that id")
            await self._open_erasures([unit], frames, operator, now)
            await self._open_linked_erasures([unit], frames)
        return await self.get_erasure(unit)

    async def repeat_erasures(self, now: float) -> None:
        """Remove from a restored store and pool every unit that a node knows as erased."""
        known_units, _ = await self._pool.exchange_units()
        if len(known_units):
            files, errors = await self._pool.locate_frames(known_units.tolist())
            _check_workers(errors)
            await add_index_part(self._store, await self._pool.read_index())
            lost_units = np.setdiff1d(known_units, await list_erased_units(self._store)).tolist()
            frames = await self._list_frames(lost_units, files)
            units = sorted({*lost_units, *np.unique(frames.ids.units).tolist()})
            await self._open_erasures(units, frames, "restore", now)
            await self._pool.rewrite_files(list(files), units)

    async def get_erasure(self, unit: int) -> Erasure:
        keys = [_format_key(prefix, unit) for prefix in (OPEN_ERASURE_PREFIX, DONE_ERASURE_PREFIX)]
        for item in filter(None, await self._store.get_many(keys)):
            return codec.decode(item.value, Erasure)
        raise NotFoundError(f"erasure {format_assignment_id(unit)} does not exist at this site")

    async def run_erasures(
        self,
        release_frames: Callable[[], Awaitable[None]],
        wait_for_round: Callable[[], Awaitable[None]],
    ) -> NoReturn:
        """After `release_frames`, the server must log no frame that it has read earlier."""

        async def advance() -> None:
            await wait_for_round()  # The load of rewriting files would show in its replies.
            await self._advance_erasures(release_frames)

        await run_periodically("an erasure", advance, _POLL_SECONDS)

    async def _advance_erasures(self, release_frames: Callable[[], Awaitable[None]]) -> None:
        marker = await self._store.get(LAST_ERASURE_KEY)
        is_due = marker is not None and time.monotonic() >= self._next_exchange_time
        if is_due or marker != self._exchanged_marker:
            self._next_exchange_time = time.monotonic() + _EXCHANGE_SECONDS
            errors = await self._replicate_erasures()
            self._exchanged_marker = None if errors else marker
        stages: dict[ErasureStage, list[Erasure]] = {}
        async for item in iterate_items(self._store, OPEN_ERASURE_PREFIX):
            erasure = codec.decode(item.value, Erasure)
            stages.setdefault(erasure.stage, []).append(erasure)
        for erasure in stages.pop("servers", []):
            if self._config.name not in erasure.clean_servers:
                await release_frames()
                await self._confirm_server(erasure)
        if self._config.name != min(self._server_names):
            return
        for stage, erasures in stages.items():
            units = [erasure.unit for erasure in erasures]
            try:
                await (self._clean_workers if stage == "workers" else self._clean_store)(units)
            except FedlabelError as error:
                await self._update_erasures(units, last_error=str(error))

    async def _has_assignment(self, unit: int) -> bool:
        return bool(await read_assignments(self._store, [format_assignment_id(unit)]))

    async def _list_frames(
        self, units: Sequence[int], files: dict[str, FrameHashes]
    ) -> FrameHashes:
        assignments = await read_assignments(self._store, list(map(format_assignment_id, units)))
        assigned = hash_frames([assignment.frame for assignment in assignments])
        return await asyncio.to_thread(join_hashes, [*files.values(), assigned])

    async def _list_linked_units(self, units: Sequence[int], frames: FrameHashes) -> list[int]:
        """Return the other unerased units in which frames of `units` were imported."""
        links = await read_group_links(self._store)
        linked = links[np.isin(links[:, 0], np.array(units, np.uint64)), 1]
        # Earlier releases stored no link, and kept such a frame in both units.
        linked = np.concatenate([linked, frames.ids.fingerprints])
        table = (await read_index(self._store)).table
        linked = np.setdiff1d(linked[table.find_rows(linked)[1]], table.list_units("erased"))
        return sorted(set(linked.tolist()) - set(units))

    async def _open_linked_erasures(self, units: Sequence[int], frames: FrameHashes) -> bool:
        """Return whether `units` had unerased linked units."""
        if linked := await self._list_linked_units(units, frames):
            request = await self.get_erasure(units[0])
            frames = await self._list_frames(linked, {})
            await self._open_erasures(
                linked, frames, request.requested_by, request.requested_at, is_linked=True
            )
        return bool(linked)

    async def _open_erasures(
        self,
        units: Sequence[int],
        frames: FrameHashes,
        operator: str,
        now: float,
        *,
        is_linked: bool = False,
    ) -> None:
        frame_counts = Counter(frames.ids.units.tolist())
        for unit in units:
            key, erasure = (
                _format_key(OPEN_ERASURE_PREFIX, unit),
                Erasure(unit, operator, now, frame_counts[unit], is_linked=is_linked),
            )
            await self._store.commit({key: ABSENT}, {key: codec.encode(erasure)})
        await self._erase_records(units, frames)
        await self._replicate_erasures()

    async def _replicate_erasures(self) -> list[str]:
        """Send the hashes of erased units and frames to the nodes. Return the workers' errors."""
        units = await list_erased_units(self._store)
        version = await read_index_revision(self._store), len(units)
        if version != self._index_version:
            index = await read_frame_index(self._store)
            self._erased_index = await asyncio.to_thread(index.select_units, units)
            self._index_version = version
        (_, unit_errors), index_errors = await asyncio.gather(
            self._pool.exchange_units(), self._pool.replicate_index(self._erased_index)
        )
        return [*unit_errors, *index_errors]

    async def _erase_records(self, units: Sequence[int], frames: FrameHashes) -> None:
        index = await asyncio.to_thread(merge_indexes, [frames.ids, frames.vectors])
        await add_index_part(self._store, index)
        await remove_held_out_rows(self._store, list(map(create_empty_frame, units)), index)
        await write_tombstones(self._store, units)
        await delete_requests(self._store, units)
        await self._store.commit({}, {LAST_ERASURE_KEY: b""})

    async def _clean_workers(self, units: Sequence[int]) -> None:
        await self._pool.exchange_units()  # It fences uploads, so it must precede the last search.
        files, errors = await self._pool.locate_frames(units)
        frames = await self._list_frames(units, files)
        await self._erase_records(units, frames)
        await remove_erased_bodies(self._store, units)
        requested = [unit for unit in units if not (await self.get_erasure(unit)).is_linked]
        frames = FrameHashes(frames.ids.select_units(np.array(requested, np.uint64)))
        has_links = await self._open_linked_erasures(requested, frames)
        await self._pool.rewrite_files(list(files), units)
        _check_workers(errors)
        await self._update_erasures(units, stage="workers" if files or has_links else "servers")

    async def _confirm_server(self, erasure: Erasure) -> None:
        """Record that this server's disk holds no frame of the unit."""
        if not await asyncio.to_thread(self._pool.has_hinted_frames, erasure.unit):
            # A confirmation that a concurrent one overwrites is repeated in the next pass.
            names = tuple(sorted({*erasure.clean_servers, self._config.name}))
            pending = ", ".join(sorted(self._server_names.difference(names)))
            await self._update_erasures(
                [erasure.unit],
                stage="servers" if pending else "store",
                clean_servers=names,
                last_error=f"{pending} has not confirmed yet" if pending else None,
            )

    async def _clean_store(self, units: Sequence[int]) -> None:
        await LabelImporter(self._store).wait_until_idle()  # It may have staged one of `units`.
        await remove_erased_bodies(self._store, units)
        await self._erase_event_copies(units)
        await redact_frames(self._store, set(units))
        await ModelRegistry(self._store).delete_pool_profile()
        await purge_history(self._config)
        items = iterate_items(self._store, OPEN_ERASURE_PREFIX)
        pending = {codec.decode(item.value, Erasure).unit async for item in items} - set(units)
        links = (await read_group_links(self._store)).tolist()
        waiting = {group for group, unit in links if unit in pending}
        await self._update_erasures(sorted(set(units) - waiting), stage="done")

    async def _update_erasures(self, units: Sequence[int], **changes: object) -> None:
        for unit in units:
            key = _format_key(OPEN_ERASURE_PREFIX, unit)
            while item := await self._store.get(key):
                new = replace(codec.decode(item.value, Erasure), **{"last_error": None} | changes)
                value = codec.encode(new)
                new_key = _format_key(DONE_ERASURE_PREFIX, unit) if new.stage == "done" else key
                writes = {key: None, new_key: value}
                if value == item.value or await self._store.commit({key: item.revision}, writes):
                    break
