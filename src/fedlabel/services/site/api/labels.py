"""Claims, labels and their lists."""

import asyncio
from datetime import date
from pathlib import Path
from typing import Annotated

import msgspec

from fedlabel.errors import ForbiddenError, InvalidInputError, NotFoundError
from fedlabel.services.site.api.images import find_image, read_image
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.assignments import Assignment, AssignmentState
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.documents import convert_day
from fedlabel.services.web.endpoints import (
    EXPERT,
    MAX_PAGE_SIZE,
    OPERATOR,
    Cursor,
    Download,
    Page,
    PageSize,
    endpoint,
)

AssignmentId = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]


class Claim(msgspec.Struct, frozen=True, omit_defaults=True):
    """`image_url` is relative to any replica, and needs the same token as the claim."""

    assignment_id: str
    frame_id: str
    features: list[float]
    classes: tuple[str, ...]
    image_url: str | None = None


class LabelRequest(msgspec.Struct, frozen=True):
    """`label` is a class name, or null if the frame cannot be labeled."""

    label: str | None
    replace: bool = False


class AssignmentItem(msgspec.Struct, frozen=True):
    """An imported label has no `round_index`, `budget_day` or `expert`."""

    assignment_id: str
    frame_id: str
    group_id: str | None
    round_index: int | None
    budget_day: date | None
    state: AssignmentState
    expert: str | None
    label: str | None
    first_model_version: int | None


class LabelApi:
    def __init__(self, services: SiteServices) -> None:
        self._queue = services.queue
        self._store = services.store
        self._get_federation = services.get_federation
        self._image_directory = services.config.image_directory

    @endpoint("POST", "/v1/claims", EXPERT)
    async def claim_assignment(self, account: Account) -> Claim | None:
        """Return the expert's open assignment, or else a new one, or 204 if there is none."""
        assignment = await self._queue.claim(account.name)
        if assignment is None:
            return None
        await self._store.verify_watermarks()  # Witnesses must know the claim before the expert.
        image_url = f"/v1/assignments/{assignment.assignment_id}/image"
        return Claim(
            assignment.assignment_id,
            assignment.frame.frame_id,
            assignment.frame.features.tolist(),
            self._get_federation().classes,
            image_url if await self._find_image(assignment) else None,
        )

    @endpoint("GET", "/v1/assignments/{assignment_id}/image", EXPERT, download_type="image/*")
    async def get_image(self, account: Account, assignment_id: AssignmentId) -> Download:
        """Return the image of a frame that this expert has claimed."""
        assignment = await self._queue.get_assignment(assignment_id)
        if assignment.expert != account.name:
            raise ForbiddenError(f"assignment {assignment_id} is not claimed by this expert")
        path = await self._find_image(assignment)
        if path is None:
            raise NotFoundError("the frame has no image in the site's image_directory")
        return await asyncio.to_thread(read_image, path)

    @endpoint("PUT", "/v1/labels/{assignment_id}", EXPERT)
    async def save_label(
        self, account: Account, assignment_id: AssignmentId, body: LabelRequest
    ) -> AssignmentItem:
        """Durably save a label.

        A repeat succeeds. A different label gives 409, unless `replace` is sent before a round has
        used the saved one.
        """
        classes = self._get_federation().classes
        if body.label is not None and body.label not in classes:
            raise InvalidInputError(f"label {body.label!r} is not one of {list(classes)} or null")
        label = None if body.label is None else classes.index(body.label)
        saved = await self._queue.save_label(assignment_id, account.name, label, body.replace)
        return _describe_assignment(saved, classes)

    @endpoint("GET", "/v1/assignments", OPERATOR)
    async def list_assignments(
        self, cursor: Cursor = "", limit: PageSize = MAX_PAGE_SIZE
    ) -> Page[AssignmentItem]:
        """List the frames that rounds have picked at this site."""
        return self._create_page(*await self._queue.list_assignments(cursor, limit))

    @endpoint("GET", "/v1/labels", OPERATOR)
    async def list_labels(
        self, cursor: Cursor = "", limit: PageSize = MAX_PAGE_SIZE
    ) -> Page[AssignmentItem]:
        """List the saved and the imported labels."""
        return self._create_page(*await self._queue.list_labels(cursor, limit))

    def _create_page(
        self, assignments: list[Assignment], next_cursor: str | None
    ) -> Page[AssignmentItem]:
        classes = self._get_federation().classes
        return Page([_describe_assignment(item, classes) for item in assignments], next_cursor)

    async def _find_image(self, assignment: Assignment) -> Path | None:
        image_uri = assignment.frame.image_uri
        if self._image_directory is None or image_uri is None:
            return None
        return await asyncio.to_thread(find_image, self._image_directory, image_uri)


def _describe_assignment(assignment: Assignment, classes: tuple[str, ...]) -> AssignmentItem:
    return AssignmentItem(
        assignment_id=assignment.assignment_id,
        frame_id=assignment.frame.frame_id,
        group_id=assignment.frame.group_id,
        round_index=assignment.round_index,
        budget_day=convert_day(assignment.budget_day),
        state=assignment.state,
        expert=assignment.expert,
        label=None if assignment.label is None else classes[assignment.label],
        first_model_version=assignment.first_model_version,
    )
