"""Experts' answers, and the lists of assignments and labels."""

from datetime import date
from typing import Annotated

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.labels.corrections import find_answers
from fedlabel.services.site.labels.events import Assignment, AssignmentState
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.documents import convert_day
from fedlabel.services.web.endpoints import (
    EXPERT,
    MAX_PAGE_SIZE,
    OPERATOR,
    AssignmentId,
    Cursor,
    Page,
    PageSize,
    endpoint,
)
from fedlabel.services.web.fencing import get_request_fence


class LabelRequest(msgspec.Struct, frozen=True):
    """`label` is a class name, or null if the frame cannot be labeled.

    A null `label` with `other_defect` reports a defect that no class describes, with a `note`.
    """

    label: str | None
    replace: bool = False
    other_defect: bool = False
    note: Annotated[str, msgspec.Meta(max_length=1000)] | None = None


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
    note: str | None
    correction_count: int
    weight: float
    """In the shared model: 1, or 1/256 for a filler."""
    draw_probability: float | None
    """With which its draw gave the group a slot."""
    draw_score: float | None
    """The frame's probability of any defect under the latest version before that draw."""


class LabelApi:
    def __init__(self, services: SiteServices) -> None:
        self._queue = services.queue
        self._log = services.participant.log
        self._store = services.store
        self._clock = services.clock
        self._guard_label = services.guard_label
        self._get_federation = services.get_federation
        self._list_label_classes = services.list_label_classes

    @endpoint("PUT", "/v1/labels/{assignment_id}", EXPERT, unrecorded_roles=EXPERT)
    async def save_label(
        self, account: Account, assignment_id: AssignmentId, body: LabelRequest
    ) -> AssignmentItem:
        """Durably save a label.

        A repeat succeeds. A different label gives 409, unless `replace` is sent before a round has
        used the saved one.
        """
        federation, expert, now = self._get_federation(), account.name, self._clock()
        fence = get_request_fence()
        if body.replace:
            # An operator's abandoned correction must not undo it.
            fence.include_scope("labels", assignment_id)
        if fence.is_repeat:
            saved = await self._queue.confirm_assignment(assignment_id)
        elif body.other_defect:
            if body.label is not None:
                raise InvalidInputError(f"other_defect needs a null label, not {body.label!r}")
            note = body.note or None
            saved = await self._queue.save_other_defect(
                assignment_id, expert, note, body.replace, now
            )
        elif body.note:
            raise InvalidInputError('a note is stored only with "other_defect": true')
        else:
            label = None if body.label is None else federation.get_class_index(body.label)
            await self._guard_label(federation, label)
            saved = await self._queue.save_label(assignment_id, expert, label, body.replace, now)
        return describe_assignment(saved, federation.classes)

    @endpoint("GET", "/v1/assignments", OPERATOR)
    async def list_assignments(
        self, cursor: Cursor = "", limit: PageSize = MAX_PAGE_SIZE
    ) -> Page[AssignmentItem]:
        """List the frames that rounds have picked at this site."""
        return await self._create_page(*await self._queue.list_assignments(cursor, limit))

    @endpoint("GET", "/v1/labels", OPERATOR)
    async def list_labels(
        self,
        cursor: Cursor = "",
        limit: PageSize = MAX_PAGE_SIZE,
        frame_id: str = "",
        group_id: str = "",
    ) -> Page[AssignmentItem]:
        """List the saved and the imported labels.

        With `frame_id` or `group_id`, return the answer for that frame or group, in any state.
        """
        if frame_id or group_id:
            return await self._create_page(
                await find_answers(self._store, frame_id, group_id), None
            )
        return await self._create_page(*await self._queue.list_labels(cursor, limit))

    @endpoint("GET", "/v1/reviews", OPERATOR)
    async def list_reviews(
        self, cursor: Cursor = "", limit: PageSize = MAX_PAGE_SIZE
    ) -> Page[AssignmentItem]:
        """List the answers of "other defect". A correction removes one from the list."""
        return await self._create_page(*await self._queue.list_reviews(cursor, limit))

    async def _create_page(
        self, assignments: list[Assignment], next_cursor: str | None
    ) -> Page[AssignmentItem]:
        classes = await self._list_label_classes()
        # Only the ledger has the weights that a migration gave to the picks of an earlier release.
        units = np.array([item.frame.unit for item in assignments], np.uint64)
        weights = self._log.state.ledger.reduced_weights.get_weights(units).tolist()
        items = [
            describe_assignment(replace(item, weight=min(item.weight, weight)), classes)
            for item, weight in zip(assignments, weights, strict=True)
        ]
        return Page(items, next_cursor)


def describe_assignment(assignment: Assignment, classes: tuple[str, ...]) -> AssignmentItem:
    if (assignment.label or 0) >= len(classes):
        raise ConflictError(
            f"this server's federation file lacks class {assignment.label}, which a stored label "
            "has; install the current file on all of the site's hosts"
        )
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
        note=assignment.note,
        correction_count=len(assignment.history),
        weight=assignment.weight / FULL_WEIGHT,
        draw_probability=chance.probability if (chance := assignment.frame.chance) else None,
        draw_score=chance.score if chance else None,
    )
