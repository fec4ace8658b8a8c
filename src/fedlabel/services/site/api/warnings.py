"""The warnings of a site's status. Each gives the cause, what still works, and the remedy."""

from collections.abc import Iterator

from fedlabel.services.site.labels.guards import REGRESSION_MESSAGE
from fedlabel.services.site.rounds.reports import ParticipantStatus
from fedlabel.services.site.rounds.uplink import Uplink
from fedlabel.services.site.upload_totals import UploadTotals
from fedlabel.services.web.stalls import list_stall_warnings
from fedlabel.services.worker.client.status import PoolStatus
from fedlabel.storage.store.interface import Item


def list_guard_warnings(regression: Item | None, departure: Item | None) -> Iterator[str]:
    if regression:
        yield f"{REGRESSION_MESSAGE.capitalize()}. Other sites keep labeling."
    if departure:
        yield (
            "This site has left the alliance or is suspended, and saves no labels. Its data and "
            "models remain readable. A suspension ends with `fedlabel federation resume-site`."
        )


def list_copy_warnings(has_worker_copy: bool) -> Iterator[str]:
    if not has_worker_copy:
        yield (
            "No worker stores a copy of new labels. Labeling continues, but a loss of all three "
            "store disks would lose them. Start the workers, or free space on their disks."
        )


def list_link_warnings(uplink: Uplink) -> Iterator[str]:
    if not any(uplink.get_link_states().values()):
        yield (
            "No coordinator is connected. Rounds wait, and labeling and uploads continue. Check "
            "this site's outbound connection, and then contact the coordinator's operator."
        )
    elif not uplink.is_alliance_store_available():
        yield (
            "The coordinators cannot reach the alliance store. Rounds wait, and labeling and "
            "uploads continue. Contact the coordinator's operator."
        )
    yield from list_stall_warnings(uplink.get_stalled_sites())


def list_protocol_warnings(protocol: ParticipantStatus) -> Iterator[str]:
    if protocol.is_blocking_batch:
        yield (
            f"The alliance is waiting for this site's queue ({protocol.slot_count:,} slots left), "
            "and publishes no model meanwhile. Only this site sees this warning. Ask your experts "
            "to finish them. If the team is away for weeks, the alliance can suspend this site."
        )
    if protocol.is_late:
        yield (
            f"The alliance has gone on without this site's team ({protocol.slot_count:,} slots "
            "left). Its labels still train, but it gets no new frames until those are finished."
        )
    if protocol.last_refusal:
        yield (
            f"This site refused the coordinator's last request: {protocol.last_refusal}. Rounds "
            "wait, or go on without an optional site, and labeling continues. "
            'See "A round is waiting" in the runbook.'
        )
    if protocol.is_restored:
        yield (
            "This site was restored from a backup. Its saved labels are available, and it rejoins "
            "in the next round with no further action."
        )


def list_pool_warnings(pool: PoolStatus, uploads: UploadTotals) -> Iterator[str]:
    if pool.unavailable_shard_count:
        yield (
            f"{pool.unavailable_shard_count} of {pool.shard_count} shards have no complete "
            "replica on a running worker, so uploads fail. Labeling continues, and rounds use the "
            "other shards. Start the workers that are down."
        )
    if pool.suspension:
        yield f"Labeling and rounds continue, but {pool.suspension}."
    if uploads.last_rejected_count:
        yield (
            f"Rows rejected in the last upload: {uploads.last_rejected_count:,}. They were not "
            "stored. Correct the rows that `fedlabel ingest` listed, and send the file again."
        )
