"""Reading the security log."""

from typing import Annotated

import msgspec

from fedlabel.services.web.endpoints import MAX_PAGE_SIZE, OPERATOR, Page, PageSize, endpoint
from fedlabel.services.web.events import EventRecorder
from fedlabel.storage.store.security_log import Event

SequenceNumber = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class EventApi:
    def __init__(self, recorder: EventRecorder) -> None:
        self._recorder = recorder

    @endpoint("GET", "/v1/events", OPERATOR, unrecorded_roles=OPERATOR)
    async def list_events(
        self, cursor: SequenceNumber = 0, limit: PageSize = MAX_PAGE_SIZE
    ) -> Page[Event]:
        """List this organization's security log, oldest first.

        To follow the log, pass the `sequence` of the last event that you have as `cursor`.
        """
        events = await self._recorder.list_events(cursor, limit + 1)
        next_cursor = str(events[limit - 1].sequence) if len(events) > limit else None
        return Page(events[:limit], next_cursor)
