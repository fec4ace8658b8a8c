"""Return free database pages to the file system, and clear the alarm of an exceeded quota."""

import asyncio
import logging
import time

import msgspec

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.files import sync_directory
from fedlabel.storage.store.gateway import Gateway
from fedlabel.storage.store_server.process import (
    QUOTA_VARIABLE,
    get_etcd_directory,
    get_own_member,
    get_quota_bytes,
)

_CHECK_INTERVAL_SECONDS = 2
_DEFRAGMENT_TIMEOUT_SECONDS = 300
_MIN_FREE_BYTES = 256 * 2**20

logger = logging.getLogger(__name__)


class _Header(msgspec.Struct):
    member_id: str
    revision: int


class _Status(msgspec.Struct, rename="camel"):
    header: _Header
    db_size: int
    db_size_in_use: int
    errors: tuple[str, ...] = ()


class _Member(msgspec.Struct):
    member_id: str = msgspec.field(name="ID")


class _MemberList(msgspec.Struct):
    members: list[_Member]


class _Alarm(msgspec.Struct):
    member_id: str = msgspec.field(name="memberID")
    alarm: str


class _AlarmList(msgspec.Struct):
    alarms: tuple[_Alarm, ...] = ()


async def _clear_orphaned_alarms(gateway: Gateway) -> None:
    """etcd keeps the alarm of a removed member. A member that is still full raises its own."""
    body = await gateway.call("/v3/maintenance/alarm", {"action": "GET"})
    alarms = msgspec.json.decode(body, type=_AlarmList).alarms
    body = await gateway.call("/v3/cluster/member/list", {"linearizable": True})
    members = msgspec.json.decode(body, type=_MemberList).members
    for alarm in alarms:
        if _Member(alarm.member_id) not in members:
            request = {"action": "DEACTIVATE", "memberID": alarm.member_id, "alarm": alarm.alarm}
            await gateway.call("/v3/maintenance/alarm", request)


def _is_own_time_slot(config: NodeConfig) -> bool:
    """Defragmentation blocks a member, so members take turns, with an idle slot in between."""
    slot_index = int(time.time() / _DEFRAGMENT_TIMEOUT_SECONDS) % (2 * len(config.store_members))
    return slot_index == 2 * config.store_members.index(get_own_member(config))


async def defragment_member(config: NodeConfig, gateway: Gateway) -> None:
    """Rewrite the database file of the member of `config`, avoiding two bugs of etcd."""
    url = get_own_member(config).client_address.url
    # A member that answers a linearizable read has caught up, so it is installing no snapshot.
    await gateway.call_member(url, "/v3/kv/range", {"key": b"probe"})
    await gateway.call_member(url, "/v3/maintenance/defragment", {}, _DEFRAGMENT_TIMEOUT_SECONDS)
    sync_directory(get_etcd_directory(config) / "member/snap")  # etcd does so only since 3.5.37.


async def _maintain_once(config: NodeConfig, gateway: Gateway) -> None:
    async def call(method: str, request: object) -> bytes:
        url = get_own_member(config).client_address.url
        return await gateway.call_member(url, f"/v3/{method}", request, _DEFRAGMENT_TIMEOUT_SECONDS)

    status = msgspec.json.decode(await call("maintenance/status", {}), type=_Status, strict=False)
    member_id = status.header.member_id
    if not any("NOSPACE" in error and member_id in error for error in status.errors):
        if any("NOSPACE" in error for error in status.errors):
            await _clear_orphaned_alarms(gateway)
        free_bytes = status.db_size - status.db_size_in_use
        is_fragmented = free_bytes > max(_MIN_FREE_BYTES, status.db_size_in_use)
        if is_fragmented and _is_own_time_slot(config):
            await defragment_member(config, gateway)
    elif status.db_size_in_use < 0.8 * get_quota_bytes():
        await defragment_member(config, gateway)
        alarm = {"action": "DEACTIVATE", "memberID": member_id, "alarm": "NOSPACE"}
        await call("maintenance/alarm", alarm)
        logger.warning("defragmented the store and cleared its quota alarm")
    else:
        logger.error(
            "the store uses %d bytes of its quota of %d and refuses writes; "
            "if this message repeats, raise %s on every member",
            *(status.db_size_in_use, get_quota_bytes(), QUOTA_VARIABLE),
        )
        await call("kv/compaction", {"revision": status.header.revision, "physical": True})
        await defragment_member(config, gateway)


async def run_maintenance(config: NodeConfig, gateway: Gateway) -> None:
    """Maintain the member of `config` until cancelled."""
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        try:
            await _maintain_once(config, gateway)
        except (UnavailableError, OSError) as error:
            logger.debug("postponed store maintenance: %s", error)
