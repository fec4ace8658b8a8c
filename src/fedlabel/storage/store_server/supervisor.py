"""A store member: run etcd, and start it only when its vote cannot lose acknowledged writes.

`fedlabel.storage.store_server.admission` holds the rule and the argument for it.
"""

import asyncio
import contextlib
import logging
import shutil
import subprocess
import time

import msgspec
from aiohttp import web

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.backoff import STABLE_SECONDS, RestartBackoff
from fedlabel.storage.node.config import NodeConfig, StoreMember
from fedlabel.storage.node.http_server import serve_https
from fedlabel.storage.node.tls import create_store_server_context
from fedlabel.storage.store.gateway import Gateway, open_gateway
from fedlabel.storage.store_server import admission
from fedlabel.storage.store_server.admission import Action, MemberStatus
from fedlabel.storage.store_server.archiver import Archiver
from fedlabel.storage.store_server.consistency import wait_for_divergence
from fedlabel.storage.store_server.disk import MemberDisk
from fedlabel.storage.store_server.maintenance import run_maintenance
from fedlabel.storage.store_server.member_files import create_purge_routes
from fedlabel.storage.store_server.membership import Membership
from fedlabel.storage.store_server.process import (
    get_etcd_directory,
    prepare_etcd_command,
    probe_empty_start,
    start_etcd,
)

STATUS_PATH = "/v1/status"
_POLL_SECONDS = 0.1
_RETRY_SECONDS = 0.5
_PROBE_TIMEOUT_SECONDS = 2.0
_REFUSAL_LOG_SECONDS = 5.0
_MAX_FAILURE_COUNT = 2

logger = logging.getLogger(__name__)


class _Supervisor:
    def __init__(self, config: NodeConfig, gateway: Gateway) -> None:
        self.archiver = Archiver(config, gateway)
        self._config = config
        self._gateway = gateway
        self._membership = Membership(config, gateway)
        self._disk = MemberDisk(get_etcd_directory(config))
        self._status: MemberStatus | None = None
        self._failure_count = 0
        self._backoff = RestartBackoff()

    async def _read_status(self, *, is_voting: bool) -> MemberStatus:
        position = await asyncio.to_thread(self._disk.read_position)
        is_failing = self._failure_count >= _MAX_FAILURE_COUNT
        has_copy = bool(self._disk.list_previous_copies())
        return MemberStatus(self._config.name, position, is_voting, is_failing, has_copy)

    async def handle_status(self, _: web.Request) -> web.Response:
        status = self._status
        if status is None:
            raise web.HTTPServiceUnavailable
        if status.is_voting and status.is_unused:
            status = await self._read_status(is_voting=True)
        return web.json_response(body=msgspec.json.encode(status))

    async def _fetch_status(self, member: StoreMember) -> MemberStatus | None:
        url = member.control_address.url
        try:
            body = await self._gateway.call_member(url, STATUS_PATH, {}, _PROBE_TIMEOUT_SECONDS)
        except UnavailableError:
            return None
        return msgspec.json.decode(body, type=MemberStatus)

    async def _fetch_peer_statuses(self) -> admission.PeerStatuses:
        peers = [peer for peer in self._config.store_members if peer.name != self._config.name]
        statuses = await asyncio.gather(*map(self._fetch_status, peers))
        return {peer.name: status for peer, status in zip(peers, statuses, strict=True)}

    async def _wait_for_quorum(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                return await self._membership.commit_barrier()

    async def _wait_for_admission(self) -> Action:
        own = self._status = await self._read_status(is_voting=False)
        await asyncio.sleep(self._backoff.get_remaining_seconds())
        override_path = self._config.data_directory / admission.OVERRIDE_FILE_NAME
        log_time = time.monotonic() + _REFUSAL_LOG_SECONDS
        quorum = asyncio.create_task(self._wait_for_quorum())
        try:
            while not quorum.done():
                peers = await self._fetch_peer_statuses()
                action = admission.choose_action_without_quorum(own, peers)
                if override_path.exists():
                    action = admission.choose_action_with_override(own, peers)
                    if action or own.position is None:
                        override_path.unlink()
                if action:
                    return action
                if time.monotonic() > log_time:
                    logger.error("not starting etcd: %s", admission.explain_refusal(own, peers))
                    log_time += 12 * _REFUSAL_LOG_SECONDS
                await asyncio.wait([quorum], timeout=_POLL_SECONDS)
            quorum.result()
            await self.archiver.catch_up()
            override_path.unlink(missing_ok=True)
            return admission.choose_action_with_quorum(own)
        finally:
            quorum.cancel()

    async def _prepare_start(self, action: Action) -> dict[str, object]:
        """Return the etcd flags for `action`."""
        if action is Action.REPLACE:
            await self._membership.remove_member()
            self._disk.begin_replacement()
            self._status = MemberStatus(self._config.name, None)
            return await self._membership.add_learner()
        assert self._status is not None
        if self._status.position is None:
            self._disk.prepare_bootstrap()
        elif action is Action.FORCE_NEW_CLUSTER:
            await asyncio.to_thread(self._disk.prepare_rebuild, self._status.position)
        self._status = msgspec.structs.replace(self._status, is_voting=True)
        return {"force-new-cluster": "true"} if action is Action.FORCE_NEW_CLUSTER else {}

    async def _delete_previous_copies(self) -> None:
        while paths := self._disk.list_previous_copies():
            with contextlib.suppress(UnavailableError, OSError):
                if await self._membership.has_all_voters():
                    await asyncio.to_thread(shutil.rmtree, paths[0])
            await asyncio.sleep(_RETRY_SECONDS)

    async def _stop_if_corrupt(self, process: subprocess.Popen[bytes]) -> None:
        await wait_for_divergence(self._config, self._gateway)
        logger.error("the database differs from those of the other members, and will be replaced")
        self._failure_count = _MAX_FAILURE_COUNT
        process.kill()

    async def _run_etcd(self, command: list[str], action: Action) -> None:
        """Return when etcd has exited."""
        async with start_etcd(command, await self._prepare_start(action)) as process:
            if action is Action.REPLACE:
                await self._membership.promote_learner(lambda: process.poll() is None)
                self._disk.finish_replacement()
                self._failure_count = 0
                self._status = MemberStatus(self._config.name, None, is_voting=True)
                logger.info("caught up and became a voting member")
            start_time = time.monotonic()
            maintenance = asyncio.create_task(run_maintenance(self._config, self._gateway))
            deletion = asyncio.create_task(self._delete_previous_copies())
            comparison = asyncio.create_task(self._stop_if_corrupt(process))
            try:
                await asyncio.to_thread(process.wait)
            finally:
                comparison.cancel()
                maintenance.cancel()
                deletion.cancel()
        logger.error("etcd exited with status %d", process.returncode)
        is_stable = time.monotonic() - start_time > STABLE_SECONDS
        if process.returncode < 0:  # A signal says nothing about the disk.
            return
        self._failure_count = 1 if is_stable else self._failure_count + 1
        # The last failure must follow the probe, because another cause may have ended meanwhile.
        if self._failure_count == _MAX_FAILURE_COUNT - 1:
            directory = self._disk.clear_scratch_directory()
            if not await probe_empty_start(self._config, command, directory):
                logger.error("etcd also fails without data; check its ports, keys and free space")
                self._failure_count = 0

    async def supervise_etcd(self) -> None:
        while True:
            self._status = None
            self._disk.clear_scratch_directory()
            try:
                command = await asyncio.to_thread(prepare_etcd_command, self._config)
                action = await self._wait_for_admission()
                self._backoff.record_start()
                logger.info("starting etcd: %s", action)
                await self._run_etcd(command, action)
            except (UnavailableError, OSError) as error:
                logger.error("cannot start etcd: %s", error)
                await asyncio.sleep(_RETRY_SECONDS)


async def run_store_member(config: NodeConfig) -> None:
    """Run until cancelled."""
    async with open_gateway(config) as gateway:
        supervisor = _Supervisor(config, gateway)
        application, address = web.Application(), config.control_listen_address
        application.router.add_post(STATUS_PATH, supervisor.handle_status)
        application.add_routes(create_purge_routes(config, gateway, supervisor.archiver))
        application.add_routes(supervisor.archiver.create_routes())
        assert address is not None
        context = create_store_server_context(config.tls)
        async with serve_https(application, address, context, shutdown_timeout=_POLL_SECONDS):
            archiving = asyncio.create_task(supervisor.archiver.run_maintenance())
            try:
                await supervisor.supervise_etcd()
            finally:
                archiving.cancel()
