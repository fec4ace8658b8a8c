"""The groups in the site's pool that resemble an example. The list never leaves the site."""

import asyncio
from typing import Annotated

import msgspec
import numpy as np

from fedlabel.errors import InvalidInputError, NotFoundError
from fedlabel.learning.model.defect_search import Example, compute_distances
from fedlabel.services.predictions import read_table
from fedlabel.services.site.api import defects
from fedlabel.services.site.api.exports import check_extractor, get_public_metadata
from fedlabel.services.site.api.services import SiteApi
from fedlabel.services.site.labels.events import AssignmentState
from fedlabel.services.web.bodies import MAX_SMALL_CONTENT_BYTES
from fedlabel.services.web.endpoints import OPERATOR, endpoint
from fedlabel.storage.pool.hashing import hash_unit

Top = Annotated[int, msgspec.Meta(ge=1, le=defects.MIN_SEARCHED_COUNT)]
_CANDIDATES_PER_RESULT = 5
_MAX_EXAMPLE_COUNT = 1000


class SimilarGroup(msgspec.Struct, frozen=True):
    """A group's nearest frame. `label` and `state` are those of the group's assignment."""

    group_id: str | None
    frame_id: str
    distance: float
    label: str | None
    state: AssignmentState | None


class SimilarList(msgspec.Struct, frozen=True):
    """Of several example frames, the least typical one, `example_frame_id`, was searched for."""

    items: list[SimilarGroup]
    next_cursor: None
    example_frame_id: str
    coverage: float
    warnings: list[str]


class SimilarApi(SiteApi):
    @endpoint("GET", "/v1/defects/similar", OPERATOR)
    async def list_similar(
        self, group_id: str = "", frame_id: str = "", top: Top = 100
    ) -> SimilarList:
        """List the `top` other groups that are nearest to a group or a frame of the pool."""
        if bool(group_id) == bool(frame_id):
            raise InvalidInputError("give either group_id or frame_id")
        pool, deadline = self._services.pool, await defects.start_search(self._services)
        if group_id:
            frames = await pool.list_unit_frames(np.array([hash_unit("", group_id)], np.uint64))
        else:
            frames = await pool.find_frames([frame_id])
        if not frames:
            name = "group" if group_id else "frame"
            raise NotFoundError(f"the pool has no {name} {(group_id or frame_id)[:100]!r}")
        features = np.stack([frame.features for frame in frames])
        return await self._search(
            features, [frame.frame_id for frame in frames], top, deadline, frames[0].unit
        )

    @endpoint("POST", "/v1/defects/similar", OPERATOR, write_policy=None)
    async def list_similar_to_file(
        self,
        content: Annotated[bytes, 16 * MAX_SMALL_CONTENT_BYTES],
        top: Top = 100,
        extractor: str = "",
    ) -> SimilarList:
        """List the `top` groups that are nearest to the one pack of a Parquet or CSV file."""
        services, metadata = self._services, get_public_metadata(self._services)
        check_extractor(services, metadata, extractor)

        def read_example() -> tuple[np.ndarray, list[str]]:
            batches = read_table(metadata, services.get_federation().feature_count, content)
            batch = next(batches, None)
            for item in batch.rejections if batch is not None else ():
                raise InvalidInputError(f"row {item.row} is invalid: {item.reason}")
            has_groups = batch and batch.group_ids and len(batch.group_ids.unique()) > 1
            if not batch or has_groups or len(batch) > _MAX_EXAMPLE_COUNT or any(batches):
                raise InvalidInputError(
                    f"the example must be 1 to {_MAX_EXAMPLE_COUNT:,} frames of one group"
                )
            return batch.features, batch.frame_ids.to_pylist()

        examples = await asyncio.to_thread(read_example)
        return await self._search(*examples, top, await defects.start_search(services), None)

    async def _search(
        self,
        examples: np.ndarray,
        frame_ids: list[str],
        top: int,
        deadline: float,
        excluded_unit: int | None,
    ) -> SimilarList:
        services = self._services
        encoder = await defects.get_current_encoder(services)
        index = int(compute_distances(encoder, examples, encoder.centers).argmax())
        example = Example(encoder, examples[index])
        limit = max(_CANDIDATES_PER_RESULT * top, defects.MIN_SEARCHED_COUNT)
        frames, coverage = await defects.search_pool(services, example, limit, deadline)
        frames = [frame for frame in frames if frame.unit != excluded_unit][:top]
        features = np.reshape([frame.features for frame in frames], (-1, encoder.feature_count))
        distances = await asyncio.to_thread(compute_distances, encoder, features, examples[index])
        answers = await defects.read_answers(services, frames)
        items = [
            SimilarGroup(frame.group_id, frame.frame_id, distance, *answer)
            for frame, distance, answer in zip(frames, distances.tolist(), answers, strict=True)
        ]
        warnings = defects.list_coverage_warnings(coverage)
        return SimilarList(items, None, frame_ids[index], coverage, warnings)
