"""Which model version a site may call the latest."""

from fedlabel.errors import UnavailableError
from fedlabel.services.site.api.services import SiteServices


async def confirm_latest_version(services: SiteServices) -> int | None:
    """Return the alliance's latest version, unless this site cannot rule out a regression.

    The site's own highest version is a lower bound, except between a restore and its rejoining.
    """
    if (await services.participant.log.refresh()).restored_sequence is not None:
        raise UnavailableError("this site was restored and has not rejoined the alliance yet")
    stored_version = await services.models.get_latest_version() or 0
    version = await services.uplink.confirm_latest_version()
    if (version or 0) < stored_version:
        raise UnavailableError(
            f"the alliance store has regressed: it lacks model version {stored_version}"
        )
    return version
