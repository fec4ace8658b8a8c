"""Sends one request to every site and retries until all have answered or may be omitted."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from fedlabel.core.entries import LearnerStepQuery
from fedlabel.core.federation import Federation
from fedlabel.core.messages import (
    FIRST_VERSIONS,
    Proposal,
    Reply,
    Request,
    SignedReply,
    SiteLink,
    Snapshot,
    StepRequest,
    SyncRequest,
    Versions,
)
from fedlabel.core.replies import is_signed_by, summarize_reply
from fedlabel.core.state import PublicState
from fedlabel.core.validation import list_clock_outliers
from fedlabel.errors import UnavailableError
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.protocol.timings import ExchangeTiming, describe_request, log_timing
from fedlabel.storage.node.timeline import take_activity_seconds
from fedlabel.storage.store.log import ReplicatedLog

_FIRST_RETRY_SECONDS = 0.01
_MAX_RETRY_SECONDS = 0.25
_CLOCK_RETRY_SECONDS = 1.0
_MAX_REPLY_AGE_SECONDS = 10
_OMISSION_POLL_SECONDS = 0.2
_PROGRESS_STATUSES = ("pending", "behind", "restored")
"""Those of a site that may only need time, or another member's signature for its snapshot."""
# Every step needs every site, so a member lacks at most an unanswered step and a closing entry.
MAX_MISSING_ENTRY_COUNT = 2


class Exchange:
    """It records the versions that each site reports in `site_versions`.

    With `signers`, it accepts only replies that have their signature over `get_context()`. So the
    log never holds an entry that the sites would refuse even together with an abort.
    """

    def __init__(
        self,
        link: SiteLink,
        log: ReplicatedLog[PublicState, Proposal],
        models: ModelRegistry,
        state: PublicState,
        site_names: Sequence[str],
        request: Request,
        site_versions: dict[str, Versions | None],
        signers: Federation | None = None,
        get_context: Callable[[], bytes] = bytes,
    ) -> None:
        self.waiting_for = dict.fromkeys(site_names, "pending")
        """The sites that have not answered, with the last status of each."""
        self.omitted_sites: dict[str, str] = {}
        """Those of them without which the exchange has ended."""
        self.signed_replies: dict[str, SignedReply] = {}
        self._signers = {site.name: site for site in signers.members} if signers else {}
        self._get_context = get_context
        self._site_names = site_names
        self._state = state
        self._link = link
        self._log = log
        self._models = models
        self.request = request
        self._site_versions = site_versions
        self._replies: dict[str, Reply] = {}
        self._reply_times: dict[str, float] = {}

    async def collect_replies(
        self, can_omit: Callable[[str], bool], timeout_seconds: float
    ) -> dict[str, Reply]:
        """Return the replies in the order of their arrival.

        It ends early if all missing sites `can_omit`, and each has failed or timed out.
        """
        start_time, seconds = time.time(), take_activity_seconds()
        call_all_sites = partial(self._call_all_sites, can_omit, timeout_seconds)
        await call_all_sites(self.waiting_for)
        times = [reply.time for reply in self._replies.values()] or [0]
        sets_time = not isinstance(self._state.pending_query, LearnerStepQuery)
        is_stale = sets_time and max(times) - min(times) > _MAX_REPLY_AGE_SECONDS
        if is_stale and not self.omitted_sites:
            # After a long wait for one site, the early replies no longer tell the time.
            await call_all_sites(self.waiting_for)
        while not self.omitted_sites and (outliers := self._list_clock_outliers()):
            self.waiting_for.update(dict.fromkeys(outliers, "invalid_time"))
            if all(map(can_omit, outliers)):
                self.omitted_sites = dict.fromkeys(outliers, "invalid_time")
            else:
                await asyncio.sleep(_CLOCK_RETRY_SECONDS)
                await call_all_sites({})
        self.waiting_for.clear()
        take_activity_seconds()  # Discards the polls during the exchange.
        name, entry_count = describe_request(self.request), self._state.next_index
        log_timing(ExchangeTiming(name, entry_count, start_time, self._reply_times, seconds))
        return self._replies

    async def call_site(self, site_name: str, request: Request | None = None) -> Reply:
        request = request or self.request
        reply = await self._link.call(site_name, request)
        if reply.versions != request.versions:  # Release 0.1.0 does not compare them.
            reply = replace(reply, status="version_mismatch")
        is_ahead = reply.status == "behind" and reply.next_index > self._state.next_index
        if is_ahead and (await self._log.refresh()).next_index >= reply.next_index:
            return reply  # The site would take an outdated snapshot for a rollback of this store.
        if isinstance(request, SyncRequest) and reply.status in ("behind", "restored"):
            snapshot = Snapshot(self._state, dict(self._replies))
            if reply.status == "restored":
                if request.restore_id:
                    return reply
                replies = await self._collect_attestations(site_name, request, reply.restore_id)
                first_version = await self._models.find_first_version(site_name)
                snapshot = Snapshot(self._state, replies, first_version)
            end_index = self._state.next_index
            start_index = max(
                reply.next_index, end_index - MAX_MISSING_ENTRY_COUNT, self._state.first_index
            )
            proposals = await self._log.list_retained_records(start_index, end_index)
            request = replace(request, proposals=proposals, snapshot=snapshot)
            reply = await self._link.call(site_name, request)
        self._site_versions[site_name] = reply.versions or FIRST_VERSIONS
        return reply

    async def _collect_attestations(
        self, site_name: str, request: SyncRequest, restore_id: bytes
    ) -> dict[str, Reply]:
        """Ask the other members to sign the head of the log for a restored site.

        One signature suffices, so an optional site, which may hang, is asked only without one.
        """
        replies: dict[str, Reply] = {}

        async def request_attestation(name: str) -> None:
            with contextlib.suppress(UnavailableError):
                replies[name] = await self.call_site(name, replace(request, restore_id=restore_id))

        names = set(self._site_names or self._state.get_federation().site_names) - {site_name}
        members = file.members if (file := self._state.federation_file) else ()
        optional_names = {site.name for site in members if site.is_optional}
        for group in names - optional_names, names & optional_names:
            if not any(reply.status == "ok" for reply in replies.values()):
                await asyncio.gather(*map(request_attestation, sorted(group)))
        return replies

    def _list_clock_outliers(self) -> list[str]:
        opening = self.request.opening if isinstance(self.request, SyncRequest) else None
        times = {name: reply.time for name, reply in self._replies.items()}
        return list_clock_outliers(self._state, opening, times) if opening else []

    async def _call_all_sites(
        self, can_omit: Callable[[str], bool], timeout_seconds: float, reasons: dict[str, str]
    ) -> None:
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + timeout_seconds
        reasons.update(dict.fromkeys(self._site_names, "pending"))
        async with asyncio.TaskGroup() as group:
            tasks = {
                name: group.create_task(self._call_until_answered(name, reasons))
                for name in self._site_names
            }
            await asyncio.sleep(0)  # A site that is not connected fails at once.
            while reasons:
                statuses = {name: self.waiting_for.get(name, "pending") for name in reasons}
                names = [name for name in reasons if statuses[name] in _PROGRESS_STATUSES]
                if get_time() > deadline:
                    statuses, names = statuses | dict.fromkeys(names, "overdue"), []
                if not (names := names or [name for name in reasons if not can_omit(name)]):
                    self.omitted_sites = statuses
                    break
                await asyncio.wait([tasks[names[-1]]], timeout=_OMISSION_POLL_SECONDS)
            for task in tasks.values():
                task.cancel()

    async def _call_until_answered(self, site_name: str, reasons: dict[str, str]) -> None:
        delay_seconds = _FIRST_RETRY_SECONDS
        while True:
            try:
                reply = await self.call_site(site_name)
                if (status := self._accept_reply(site_name, reply)) == "ok":
                    del reasons[site_name]
                    return
                self.waiting_for[site_name] = status
            except UnavailableError:
                self.waiting_for[site_name] = "unreachable"
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)

    def _accept_reply(self, site_name: str, reply: Reply) -> str:
        """Record `reply` if it is valid, and return its status."""
        if reply.status != "ok":
            return reply.status
        query = self._state.pending_query if isinstance(self.request, StepRequest) else None
        if reply.vector.shape != (query.get_length() if query else 0,):
            return "invalid_reply"
        signed, signer = summarize_reply(reply), self._signers.get(site_name)
        if signer and not is_signed_by(signed, self._get_context(), signer):
            return "invalid_reply"
        self._replies[site_name], self._reply_times[site_name] = reply, time.time()
        self.signed_replies[site_name] = signed
        return "ok"
