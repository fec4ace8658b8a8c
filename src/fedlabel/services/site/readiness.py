"""The conditions of a site server's `/health/ready`."""

from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.assignments import REGRESSION_KEY, REGRESSION_MESSAGE
from fedlabel.storage.store.etcd import EtcdStore


async def check_site_readiness(store: EtcdStore, services: SiteServices) -> None:
    """Raise unless this replica can accept uploads and labels, and take part in a whole round."""
    await store.check_quota()
    if await store.get(REGRESSION_KEY):
        raise ConflictError(REGRESSION_MESSAGE)
    services.uplink.check_links()
    pool = await services.pool.get_status()
    if pool.unavailable_shard_count:
        raise UnavailableError(
            f"{pool.unavailable_shard_count} of {pool.shard_count} shards have no complete replica "
            "on a running worker"
        )
