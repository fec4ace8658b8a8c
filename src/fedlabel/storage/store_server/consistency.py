"""Detects that a member's database differs from those of all other members."""

import asyncio
import logging

import msgspec

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import NodeConfig, StoreMember
from fedlabel.storage.store.checksums import remove_checksum
from fedlabel.storage.store.etcd import RESERVED_PREFIX, EtcdStore
from fedlabel.storage.store.gateway import Gateway

_INTERVAL_SECONDS = 600.0
_RETRY_SECONDS = 5.0
_HASH_TIMEOUT_SECONDS = 120.0
_MIN_MISMATCH_COUNT = 2
_MIN_PEER_COUNT = 2
_PAGE_SIZE = 64

logger = logging.getLogger(__name__)


class _DatabaseHash(msgspec.Struct, frozen=True):
    """Covers the keys, values and revisions after `compact_revision`."""

    hash: int = 0
    compact_revision: int = 0


class _KeyValue(msgspec.Struct):
    key: bytes
    value: bytes = b""


class _Page(msgspec.Struct):
    kvs: tuple[_KeyValue, ...] = ()


async def _has_corrupt_value(gateway: Gateway, member: StoreMember) -> bool:
    url, start = member.client_address.url, b"\0"
    while True:
        request = {"key": start, "range_end": RESERVED_PREFIX, "limit": _PAGE_SIZE}
        body = await gateway.call_member(url, "/v3/kv/range", request, _HASH_TIMEOUT_SECONDS)
        if not (pairs := msgspec.json.decode(body, type=_Page).kvs):
            return False
        try:
            for pair in pairs:
                remove_checksum(pair.key, pair.value)
        except UnavailableError:
            return True
        start = pairs[-1].key + b"\0"


async def _is_outvoted(config: NodeConfig, gateway: Gateway) -> bool:
    """Return whether the other members have one hash, and the member of `config` another."""
    request = {"revision": await EtcdStore(gateway).get_revision()}

    async def fetch_hash(member: StoreMember) -> _DatabaseHash:
        url, path = member.client_address.url, "/v3/maintenance/hashkv"
        body = await gateway.call_member(url, path, request, _HASH_TIMEOUT_SECONDS)
        return msgspec.json.decode(body, type=_DatabaseHash, strict=False)

    members = sorted(config.store_members, key=lambda member: member.name != config.name)
    for member in members:  # After a linearizable read, each has applied the revision.
        await gateway.call_member(member.client_address.url, "/v3/kv/range", {"key": b"probe"})
    own, *others = hashes = await asyncio.gather(*map(fetch_hash, members))
    if len({item.compact_revision for item in hashes}) > 1:
        raise UnavailableError("the members have applied different compactions")
    if len(others) < _MIN_PEER_COUNT or len(set(others)) > 1 or own == others[0]:
        return False
    if await _has_corrupt_value(gateway, members[1]):  # A new member copies its leader's damage.
        logger.error("the other members have a corrupt value; this may be the only intact copy")
        return False
    return True


async def wait_for_divergence(config: NodeConfig, gateway: Gateway) -> None:
    """Return once the member of `config` is outvoted in consecutive comparisons."""
    mismatch_count = 0
    while mismatch_count < _MIN_MISMATCH_COUNT:
        try:
            mismatch_count = mismatch_count + 1 if await _is_outvoted(config, gateway) else 0
        except UnavailableError as error:
            logger.debug("postponed the comparison of databases: %s", error)
            await asyncio.sleep(_RETRY_SECONDS)
        else:
            await asyncio.sleep(1 if mismatch_count else _INTERVAL_SECONDS)
