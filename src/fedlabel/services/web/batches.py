"""The warnings and metrics of the public batch state, which coordinators and sites share."""

from collections.abc import Iterator, Mapping

import msgspec
from prometheus_client.core import InfoMetricFamily, Metric

from fedlabel.core.messages import Versions
from fedlabel.services.protocol.batch_status import BatchStatus
from fedlabel.services.web.metrics import create_gauge, create_labeled_gauge, create_time_gauge


def list_clock_warnings(batch: BatchStatus | None) -> Iterator[str]:
    if batch and (seconds := batch.clock_jump_seconds):
        yield (
            f"The sites' time moved {'forward' if seconds > 0 else 'back'} by "
            f"{abs(seconds) / 3600:,.1f} hours between the last two rounds. Rounds and labeling "
            "continue, and the daily budget is still enforced. Unless rounds were paused or the "
            "clocks were corrected, check the time source of every site."
        )


def create_batch_gauges(batch: BatchStatus | None) -> list[Metric]:
    if batch is None:
        return []
    low, high = batch.assigned_range
    assigned = {"low": low, "estimate": batch.assigned_estimate, "high": high}
    return [
        create_time_gauge("batch_opened", "Start of the open batch.", batch.opened_at),
        create_time_gauge("batch_deadline", "First test of the barrier.", batch.deadline),
        create_time_gauge("batch_next_test", "Next test of the barrier.", batch.next_test_at),
        create_gauge("batch_late", "1 if a site had not finished at the last test.", batch.is_late),
        create_labeled_gauge(
            "budget_assigned", "The alliance's picks of the day.", "value", assigned
        ),
        create_gauge(
            "clock_jump_seconds", "Unusual change of time.", batch.clock_jump_seconds or 0
        ),
    ]


def create_version_metric(versions_by_party: Mapping[str, Versions | None]) -> Metric:
    metric = InfoMetricFamily("fedlabel_version", "Installed versions.", labels=["party"])
    for party, versions in versions_by_party.items():
        if versions:
            fields = msgspec.structs.asdict(versions)
            metric.add_metric([party], {name: str(value) for name, value in fields.items()})
    return metric
