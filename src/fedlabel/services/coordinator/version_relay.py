"""Relays model versions from other members to a site that was restored or suspended."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from fedlabel.core.messages import Reply, Request, SiteLink, SyncRequest, Versions, VersionTransfer
from fedlabel.errors import UnavailableError

_RETRY_SECONDS = 30.0


class VersionRelay:
    """A `SiteLink` that records the `Reply.missing_versions` of each site."""

    def __init__(self, link: SiteLink) -> None:
        self._link = link
        self._missing_versions: dict[str, tuple[int, ...]] = {}
        self._absent_versions: dict[str, set[int]] = {}
        """For each site, the versions that it was asked for and does not have."""
        self._retries: dict[str, tuple[float, tuple[int, ...]]] = {}
        """For each site, the loop time of the next attempt, and the versions that failed."""

    async def call(self, site_name: str, request: Request) -> Reply:
        reply = await self._link.call(site_name, request)
        if isinstance(request, SyncRequest) and reply.status == "ok" and reply.missing_versions:
            self._missing_versions[site_name] = reply.missing_versions
        if reply.restore_id:  # Its backup may hold further versions.
            self._absent_versions.clear()
        return reply

    async def transfer_versions(
        self, get_versions: Callable[[], Versions], site_names: Sequence[str]
    ) -> None:
        """A transfer that fails is repeated after `_RETRY_SECONDS`, or the site's next reply."""
        loop = asyncio.get_running_loop()
        for target in site_names:
            if target not in self._missing_versions and target not in self._retries:
                continue
            sources = [name for name in site_names if name != target]
            if target in self._retries and self._retries[target][0] <= loop.time():
                self._missing_versions.setdefault(target, self._retries.pop(target)[1])
            attempted, delivered = set[int](), set[int]()
            while missing := set(self._missing_versions.pop(target, ())) - attempted:
                attempted, versions = attempted | missing, get_versions()
                with contextlib.suppress(UnavailableError):
                    for version in sorted(missing, reverse=True):
                        if source := await self._fetch_version(versions, version, sources):
                            transfer = VersionTransfer(version, source)
                            request = SyncRequest(versions, b"", transfer=transfer)
                            if (await self.call(target, request)).status != "ok":
                                break
                            delivered.add(version)
            if failed := tuple(
                version
                for version in attempted - delivered
                if any(version not in self._absent_versions.get(name, ()) for name in sources)
            ):
                self._retries[target] = loop.time() + _RETRY_SECONDS, failed

    async def _fetch_version(
        self, versions: Versions, version: int, sources: Sequence[str]
    ) -> Reply | None:
        request = SyncRequest(versions, b"", transfer=VersionTransfer(version))
        for name in sources:
            if version in self._absent_versions.get(name, ()):
                continue
            with contextlib.suppress(UnavailableError):
                reply = await self._link.call(name, request)
                if reply.model:
                    return reply
                if reply.status == "ok":
                    self._absent_versions.setdefault(name, set()).add(version)
        return None
