"""Relays model versions from other members to a site that was restored or suspended."""

import contextlib
from collections.abc import Callable, Sequence

from fedlabel.core.messages import Reply, Request, SiteLink, SyncRequest, Versions, VersionTransfer
from fedlabel.errors import UnavailableError


class VersionRelay:
    """A `SiteLink` that records the `Reply.missing_versions` of each site."""

    def __init__(self, link: SiteLink) -> None:
        self._link = link
        self._missing_versions: dict[str, tuple[int, ...]] = {}
        self._absent_versions: dict[str, set[int]] = {}
        """For each site, the versions that it was asked for and does not have."""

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
        """A transfer that fails is repeated when the site's next reply lists its version again."""
        for target in site_names:
            sources = [name for name in site_names if name != target]
            attempted: set[int] = set()
            while missing := set(self._missing_versions.pop(target, ())) - attempted:
                attempted, versions = attempted | missing, get_versions()
                with contextlib.suppress(UnavailableError):
                    for version in sorted(missing, reverse=True):
                        if source := await self._fetch_version(versions, version, sources):
                            transfer = VersionTransfer(version, source)
                            await self.call(target, SyncRequest(versions, b"", transfer=transfer))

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
