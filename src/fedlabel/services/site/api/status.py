"""The site's view of itself. These documents hold per-site counts, so each needs a site token."""

import asyncio

import msgspec
from msgspec.structs import replace
from prometheus_client.core import Metric

from fedlabel.errors import UnavailableError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.api.warnings import (
    list_copy_warnings,
    list_guard_warnings,
    list_link_warnings,
    list_pool_warnings,
    list_protocol_warnings,
)
from fedlabel.services.site.backup_status import (
    BackupStatus,
    list_backup_warnings,
    read_backup_status,
)
from fedlabel.services.site.evaluation.quality import QualityReport, read_report
from fedlabel.services.site.labels.assignments import LabelingCounts
from fedlabel.services.site.labels.guards import REGRESSION_KEY, WRITE_GUARDS
from fedlabel.services.site.rounds.reports import ParticipantStatus, PrivacyReport
from fedlabel.services.site.upload_totals import UploadTotals, read_upload_totals
from fedlabel.services.web.concurrency import CoalescedRead
from fedlabel.services.web.documents import Schedule
from fedlabel.services.web.endpoints import OBSERVER, Download, endpoint
from fedlabel.services.web.metrics import (
    METRICS_TYPE,
    create_batch_gauges,
    create_gauge,
    create_labeled_gauge,
    create_stall_metric,
    create_time_gauge,
    create_version_metric,
    render_metrics,
)
from fedlabel.services.web.node_health import (
    NodeHealth,
    create_health_gauges,
    list_health_warnings,
    probe_nodes,
)
from fedlabel.services.web.outlook import Outlook
from fedlabel.services.web.stalls import list_clock_warnings
from fedlabel.services.worker.client.status import PoolStatus
from fedlabel.storage.node.config import Role


class SiteStatus(msgspec.Struct, frozen=True):
    """`coordinator_links` tells, for each coordinator URL, whether this replica is connected."""

    site: str
    warnings: list[str]
    outlook: Outlook
    schedule: Schedule
    labeling: LabelingCounts
    pool: PoolStatus
    protocol: ParticipantStatus
    privacy: PrivacyReport
    nodes: list[NodeHealth]
    coordinator_links: dict[str, bool]
    stalled_sites: dict[str, str]
    uploads: UploadTotals
    quality: QualityReport
    backup: BackupStatus | None


class StatusApi:
    def __init__(self, services: SiteServices) -> None:
        self._services = services
        self._counts = CoalescedRead(services.queue.get_counts)

    @endpoint("GET", "/v1/privacy", OBSERVER)
    async def get_privacy(self) -> PrivacyReport:
        """Return the site's privacy spend: a bound over all of its units.

        Gives 503 from a rollback or a restore until the site has rejoined.
        """
        report = await self._services.participant.get_privacy_report()
        if report.is_provisional:
            raise UnavailableError("the spend is unknown until this site is restored and rejoins")
        return report

    @endpoint("GET", "/v1/status", OBSERVER)
    async def get_status(self) -> SiteStatus:
        """Return everything that the site dashboard shows."""
        services = self._services
        counts, pool, protocol, privacy, nodes = await asyncio.gather(
            self._counts.read(),
            services.pool.get_status(),
            services.participant.get_status(),
            services.participant.get_privacy_report(),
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
        quality = await read_report(services.store)
        approval = await services.models.get_approval()
        quality = replace(quality, approved_version=approval.version if approval else None)
        backup = await read_backup_status(services.store, services.clock())
        warnings = [
            *list_guard_warnings(*await services.store.get_many(list(WRITE_GUARDS))),
            *list_link_warnings(services.uplink),
            *list_protocol_warnings(protocol),
            *list_clock_warnings(protocol.batch),
            *list_pool_warnings(pool, uploads),
            *list_copy_warnings(services.store.event_replicator.has_working_copy()),
            *list_backup_warnings(backup),
            *list_health_warnings(services.config, nodes),
            *quality.warnings,
        ]
        return SiteStatus(
            name,
            warnings,
            await services.get_outlook(),
            services.get_schedule(),
            counts,
            pool,
            protocol,
            privacy,
            nodes,
            links,
            stalled_sites,
            uploads,
            quality,
            backup,
        )

    @endpoint("GET", "/metrics", OBSERVER, download_type=METRICS_TYPE)
    async def get_metrics(self) -> Download:
        """Return the status and this replica's request durations for Prometheus."""
        status = await self.get_status()
        health_gauges = await create_health_gauges(self._services.config, status.nodes)
        is_regressed = await self._services.store.get(REGRESSION_KEY) is not None
        regression_gauge = create_gauge("store_regressed", "1 until a restore.", is_regressed)
        return render_metrics([*_create_gauges(status), *health_gauges, regression_gauge])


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
    epsilon, spends = (None, {}) if privacy.is_provisional else (privacy.epsilon_spent, spends)
    links, uploads, backup = status.coordinator_links, status.uploads, status.backup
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
        create_stall_metric(status.stalled_sites),
        create_gauge("uploads_suspended", "1 until they are resumed.", bool(pool.suspension)),
        create_gauge("pool_frames", "Frames in the pool.", pool.frame_count),
        create_gauge("pool_bytes", "Size of one replica of the pool.", pool.byte_count),
        create_labeled_gauge("shards", "Shards of the pool.", "state", shards),
        create_gauge("coverage_ratio", "Share of the shards in the last scan.", protocol.coverage),
        create_gauge("round_index", "The open or the last round.", protocol.round_index),
        create_gauge("model_version", "The latest version at this site.", protocol.model_version),
        create_gauge("epsilon_spent", "Bound on any unit's spend.", epsilon),
        create_gauge("epsilon_cap", "Lifetime cap of each unit.", privacy.epsilon_cap),
        create_labeled_gauge("rho_spent", "Largest zCDP spend of a unit.", "purpose", spends),
        create_gauge("exhausted_units", "Units out of budget.", privacy.exhausted_unit_count),
        create_labeled_gauge("coordinator_connected", "1 if the link is up.", "url", links),
        create_gauge("blocking_batch", "1 if a late batch waits here.", protocol.is_blocking_batch),
        create_gauge(
            "backup_age_seconds", "Of the labels.", backup.age_seconds if backup else None
        ),
        create_gauge(
            "backup_continuous", "1 if continuous.", bool(backup and backup.is_continuous)
        ),
        create_gauge("warnings", "Warnings in the status.", len(status.warnings)),
        create_version_metric({status.site: protocol.versions}),
        *create_batch_gauges(protocol.batch),
        *_create_quality_gauges(status.quality),
    ]


def _create_quality_gauges(quality: QualityReport) -> list[Metric]:
    precisions = {
        series: value
        for score in quality.versions
        for series, value in (
            ("shared_on_test_file", score.test_average_precision),
            ("local_on_test_file", score.local_test_average_precision),
        )
        if value is not None
    }
    distance = quality.drift.distance if quality.drift else None
    figures = quality.estimates[-1].shared if quality.estimates else None
    intervals = {
        "recall": figures.recall if figures else None,
        "false_alarms_per_1000": figures.false_alarms_per_1000 if figures else None,
    }
    return [
        *(
            create_labeled_gauge(
                name,
                "90% interval for the approved version, or else the latest.",
                "bound",
                {"lower": interval.lower, "upper": interval.upper} if interval else {},
            )
            for name, interval in intervals.items()
        ),
        create_labeled_gauge(
            "average_precision", "Of the last scored version.", "series", precisions
        ),
        create_gauge("feature_drift", "Distance of the newest uploads from the pool.", distance),
        create_gauge("quality_warnings", "Warnings of a drop or drift.", len(quality.warnings)),
        create_gauge("approved_version", "The version for production.", quality.approved_version),
    ]
