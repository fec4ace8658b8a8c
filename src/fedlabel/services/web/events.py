"""Records a server's requests in the security log, at a rate that a flood cannot raise.

A change or an export is stored before its response. Sign-ins, refusals and rapidly repeated exports
are stored in the background, so that their requests never wait for the store.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from datetime import UTC, datetime
from http import HTTPStatus
from typing import NamedTuple

from msgspec.structs import replace

from fedlabel.core.codec import compute_digest
from fedlabel.core.federation import Federation
from fedlabel.errors import FedlabelError, UnavailableError
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.concurrency import CoalescedRead, TokenBucket, run_periodically
from fedlabel.services.web.documents import convert_time
from fedlabel.services.web.event_counters import REPEAT_SECONDS, EventCounters
from fedlabel.services.web.problems import get_status_code
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import compute_fingerprint
from fedlabel.storage.node.files import get_file_version
from fedlabel.storage.store.command_events import FILE_NAME, read_command_events
from fedlabel.storage.store.event_details import select_details
from fedlabel.storage.store.gateway import StoreFullError
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.security_log import Details, Event, Outcome, SecurityLog

SIGN_IN = "sign_in"
_SINGLE_EVENT_BURST = 20
"""For each account and action. One more event is allowed in each `REPEAT_SECONDS`."""
_SIGN_IN_SECONDS = 12 * 3600.0
_MAX_SIGN_IN_COUNT = 10_000
_FLUSH_SECONDS = 2.0
_EXPIRY_SECONDS = 3600.0
_SHUTDOWN_SECONDS = 0.2

logger = logging.getLogger(__name__)


class Caller(NamedTuple):
    actor: str | None
    role: str | None
    address: str | None = None
    forwarded_for: str | None = None


class EventRecorder:
    """`store` must not be fenced, or an event would be taken for its request's commit."""

    def __init__(
        self, config: NodeConfig, store: Store, get_federation: Callable[[], Federation]
    ) -> None:
        self._get_federation = get_federation
        self._federation_file = config.federation_file
        self._recorded_federation: Federation | None = None
        self._log = SecurityLog(store)
        self._node_name = config.name
        self._clock = create_clock(config.clock_file)
        self._command_file = config.tls.ca_file.with_name(FILE_NAME)
        self._imported_version: object = None
        self._queued_events: list[Event] = []
        self._counters = {is_anonymous: EventCounters() for is_anonymous in (False, True)}
        """Separate, so that an anonymous flood cannot delay the events of accounts."""
        self._single_budgets = defaultdict[tuple[str | None, str], TokenBucket](
            lambda: TokenBucket(1 / REPEAT_SECONDS, "events", _SINGLE_EVENT_BURST)
        )
        self._sign_in_times: dict[tuple[str, Caller], float] = {}
        self._flush = CoalescedRead(self._flush_events)

    def _get_time(self) -> datetime:
        return datetime.fromtimestamp(self._clock(), UTC)

    def _create_event(
        self, caller: Caller, action: str, outcome: Outcome, details: Details
    ) -> Event:
        return Event(
            time=self._get_time(),
            action=action,
            outcome=outcome,
            details=details,
            node=self._node_name,
            **caller._asdict(),
        )

    def _take_budget(self, event: Event) -> bool:
        """Return whether `event` may be stored by itself. If not, it has been counted."""
        if self._single_budgets[event.actor, event.action].try_take_token():
            return True
        self._count_event(event)
        return False

    @contextlib.asynccontextmanager
    async def record_change(
        self, caller: Caller, action: str, details: Details
    ) -> AsyncIterator[None]:
        """Store an event before the block, and its outcome after it, which may extend `details`."""
        event = self._create_event(caller, action, "started", details)
        await self._log.add_events(event)
        try:
            yield
        except FedlabelError as error:
            status = get_status_code(error)
            # A store that did not answer may have applied the change.
            outcome: Outcome = "started" if status == HTTPStatus.SERVICE_UNAVAILABLE else "failed"
            self._queue_event(replace(event, outcome=outcome, status=status))
            raise
        event = replace(event, outcome="succeeded")
        try:
            await self._log.add_events(event)
        except UnavailableError:  # The change has applied, and has its `started` event.
            self._queue_event(event)

    async def record_export(self, caller: Caller, action: str, details: Details) -> None:
        event = self._create_event(caller, action, "succeeded", details)
        if not self._take_budget(event):
            return
        try:
            await self._log.add_events(event)
        except StoreFullError:  # Labels must remain readable.
            self._queue_event(event)

    def record_sign_in(self, caller: Caller, account: Account) -> None:
        """Call it for every request. A token signs in once for each address and 12 hours."""
        key, now = (account.token_hash, caller), time.monotonic()
        if now < self._sign_in_times.get(key, -math.inf) + _SIGN_IN_SECONDS:
            return
        self._sign_in_times[key] = now
        if len(self._sign_in_times) > _MAX_SIGN_IN_COUNT:
            del self._sign_in_times[next(iter(self._sign_in_times))]
        details = select_details({"expires_at": convert_time(account.expires_at)})
        if self._take_budget(event := self._create_event(caller, SIGN_IN, "succeeded", details)):
            self._queue_event(event)

    def record_refusal(
        self, caller: Caller, action: str, error: FedlabelError, details: Details
    ) -> None:
        event = self._create_event(caller, action, "denied", details)
        self._count_event(replace(event, status=get_status_code(error)))

    def _count_event(self, event: Event) -> None:
        if self._counters[event.actor is None].count_event(event):
            self._flush.start_read()

    def _queue_event(self, event: Event) -> None:
        self._queued_events.append(event)
        self._flush.start_read()

    async def _flush_events(self) -> None:
        for counters in self._counters.values():
            self._queued_events += counters.take_due_events(time.monotonic())
        events = self._queued_events.copy()
        await self._log.add_events(*events)
        del self._queued_events[: len(events)]
        await self._import_commands()
        await self._record_federation()
        await self._log.sequence_events()

    async def _record_federation(self) -> None:
        """Cover edits of the installed file. The id keeps restarts from repeating the event."""
        if (federation := self._get_federation()) is self._recorded_federation:
            return
        details: Details = {"fingerprint": compute_fingerprint(federation)}
        event = self._create_event(Caller(None, None), "load_federation", "succeeded", details)
        with contextlib.suppress(OSError):  # Servers keep their last valid file.
            source = self._node_name, details, get_file_version(self._federation_file)
            event = replace(event, id=compute_digest(source).hex()[: len(event.id)])
        await self._log.import_events([event], event.time)
        self._recorded_federation = federation

    async def _import_commands(self) -> None:
        """An unreadable file must not stop the other events."""
        try:
            if (version := get_file_version(self._command_file)) == self._imported_version:
                return
            events = await asyncio.to_thread(read_command_events, self._command_file)
        except FileNotFoundError:
            return
        except OSError as error:
            if self._imported_version != str(error):
                logger.error("commands are missing from the security log: %s", error)
            self._imported_version = str(error)
            return
        await self._log.import_events(events, datetime.now(UTC))
        self._imported_version = version

    async def list_events(self, after: int, limit: int) -> list[Event]:
        """The log includes every change that was acknowledged before this call."""
        with contextlib.suppress(StoreFullError):
            await self._flush.read()
        return await self._log.list_events(after, limit)

    async def _delete_expired(self) -> None:
        await asyncio.sleep(_EXPIRY_SECONDS)
        await self._log.delete_expired(self._get_time())

    async def run_maintenance(self) -> None:
        """Run until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(run_periodically("expiring events", self._delete_expired, 0))
                await run_periodically("writing events", self._flush.read, _FLUSH_SECONDS)
        finally:
            await self._write_remaining_events()

    async def _write_remaining_events(self) -> None:
        for counters in self._counters.values():
            self._queued_events += counters.list_remaining_events()
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_SHUTDOWN_SECONDS):
                await self._log.add_events(*self._queued_events)
