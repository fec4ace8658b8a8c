"""Replace a store member through a learner, which replicates the log but does not vote."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.etcd import RESERVED_PREFIX
from fedlabel.storage.store.gateway import Gateway
from fedlabel.storage.store_server.process import get_own_member


class _Member(msgspec.Struct):
    member_id: str = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class _MemberList(msgspec.Struct):
    members: list[_Member]


class Membership:
    """The Raft membership of the node of `config`. Methods raise `UnavailableError`."""

    def __init__(self, config: NodeConfig, gateway: Gateway) -> None:
        self._config = config
        self._gateway = gateway
        self._peer_url = get_own_member(config).peer_address.url

    async def commit_barrier(self) -> None:
        """Commit a Raft entry. A deletion of an absent key is accepted even above the quota."""
        await self._gateway.call("/v3/kv/deleterange", {"key": RESERVED_PREFIX})

    async def _call(self, method: str, request: object) -> dict[str, _Member]:
        """Return the resulting members by peer URL."""
        body = await self._gateway.call(f"/v3/cluster/member/{method}", request)
        members = msgspec.json.decode(body, type=_MemberList).members
        return {member.peer_urls[0]: member for member in members}

    async def has_all_voters(self) -> bool:
        """Return whether the store commits, and each configured member has a vote."""
        await self.commit_barrier()
        members = (await self._call("list", {})).values()
        return sum(not member.is_learner for member in members) == len(self._config.store_members)

    async def remove_member(self) -> None:
        if member := (await self._call("list", {})).get(self._peer_url):
            await self._call("remove", {"ID": member.member_id})

    async def add_learner(self) -> dict[str, object]:
        """Return the etcd flags with which the new learner joins."""
        members = await self._call("add", {"peerURLs": [self._peer_url], "isLearner": True})
        names = {member.peer_address.url: member.name for member in self._config.store_members}
        return {
            "initial-cluster-state": "existing",
            "initial-cluster": ",".join(
                f"{names.get(url, member.member_id)}={url}" for url, member in members.items()
            ),
        }

    async def promote_learner(self, is_running: Callable[[], bool]) -> None:
        """Return once the learner is a voter. etcd refuses promotion until it has caught up."""
        while is_running():
            await self.commit_barrier()
            member = (await self._call("list", {})).get(self._peer_url)
            if member is None:
                break
            if not member.is_learner:
                return
            with contextlib.suppress(UnavailableError):
                await self._call("promote", {"ID": member.member_id})
                return
            await asyncio.sleep(0.1)
        raise UnavailableError("the learner stopped before it had caught up")
