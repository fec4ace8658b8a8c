"""The site's view of itself. These documents hold per-site counts, so each needs a site token."""

import asyncio
from typing import Literal

import msgspec
from prometheus_client.core import Metric

from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.api.warnings import (
    list_link_warnings,
    list_pool_warnings,
    list_protocol_warnings,
)
from fedlabel.services.site.assignments import QUEUE_PREFIX, REGRESSION_KEY, REGRESSION_MESSAGE
from fedlabel.services.site.labeling import LabelingCounts
from fedlabel.services.site.reports import ParticipantStatus, PrivacyReport
from fedlabel.services.site.upload_totals import UploadTotals, read_upload_totals
from fedlabel.services.web.concurrency import CoalescedRead
from fedlabel.services.web.documents import Schedule, describe_schedule
from fedlabel.services.web.endpoints import ANY_ACCOUNT, OBSERVER, Download, endpoint
from fedlabel.services.web.metrics import (
    METRICS_TYPE,
    create_gauge,
    create_labeled_gauge,
    create_time_gauge,
    render_metrics,
)
from fedlabel.services.web.node_health import (
    NodeHealth,
    create_health_gauges,
    list_health_warnings,
    probe_nodes,
)
from fedlabel.services.worker.client.status import PoolStatus
from fedlabel.storage.node.config import Role

EmptyReason = Literal["no_frames", "no_round", "all_claimed"]


class QueueStatus(msgspec.Struct, frozen=True):
    """`empty_reason` is null while frames are queued."""

    queued_count: int
    empty_reason: EmptyReason | None
    is_connected: bool
    stalled_sites: dict[str, str]
    schedule: Schedule


class SiteStatus(msgspec.Struct, frozen=True):
    """`coordinator_links` tells, for each coordinator URL, whether this replica is connected."""

    site: str
    warnings: list[str]
    schedule: Schedule
    labeling: LabelingCounts
    pool: PoolStatus
    protocol: ParticipantStatus
    privacy: PrivacyReport
    nodes: list[NodeHealth]
    coordinator_links: dict[str, bool]
    stalled_sites: dict[str, str]
    uploads: UploadTotals


class StatusApi:
    def __init__(self, services: SiteServices) -> None:
        self._services = services
        self._counts = CoalescedRead(services.queue.get_counts)

    @endpoint("GET", "/v1/queue", ANY_ACCOUNT)
    async def get_queue(self) -> QueueStatus:
        """Tell how many frames are queued, or why none is and when more are due."""
        # Idle labeling pages poll this endpoint, so it must not count the whole label history.
        services = self._services
        queued_count = await services.store.count_keys(QUEUE_PREFIX)
        reason = None if queued_count else await self._find_empty_reason()
        uplink = services.uplink
        is_connected = (
            any(uplink.get_link_states().values()) and uplink.is_alliance_store_available()
        )
        return QueueStatus(
            queued_count, reason, is_connected, uplink.get_stalled_sites(), self._get_schedule()
        )

    @endpoint("GET", "/v1/privacy", OBSERVER)
    async def get_privacy(self) -> PrivacyReport:
        """Return the site's privacy spend: a bound over all of its units."""
        return await self._services.participant.get_privacy_report()

    @endpoint("GET", "/v1/status", OBSERVER)
    async def get_status(self) -> SiteStatus:
        """Return everything that the site dashboard shows."""
        services = self._services
        counts, pool, protocol, privacy, nodes = await asyncio.gather(
            self._counts.read(),
            services.pool.get_status(),
            services.participant.get_status(),
            self.get_privacy(),
            probe_nodes(services.config),
        )
        nodes += [
            NodeHealth(
                worker.name,
                Role.WORKER,
                worker.is_reachable and worker.is_writable,
                worker.is_reachable,
            )
            for worker in pool.workers
        ]
        name, links = services.participant.name, services.uplink.get_link_states()
        stalled_sites = services.uplink.get_stalled_sites()
        uploads = await read_upload_totals(services.store)
        warnings = [
            *list_link_warnings(services.uplink),
            *list_protocol_warnings(protocol),
            *list_pool_warnings(pool, uploads),
            *list_health_warnings(services.config, nodes),
        ]
        if await services.store.get(REGRESSION_KEY):
            warnings.insert(0, f"{REGRESSION_MESSAGE.capitalize()}.")
        schedule = self._get_schedule()
        return SiteStatus(
            name,
            warnings,
            schedule,
            counts,
            pool,
            protocol,
            privacy,
            nodes,
            links,
            stalled_sites,
            uploads,
        )

    @endpoint("GET", "/metrics", OBSERVER, download_type=METRICS_TYPE)
    async def get_metrics(self) -> Download:
        """Return the status and this replica's request durations for Prometheus."""
        status = await self.get_status()
        health_gauges = create_health_gauges(self._services.config, status.nodes)
        return render_metrics(_create_gauges(status) + health_gauges)

    async def _find_empty_reason(self) -> EmptyReason:
        if not await self._services.pool.get_sequence():
            return "no_frames"
        protocol = await self._services.participant.get_status()
        return "no_round" if protocol.round_index is None else "all_claimed"

    def _get_schedule(self) -> Schedule:
        services = self._services
        timing = services.get_federation().timing
        return describe_schedule(timing, services.uplink.are_rounds_paused, services.clock())


def _create_gauges(status: SiteStatus) -> list[Metric]:
    counts, pool, privacy, protocol = status.labeling, status.pool, status.privacy, status.protocol
    states = {
        "queued": counts.queued_count,
        "claimed": counts.claimed_count,
        "labeled": counts.labeled_count,
        "discarded": counts.discarded_count,
    }
    shards = {
        "replicated": pool.shard_count - pool.under_replicated_shard_count,
        "under_replicated": pool.under_replicated_shard_count - pool.unavailable_shard_count,
        "unavailable": pool.unavailable_shard_count,
    }
    spends = {purpose: spend.rho_spent for purpose, spend in privacy.spend_by_purpose.items()}
    links, uploads = status.coordinator_links, status.uploads
    rows = {
        "accepted": uploads.accepted_count,
        "duplicate": uploads.duplicate_count,
        "rejected": uploads.rejected_count,
    }
    return [
        create_labeled_gauge("assignments", "Assignments and imported labels.", "state", states),
        create_gauge("unpublished_labels", "Labels in no version yet.", counts.unpublished_count),
        create_gauge("uploaded_files", "Completed uploads of frames.", uploads.file_count),
        create_labeled_gauge("uploaded_rows", "Rows of those uploads.", "outcome", rows),
        create_time_gauge("last_upload", "End of the last upload.", uploads.last_upload_at),
        create_gauge("round_stalled", "1 if a site blocks the round.", bool(status.stalled_sites)),
        create_gauge("pool_frames", "Frames in the pool.", pool.frame_count),
        create_gauge("pool_bytes", "Size of one replica of the pool.", pool.byte_count),
        create_labeled_gauge("shards", "Shards of the pool.", "state", shards),
        create_gauge("coverage_ratio", "Share of the shards in the last scan.", protocol.coverage),
        create_gauge("round_index", "The open or the last round.", protocol.round_index),
        create_gauge("model_version", "The latest version at this site.", protocol.model_version),
        create_gauge("epsilon_spent", "Bound on any unit's spend.", privacy.epsilon_spent),
        create_gauge("epsilon_cap", "Lifetime cap of each unit.", privacy.epsilon_cap),
        create_labeled_gauge("rho_spent", "Largest zCDP spend of a unit.", "purpose", spends),
        create_gauge("exhausted_units", "Units out of budget.", privacy.exhausted_unit_count),
        create_labeled_gauge("coordinator_connected", "1 if the link is up.", "url", links),
    ]
