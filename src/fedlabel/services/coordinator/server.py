"""The coordinator process. It holds no state that the alliance store does not."""

import asyncio
import contextlib
from pathlib import Path
from typing import TextIO

from fedlabel.core.federation import Member
from fedlabel.core.messages import Request, SiteLink
from fedlabel.errors import InvalidInputError, UnavailableError
from fedlabel.services.coordinator.api import CoordinatorApi
from fedlabel.services.coordinator.driver import RoundDriver
from fedlabel.services.coordinator.links import WebSocketSiteLink
from fedlabel.services.coordinator.rounds import RoundRegistry, VersionReader
from fedlabel.services.coordinator.scheduler import Scheduler
from fedlabel.services.protocol.holds import compute_reply_timeout
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.protocol.transcript import RecordingLink
from fedlabel.services.web.application import create_application, serve_application
from fedlabel.services.web.common_api import CommonApi
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.services.web.events import EventRecorder
from fedlabel.services.web.fencing import FencedStore
from fedlabel.services.web.model_list import ModelListApi
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import Address, NodeConfig
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.node.tls import create_api_server_context, create_uplink_server_context
from fedlabel.storage.store.etcd import EtcdStore, open_store

_PAGE_DIRECTORY = Path(__file__).parent / "pages"
_SCHEDULE_POLL_SECONDS = 0.5
_TRANSFER_POLL_SECONDS = 0.2
_TIMER_RESOLUTION_SECONDS = 0.002


class _Coordinator:
    def __init__(
        self, config: NodeConfig, etcd_store: EtcdStore, transcript: TextIO | None
    ) -> None:
        self._config = config
        self._store = etcd_store
        store = FencedStore(etcd_store)
        self._get_federation = get_federation = watch_federation(config)
        rounds, models = RoundRegistry(store), ModelRegistry(store)
        self._clock = clock = create_clock(config.clock_file)
        self._link = WebSocketSiteLink(
            self._get_members,
            VersionReader(rounds, models).read_latest_version,
            lambda: self._scheduler.is_paused,
            lambda: self._driver.waiting_reasons,
            lambda site_name: self._driver.check_site(site_name),
            self._get_reply_timeout,
            clock,
        )
        link: SiteLink = self._link
        if transcript is not None:
            link = RecordingLink(link, lambda line: transcript.write(line + "\n"))
        self._driver: RoundDriver = RoundDriver(
            get_federation,
            store,
            link,
            self._link.refine_reasons,
            asyncio.to_thread,
            self._link.preferred_servers,
            clock,
        )
        self._scheduler: Scheduler = Scheduler(get_federation, rounds, clock, self._driver.wake)
        api = CoordinatorApi(
            config, get_federation, rounds, models, self._driver, self._scheduler, self._link
        )
        events = EventRecorder(config, etcd_store, get_federation)
        common_api = CommonApi(config, get_federation, store, events, self._check_dependencies)
        self._common_api = common_api
        self._application = create_application(
            config, "fedlabel coordinator", _PAGE_DIRECTORY, common_api, api, ModelListApi(models)
        )

    async def serve(self, link_address: Address) -> None:
        api_tls_context = create_api_server_context(self._config.tls)
        link_tls_context = create_uplink_server_context(self._config.tls, self._get_members)
        async with (
            serve_application(self._application, self._config.listen_address, api_tls_context),
            serve_application(self._link.create_application(), link_address, link_tls_context),
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(self._common_api.run_maintenance())
            tasks.create_task(self._driver.serve())
            transfer = self._driver.transfer_versions
            tasks.create_task(run_periodically("relaying models", transfer, _TRANSFER_POLL_SECONDS))
            await run_periodically("scheduling", self._start_due_round, _SCHEDULE_POLL_SECONDS)

    async def _start_due_round(self) -> None:
        await self._scheduler.start_due_round()
        timing = self._get_federation().timing
        remaining_seconds = -(self._clock() + timing.lead_seconds) % timing.round_seconds
        if 0 < remaining_seconds <= _SCHEDULE_POLL_SECONDS:
            await asyncio.sleep(remaining_seconds + _TIMER_RESOLUTION_SECONDS)
            await self._scheduler.start_due_round()

    def _get_reply_timeout(self, request: Request) -> float:
        return compute_reply_timeout(self._get_federation().timing, self._driver.log.state, request)

    def _get_members(self) -> tuple[Member, ...]:
        """Return the sites that may connect. A leaving site stays for its last round."""
        federation = self._get_federation()
        active_members = (self._driver.active_federation or federation).members
        listed_names = {*federation.site_names, *federation.evicted_sites}
        leaving = tuple(member for member in active_members if member.name not in listed_names)
        return federation.members + leaving

    async def _check_dependencies(self) -> None:
        await self._store.check_quota()
        names = self._get_federation().required_site_names
        if not all(map(self._link.is_site_connected, names)):
            raise UnavailableError("not every required site is connected to this coordinator")


async def run_coordinator(config: NodeConfig) -> None:
    """Schedule and drive rounds, and serve the alliance's API, until cancelled."""
    if config.peer_listen_address is None:
        raise InvalidInputError(f"{config.config_file} must set peer_listen_address")
    path = config.transcript_file
    with (
        path.open("a", buffering=1, encoding="utf-8") if path else contextlib.nullcontext() as file
    ):
        async with open_store(config) as store:
            await _Coordinator(config, store, file).serve(config.peer_listen_address)
