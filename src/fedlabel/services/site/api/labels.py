"""Claims, labels and their lists."""

from datetime import date

import msgspec

from fedlabel.errors import InvalidInputError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.assignments import Assignment, AssignmentState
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
        self._get_federation = services.get_federation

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
