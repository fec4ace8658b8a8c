"""An operator's view of labels with their features and history, and corrections."""

from datetime import datetime

import msgspec
from msgspec.structs import asdict

from fedlabel.services.site.api.labels import AssignmentItem, describe_assignment
from fedlabel.services.site.api.services import SiteApi
from fedlabel.services.site.label_cutoffs import is_former_label_pending
from fedlabel.services.site.labels.corrections import (
    Correction,
    Training,
    classify_training,
    correct_label,
)
from fedlabel.services.site.labels.events import Assignment, AssignmentState
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.documents import convert_time
from fedlabel.services.web.endpoints import (
    MAX_PAGE_SIZE,
    OPERATOR,
    AssignmentId,
    Cursor,
    Page,
    PageSize,
    endpoint,
)
from fedlabel.services.web.fencing import get_request_fence

_TRAINING_MESSAGES: dict[Training, str] = {
    "full": "The next training round uses the corrected label.",
    "partial": (
        "The next training round uses the corrected label with the privacy budget that the former "
        "label has left. Published versions keep the former label's effect."
    ),
    "none": (
        "The correction is saved, but no model will learn from it: the unit has no privacy budget "
        "left. Published versions keep the former label's effect."
    ),
}
_LATE_MESSAGE = (
    "A round had started before this correction. If it publishes a version, that version is "
    "trained on the former label, and the corrected label gets the rest of the privacy budget."
)


class HistoryItem(msgspec.Struct, frozen=True):
    """An answer that the operator `replaced_by` has corrected."""

    state: AssignmentState
    label: str | None
    note: str | None
    first_model_version: int | None
    replaced_by: str
    replaced_at: datetime | None


class AssignmentDetail(AssignmentItem, frozen=True):
    """`history` is oldest first. `features` is empty if the site no longer has them."""

    features: list[float]
    captured_at: datetime | None
    history: list[HistoryItem]


class CorrectionRequest(msgspec.Struct, frozen=True):
    label: str


class CorrectionResult(AssignmentDetail, frozen=True):
    """`training` tells how much of its privacy budget the unit has left for the new label."""

    training: Training
    message: str


class CorrectionApi(SiteApi):
    @endpoint("GET", "/v1/assignments/{assignment_id}", OPERATOR)
    async def get_assignment(self, assignment_id: AssignmentId) -> AssignmentDetail:
        """Return an assignment or an imported label, with its features and its history."""
        assignment = await self._services.queue.get_assignment(assignment_id)
        return self._describe_detail(assignment, await self._services.list_label_classes())

    @endpoint("GET", "/v1/labeled-frames", OPERATOR)
    async def list_labeled_frames(
        self, cursor: Cursor = "", limit: PageSize = MAX_PAGE_SIZE
    ) -> Page[AssignmentDetail]:
        """List the saved and the imported labels, with their features and their history."""
        await self._services.participant.log.refresh()  # 503 until an upgrade has copied features.
        assignments, next_cursor = await self._services.queue.list_labels(cursor, limit)
        classes = await self._services.list_label_classes()
        return Page([self._describe_detail(item, classes) for item in assignments], next_cursor)

    @endpoint("POST", "/v1/labels/{assignment_id}/corrections", OPERATOR)
    async def correct_label(
        self, account: Account, assignment_id: AssignmentId, body: CorrectionRequest
    ) -> CorrectionResult:
        """Replace any answer by a class, and keep the former answer. A repeat changes nothing."""
        services = self._services
        await services.participant.wait_for_punctual_round(until_tick=True)
        federation = services.get_federation()
        label = federation.get_class_index(body.label)
        correction = Correction(assignment_id, label, account.name, services.clock())
        get_request_fence().include_scope("labels", assignment_id)
        if get_request_fence().is_repeat:
            corrected = await services.queue.confirm_assignment(assignment_id)
        else:
            await services.guard_label(federation, label)
            corrected = await correct_label(services.store, correction)
        state = await services.participant.log.refresh()
        training = classify_training(corrected, state.ledger.labels)
        message = _TRAINING_MESSAGES[training]
        if training != "none" and await is_former_label_pending(
            services.store, state, services.participant.name, corrected
        ):
            training, message = "partial", _LATE_MESSAGE
        if version := corrected.first_model_version:
            message = f"The label is unchanged. Model version {version} already includes it."
        detail = asdict(self._describe_detail(corrected, federation.classes))
        return CorrectionResult(**detail, training=training, message=message)

    def _describe_detail(
        self, assignment: Assignment, classes: tuple[str, ...]
    ) -> AssignmentDetail:
        history = [
            HistoryItem(
                former.state,
                None if former.label is None else classes[former.label],
                former.note,
                former.first_model_version,
                former.replaced_by,
                convert_time(former.replaced_at),
            )
            for former in assignment.history
        ]
        return AssignmentDetail(
            **asdict(describe_assignment(assignment, classes)),
            features=assignment.frame.features.tolist(),
            captured_at=convert_time(assignment.frame.captured_at),
            history=history,
        )
