"""Prometheus metrics: request durations, process statistics, and gauges of a status document."""

from collections.abc import Iterable, Mapping
from datetime import datetime

import msgspec
import prometheus_client
from prometheus_client.core import GaugeMetricFamily, InfoMetricFamily, Metric

from fedlabel.core.messages import Versions
from fedlabel.services.protocol.batch_status import BatchStatus
from fedlabel.services.web.endpoints import Download

METRICS_TYPE = "text/plain"

REQUEST_SECONDS = prometheus_client.Histogram(
    "fedlabel_http_request_duration_seconds",
    "Duration of client requests at this replica.",
    ["method", "route", "status"],
    buckets=(0.005, 0.01, 0.025, 0.1, 0.25, 1, 5, 60),
)
FAILED_REPLIES = prometheus_client.Counter(
    "fedlabel_failed_replies", "Requests of a coordinator that this site server could not answer."
)
UNANSWERED_REQUESTS = prometheus_client.Counter(
    "fedlabel_unanswered_requests", "Requests that a site's other server had to answer."
)
IMAGE_OUTAGES = prometheus_client.Counter(
    "fedlabel_image_outages", "Reads that the image directory or bucket did not answer."
)


def create_gauge(name: str, description: str, value: float | None) -> Metric:
    """Return a gauge, which has no sample if `value` is `None`."""
    return GaugeMetricFamily(f"fedlabel_{name}", description, value)


def create_time_gauge(name: str, description: str, time: datetime | None) -> Metric:
    unix_time = time.timestamp() if time else None
    return create_gauge(f"{name}_timestamp_seconds", description, unix_time)


def create_labeled_gauge(
    name: str, description: str, label_name: str, values: Mapping[str, float]
) -> Metric:
    gauge = GaugeMetricFamily(f"fedlabel_{name}", description, labels=[label_name])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge


class _Snapshot:
    def __init__(self, gauges: Iterable[Metric]) -> None:
        self._gauges = gauges

    def collect(self) -> Iterable[Metric]:
        return [*prometheus_client.REGISTRY.collect(), *self._gauges]


def render_metrics(gauges: Iterable[Metric]) -> Download:
    """Return `gauges` and this process's own metrics in the text exposition format."""
    content = prometheus_client.generate_latest(_Snapshot(gauges))
    return Download(content, prometheus_client.CONTENT_TYPE_PLAIN_0_0_4)


def create_batch_gauges(batch: BatchStatus | None) -> list[Metric]:
    if batch is None:
        return []
    low, high = batch.assigned_range
    assigned = {"low": low, "estimate": batch.assigned_estimate, "high": high}
    return [
        create_time_gauge("batch_opened", "Start of the open batch.", batch.opened_at),
        create_time_gauge("batch_deadline", "Expected end of the batch.", batch.deadline),
        create_time_gauge("batch_next_test", "Next test of the barrier.", batch.next_test_at),
        create_gauge("batch_late", "1 if the batch is overdue.", batch.is_late),
        create_labeled_gauge(
            "budget_assigned", "The alliance's picks of the day.", "value", assigned
        ),
        create_gauge(
            "clock_jump_seconds", "Unusual change of time.", batch.clock_jump_seconds or 0
        ),
    ]


def create_stall_metric(reasons_by_site: Mapping[str, str]) -> Metric:
    metric = InfoMetricFamily("fedlabel_round_stall", "Why the round waits.", labels=["site"])
    for site, reason in reasons_by_site.items():
        metric.add_metric([site], {"reason": reason})
    return metric


def create_version_metric(versions_by_party: Mapping[str, Versions | None]) -> Metric:
    metric = InfoMetricFamily("fedlabel_version", "Installed versions.", labels=["party"])
    for party, versions in versions_by_party.items():
        if versions:
            fields = msgspec.structs.asdict(versions)
            metric.add_metric([party], {name: str(value) for name, value in fields.items()})
    return metric
