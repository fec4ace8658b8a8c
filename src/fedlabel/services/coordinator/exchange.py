"""Sends one request to every site and retries until all have answered."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from fedlabel.errors import UnavailableError
from fedlabel.services.protocol.entries import Entry, Step, get_vector_length
from fedlabel.services.protocol.messages import Reply, Request, SiteLink, StepRequest, SyncRequest
from fedlabel.services.protocol.state import PublicState
from fedlabel.storage.store.log import ReplicatedLog

_FIRST_RETRY_SECONDS = 0.01
_MAX_RETRY_SECONDS = 0.25
_MAX_REPLY_AGE_SECONDS = 10
# Every step needs every site, so a member lacks at most an unanswered step and a closing entry.
MAX_MISSING_ENTRY_COUNT = 2


class Exchange:
    def __init__(
        self,
        link: SiteLink,
        log: ReplicatedLog[PublicState, Entry],
        state: PublicState,
        site_names: Sequence[str],
        request: Request,
    ) -> None:
        self._state = state
        self.waiting_for = dict.fromkeys(site_names, "pending")
        """The sites that have not answered, with the last status of each."""
        self._link = link
        self._log = log
        self._request = request

    async def collect_replies(self) -> list[Reply]:
        site_names = list(self.waiting_for)
        replies = await self._call_waiting_sites()
        times = [reply.time for reply in replies]
        if max(times) - min(times) <= _MAX_REPLY_AGE_SECONDS:
            return replies
        # After a long wait for one site, the early replies no longer tell the budget day.
        self.waiting_for.update(dict.fromkeys(site_names, "pending"))
        return await self._call_waiting_sites()

    async def _call_waiting_sites(self) -> list[Reply]:
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(self._call_until_answered(name)) for name in self.waiting_for
            ]
        return [task.result() for task in tasks]

    async def _call_until_answered(self, site_name: str) -> Reply:
        delay_seconds = _FIRST_RETRY_SECONDS
        while True:
            try:
                reply = await self.call_site(site_name)
                if reply.status == "ok" and reply.vector.shape == (self._get_reply_length(),):
                    del self.waiting_for[site_name]
                    return reply
                self.waiting_for[site_name] = reply.status
            except UnavailableError:
                self.waiting_for[site_name] = "unreachable"
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)

    async def call_site(self, site_name: str) -> Reply:
        request = self._request
        reply = await self._link.call(site_name, request)
        if isinstance(request, SyncRequest) and reply.status in ("behind", "restored"):
            end_index = self._state.next_index
            start_index = max(reply.next_index, end_index - MAX_MISSING_ENTRY_COUNT, 0)
            entries = [entry async for entry in self._log.read_records(start_index, end_index)]
            request = replace(request, entries=entries, public_state=self._state)
            reply = await self._link.call(site_name, request)
        return reply

    def _get_reply_length(self) -> int:
        action = self._request.entry.action if isinstance(self._request, StepRequest) else None
        return get_vector_length(action.query) if isinstance(action, Step) else 0
