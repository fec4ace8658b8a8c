"""Which model version a site may call the latest."""

import asyncio

from fedlabel.core.mechanisms.draw import FinalQuery
from fedlabel.errors import UnavailableError
from fedlabel.services.site.api.services import SiteServices

_COMMIT_POLL_COUNT = 40
_COMMIT_POLL_SECONDS = 0.05


async def confirm_latest_version(services: SiteServices) -> int | None:
    """Return the alliance's latest version, unless its store may have been rolled back."""
    min_version = await _find_min_version(services)
    version = await services.uplink.confirm_latest_version()
    if (version or 0) < min_version:
        raise UnavailableError(
            f"the alliance store has regressed: it lacks model version {min_version}"
        )
    return version


async def _find_min_version(services: SiteServices) -> int:
    """Return a version that no site had exceeded when this call began."""
    for _ in range(_COMMIT_POLL_COUNT):
        state = await services.participant.log.refresh()
        if state.restore:
            raise UnavailableError("this site was restored and has not rejoined the alliance yet")
        public = state.public
        if not (public.batch.is_closed and isinstance(public.pending_query, FinalQuery)):
            return public.lineage.version
        await asyncio.sleep(_COMMIT_POLL_SECONDS)
    raise UnavailableError("a round may have published a version that has not reached this site")
