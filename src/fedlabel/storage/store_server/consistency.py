"""Detects that a member's database differs from those of all other members."""

import asyncio
import logging

import msgspec

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import NodeConfig, StoreMember
from fedlabel.storage.store.etcd import EtcdStore
from fedlabel.storage.store.gateway import Gateway

_INTERVAL_SECONDS = 600.0
_RETRY_SECONDS = 5.0
_HASH_TIMEOUT_SECONDS = 120.0
_MIN_MISMATCH_COUNT = 2

logger = logging.getLogger(__name__)


class _DatabaseHash(msgspec.Struct, frozen=True):
    """Covers the keys, values and revisions after `compact_revision`."""

    hash: int = 0
    compact_revision: int = 0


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
    return len(others) > 1 and len(set(others)) == 1 and own != others[0]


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
