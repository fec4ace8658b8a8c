"""Erases a unit from every disk of a site. Only its hashes and its charges remain.

An erasure is a record in the site store, and every stage is idempotent, so it survives the failure
of any node. It needs each of them to finish, and so the first site server alone drives it.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import Any, Literal, NoReturn

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import FedlabelError, NotFoundError
from fedlabel.services.site.assignments import (
    LAST_ERASURE_KEY,
    Assignment,
    format_assignment_id,
    read_assignments,
    update_assignments,
)
from fedlabel.services.site.held_out import remove_held_out_rows
from fedlabel.services.site.reports import ParticipantStatus
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.services.worker.client.erasure import PoolEraser
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import ABSENT, Store, iterate_items
from fedlabel.storage.store.log_redaction import redact_log
from fedlabel.storage.store.purge import purge_history

_OPEN_PREFIX = "erasures/open/"
_DONE_PREFIX = "erasures/done/"
_POLL_SECONDS = 2.0

ErasureStage = Literal["workers", "servers", "store", "done"]


class Erasure(msgspec.Struct, frozen=True):
    unit: int
    requested_by: str
    requested_at: float
    frame_count: int
    stage: ErasureStage = "workers"
    last_error: str | None = None
    round_index: int | None = None
    """The last round that may have read the frames from the workers."""
    clean_servers: tuple[str, ...] = ()


def _format_key(prefix: str, unit: int) -> str:
    return prefix + format_assignment_id(unit)


def _create_empty_frame(unit: int) -> Frame:
    return Frame(unit, "", np.zeros(0, np.float32))


def _create_tombstone(assignment_id: str, old: Assignment | None) -> Assignment | None:
    """The tombstone keeps the unit from every expert and from every later import."""
    tombstone = Assignment(assignment_id, _create_empty_frame(int(assignment_id, 16)), "erased")
    if old is None:
        return tombstone
    if old.state == "erased":
        return None
    return replace(
        tombstone,
        round_index=old.round_index,
        budget_day=old.budget_day,
        expert=old.expert,
        first_model_version=old.get_earliest_version(),
    )


async def redact_frames(store: Store, units: Collection[int]) -> None:
    """Empty every `Frame` of `units` in the site log."""

    def redact_value(value: Any) -> Any:
        if isinstance(value, list):
            return list(map(redact_value, value))
        if not isinstance(value, dict):
            return value
        if "frame_id" in value and value.get("unit") in units:
            return _create_empty_frame(value["unit"])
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
        get_status: Callable[[], Awaitable[ParticipantStatus]],
    ) -> None:
        self.server_names = sorted({config.name, *(server.name for server in config.servers)})
        self._config = config
        self._store = store
        self._pool = pool
        self._get_status = get_status

    async def start_erasure(self, unit: int, operator: str, now: float) -> Erasure:
        """Durably start erasing `unit`, unless that is under way."""
        key = _format_key(_OPEN_PREFIX, unit)
        while (item := await self._store.get(key)) is None:
            frames = await self._list_frames([unit], await self._pool.locate_frames([unit]))
            if not frames:
                raise NotFoundError("this site holds no frame and no label with that id")
            erasure = Erasure(unit, operator, now, len({frame.frame_id for frame in frames} - {""}))
            if await self._store.commit({key: ABSENT}, {key: codec.encode(erasure)}):
                await self._erase_records([unit], frames)
                return erasure
        return codec.decode(item.value, Erasure)

    async def get_erasure(self, unit: int) -> Erasure:
        keys = [_format_key(prefix, unit) for prefix in (_OPEN_PREFIX, _DONE_PREFIX)]
        for item in filter(None, await self._store.get_many(keys)):
            return codec.decode(item.value, Erasure)
        raise NotFoundError(f"erasure {format_assignment_id(unit)} does not exist at this site")

    async def run_erasures(self) -> NoReturn:
        await run_periodically("an erasure", self._advance_erasures, _POLL_SECONDS)

    async def _advance_erasures(self) -> None:
        stages: dict[ErasureStage, list[Erasure]] = {}
        async for item in iterate_items(self._store, _OPEN_PREFIX):
            erasure = codec.decode(item.value, Erasure)
            stages.setdefault(erasure.stage, []).append(erasure)
        for erasure in stages.pop("servers", []):
            await self._confirm_server(erasure)
        if self._config.name != self.server_names[0]:
            return
        for stage, erasures in stages.items():
            units = [erasure.unit for erasure in erasures]
            try:
                await (self._clean_workers if stage == "workers" else self._clean_store)(units)
            except FedlabelError as error:
                await self._update_erasures(units, last_error=str(error))

    async def _list_frames(
        self, units: Sequence[int], files: dict[str, list[Frame]]
    ) -> list[Frame]:
        assignments = await read_assignments(self._store, list(map(format_assignment_id, units)))
        pool_frames = [frame for frames in files.values() for frame in frames]
        return pool_frames + [assignment.frame for assignment in assignments]

    async def _erase_records(self, units: Sequence[int], frames: Sequence[Frame]) -> None:
        await remove_held_out_rows(self._store, frames)
        assignment_ids = list(map(format_assignment_id, units))
        await update_assignments(self._store, assignment_ids, _create_tombstone)
        await self._store.commit({}, {LAST_ERASURE_KEY: b""})

    async def _clean_workers(self, units: Sequence[int]) -> None:
        files = await self._pool.locate_frames(units)
        await self._erase_records(units, await self._list_frames(units, files))
        if files:
            await self._pool.rewrite_files(list(files), units)
            await self._update_erasures(units, last_error=None)
            return
        round_index = (await self._get_status()).round_index
        await self._update_erasures(units, stage="servers", round_index=round_index)

    async def _confirm_server(self, erasure: Erasure) -> None:
        """Record that this server holds no frame of the unit, and can log none any more."""
        status = await self._get_status()
        if status.is_round_open and status.round_index == erasure.round_index:
            return
        if not await asyncio.to_thread(self._pool.has_hinted_frames, erasure.unit):
            # A confirmation that a concurrent one overwrites is repeated in the next pass.
            names = tuple(sorted({*erasure.clean_servers, self._config.name}))
            stage = "store" if set(names) >= set(self.server_names) else "servers"
            await self._update_erasures([erasure.unit], stage=stage, clean_servers=names)

    async def _clean_store(self, units: Sequence[int]) -> None:
        await redact_frames(self._store, set(units))
        await purge_history(self._config)
        await self._update_erasures(units, stage="done")

    async def _update_erasures(self, units: Sequence[int], **changes: object) -> None:
        for unit in units:
            key = _format_key(_OPEN_PREFIX, unit)
            while item := await self._store.get(key):
                new = replace(codec.decode(item.value, Erasure), **{"last_error": None} | changes)
                value = codec.encode(new)
                new_key = _format_key(_DONE_PREFIX, unit) if new.stage == "done" else key
                writes = {key: None, new_key: value}
                if value == item.value or await self._store.commit({key: item.revision}, writes):
                    break
