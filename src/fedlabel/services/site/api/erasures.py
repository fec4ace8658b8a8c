"""Erasure of a group, or of a frame without a group."""

import contextlib
import functools
from datetime import datetime
from typing import Annotated

import msgspec
import numpy as np

from fedlabel.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedlabel.services.site.api.services import SiteApi
from fedlabel.services.site.erasure import Erasure, ErasureStage
from fedlabel.services.site.evaluation.held_out import HeldOutSet, read_held_out
from fedlabel.services.site.labels.assignments import find_by_frame_ids, read_assignments
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.documents import convert_time
from fedlabel.services.web.endpoints import OPERATOR, endpoint
from fedlabel.services.worker.erased_units import list_erased_units
from fedlabel.services.worker.frame_registry import read_frame_index
from fedlabel.storage.pool.frame_index import hash_frame_ids
from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.pool.hashing import hash_unit, hash_vectors
from fedlabel.storage.pool.lookup import Probe

ErasureId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{16}$")]


class ErasureRequest(msgspec.Struct, frozen=True):
    """Exactly one id. `frame_id` is for a frame that has no group."""

    group_id: str = ""
    frame_id: str = ""


class ErasureItem(msgspec.Struct, frozen=True):
    """`stage` names the nodes that the erasure waits for. `last_error` tells why it has stalled.

    `first_model_version` is the first version that was trained on the unit's label, if any was.
    """

    erasure_id: str
    stage: ErasureStage
    last_error: str | None
    frame_count: int
    first_model_version: int | None
    requested_by: str
    requested_at: datetime | None


class ErasureApi(SiteApi):
    @endpoint("POST", "/v1/erasures", OPERATOR)
    async def start_erasure(self, account: Account, body: ErasureRequest) -> ErasureItem:
        """Start erasing a group's frames and label from every disk of the site, for good."""
        if bool(body.group_id) == bool(body.frame_id):
            raise InvalidInputError("give either a group_id or a frame_id")
        unit, now = hash_unit(body.frame_id, body.group_id), self._services.clock()
        if body.frame_id:
            await self._check_ungrouped_frame(body.frame_id, unit)
        check_test_frames = functools.partial(self._check_test_frames, unit)
        return await self._describe_erasure(
            await self._services.eraser.start_erasure(unit, account.name, now, check_test_frames)
        )

    @endpoint("GET", "/v1/erasures/{erasure_id}", OPERATOR, unrecorded_roles=OPERATOR)
    async def get_erasure(self, erasure_id: ErasureId) -> ErasureItem:
        """Return an erasure. It is complete once its `stage` is `done`."""
        return await self._describe_erasure(
            await self._services.eraser.get_erasure(int(erasure_id, 16))
        )

    async def _check_ungrouped_frame(self, frame_id: str, unit: int) -> None:
        """Raise if the site holds `frame_id` outside `unit`, or if an unreachable shard may."""
        frames, is_complete = await self._services.pool.find_reachable_frames([frame_id])
        if not frames:
            assignments = await find_by_frame_ids(self._services.store, {frame_id})
            assignments = assignments or await self._find_indexed_assignments(
                hash_frame_ids([frame_id])
            )
            frames = [assignment.frame for assignment in assignments]
        if not frames and not is_complete:
            with contextlib.suppress(NotFoundError):
                await self._services.eraser.get_erasure(unit)
                return  # The first request for `unit` passed this check.
            raise UnavailableError(
                f"nothing was erased, because frame_id {frame_id!r} may belong to a group in an "
                "unreachable shard; start the site's workers and repeat the erasure"
            )
        if frames and all(frame.unit != unit for frame in frames):
            group = f"group {frames[0].group_id!r}" if frames[0].group_id else "a group"
            raise ConflictError(
                f"nothing was erased, because frame_id {frame_id!r} belongs to {group}; "
                "erase the whole group by its group_id"
            )
        if not frames:
            await self._check_ungrouped_test_row(frame_id, unit)

    async def _check_ungrouped_test_row(self, frame_id: str, unit: int) -> None:
        """Raise if a present or replaced test file has `frame_id` in a group that is not erased."""
        store = self._services.store
        rows = (await read_held_out(store)).index_rows()
        _, units = rows.find_units(hash_frame_ids([frame_id]))
        if len(units) and units[0] != unit and units[0] not in await list_erased_units(store):
            raise ConflictError(
                f"nothing was erased, because frame_id {frame_id!r} belongs to a group in a test "
                "file; erase the whole group by its group_id"
            )

    async def _check_test_frames(self, unit: int, rows: HeldOutSet) -> None:
        """Raise if the site holds a frame of `rows` outside `unit`, or a shard is unreachable."""
        pool, vectors = self._services.pool, np.unique(hash_vectors(rows.features))
        frames, is_complete = await pool.find_reachable_frames(rows.frame_ids)
        if is_complete and not frames:
            is_uploaded = (await pool.probe_hashes(Probe(vectors, NO_HASHES))).is_known
            if is_uploaded.any():
                frames, is_complete = await pool.find_frames_by_vector(vectors[is_uploaded])
        assignments = await find_by_frame_ids(self._services.store, set(rows.frame_ids))
        fingerprints = np.concatenate([hash_frame_ids(rows.frame_ids), vectors])
        assignments += await self._find_indexed_assignments(fingerprints)
        for frame in [*frames, *(item.frame for item in assignments if item.state != "erased")]:
            if frame.unit != unit:
                field = "group_id" if frame.group_id else "frame_id"
                raise ConflictError(
                    "nothing was erased, because only the test file uses that id, and the "
                    f"site holds its frames in another unit; erase {field} "
                    f"{frame.group_id or frame.frame_id!r} first, and then repeat this erasure "
                    "for any remaining test rows"
                )
        if not is_complete:
            raise UnavailableError(
                "nothing was erased, because the test rows of that id may belong to another group "
                "in an unreachable shard; start the site's workers and repeat the erasure"
            )

    async def _find_indexed_assignments(self, fingerprints: np.ndarray) -> list[Assignment]:
        """An import stores one frame of a group, and only indexes the others."""
        store = self._services.store
        _, units = (await read_frame_index(store)).find_units(fingerprints)
        assignments = await read_assignments(store, list(map(format_assignment_id, units.tolist())))
        return [assignment for assignment in assignments if assignment.state != "erased"]

    async def _describe_erasure(self, erasure: Erasure) -> ErasureItem:
        erasure_id = format_assignment_id(erasure.unit)
        assignments = await read_assignments(self._services.store, [erasure_id])
        return ErasureItem(
            erasure_id,
            erasure.stage,
            erasure.last_error,
            erasure.frame_count,
            assignments[0].get_earliest_version() if assignments else None,
            erasure.requested_by,
            convert_time(erasure.requested_at),
        )
