"""The coordinator's JSON documents and metrics. They hold public values only."""

import re
from collections.abc import Iterator
from datetime import date, datetime
from typing import Literal

import msgspec
from prometheus_client.core import Metric

from fedlabel.core.messages import Versions
from fedlabel.services.coordinator.rounds import RoundSummary
from fedlabel.services.protocol.batch_status import BatchStatus
from fedlabel.services.web.documents import Schedule, convert_day, convert_time
from fedlabel.services.web.metrics import (
    create_batch_gauges,
    create_gauge,
    create_labeled_gauge,
    create_stall_metric,
    create_version_metric,
)
from fedlabel.services.web.model_list import ModelSummary
from fedlabel.services.web.node_health import NodeHealth
from fedlabel.services.web.outlook import Outlook
from fedlabel.services.web.stalls import format_site_names, list_stall_warnings, select_stalls

SiteState = Literal["blocking", "disconnected", "incompatible", "absent", "late", "suspended", "ok"]
"""In the order of urgency."""

_ABORT_NOTE = "No model was published, because the round was aborted."


class Round(msgspec.Struct, frozen=True):
    """`model_version` is the version that this round published, if any."""

    round_index: int
    state: Literal["running", "committed", "aborted"]
    waiting_for: tuple[str, ...]
    is_scheduled: bool
    is_abort_requested: bool
    is_delivered: bool
    finished_at: datetime | None
    model_version: int | None
    releases_picks: bool
    is_pool_used_up: bool
    budget_day: date | None
    budget_upper_bound: int | None
    note: str | None
    absent_sites: tuple[str, ...]


def describe_round(summary: RoundSummary) -> Round:
    fields = msgspec.structs.asdict(summary) | {
        "finished_at": convert_time(summary.finished_at),
        "budget_day": convert_day(summary.budget_day),
        "note": summary.note or (_ABORT_NOTE if summary.state == "aborted" else None),
    }
    return msgspec.convert(fields, Round)


class Budget(msgspec.Struct, frozen=True):
    """`upper_bound` is the public bound on the day's assignments."""

    day: date | None
    upper_bound: int
    daily_label_budget: int


class MemberStatus(msgspec.Struct, frozen=True):
    """`waiting_reason` is set while the current round waits for this site.

    An optional site has `max_wait_hours`. The round waits for it until `wait_ends_at`, and
    `absence_reason` is set while rounds go on without it. `is_late` means that it gets no new
    frames, because its team has not finished an earlier batch.
    """

    name: str
    is_connected: bool
    waiting_reason: str | None
    versions: Versions | None
    max_wait_hours: float | None = None
    wait_ends_at: datetime | None = None
    absence_reason: str | None = None
    is_late: bool = False
    state: SiteState = "ok"


class CoordinatorStatus(msgspec.Struct, frozen=True):
    """`rounds` and `models` hold the most recent ones, newest first."""

    warnings: list[str]
    outlook: Outlook
    schedule: Schedule
    budget: Budget
    is_federation_pending: bool
    sites: list[MemberStatus]
    site_counts: dict[SiteState, int]
    rounds: list[Round]
    models: list[ModelSummary]
    nodes: list[NodeHealth]
    batch: BatchStatus | None
    versions: Versions


def list_warnings(
    sites: list[MemberStatus], is_federation_pending: bool, leaving_sites: tuple[str, ...]
) -> Iterator[str]:
    reasons = {site.name: site.waiting_reason for site in sites if site.waiting_reason}
    yield from list_stall_warnings(reasons)
    if times := [site.wait_ends_at for site in sites if site.wait_ends_at]:
        yield (
            "The round waits for optional sites, and goes on without them at "
            f"{max(times):%Y-%m-%dT%H:%M:%SZ}."
        )
    causes = (
        f"{site.name} ({site.absence_reason})"
        for site in sites
        if site.is_connected and site.absence_reason not in (None, "unreachable", "pending")
    )
    if text := format_site_names(list(causes)):
        yield (
            f"Connected, but left out of rounds: {text}. Each rejoins by itself once its operator "
            'has followed "A round is waiting" in the runbook.'
        )
    present = (site for site in sites if not site.absence_reason and site.name not in reasons)
    if names := [
        site.name for site in present if not site.is_connected and site.max_wait_hours is None
    ]:
        yield (
            f"Not connected: {format_site_names(names)}. The next round will wait, and labeling "
            "continues. Ask the operator there to check the site servers and their outbound "
            "connection."
        )
    if is_federation_pending:
        yield (
            "The federation file has changed, and rounds need the same file at every site. "
            "Labeling continues. Ask each site's operator to install it."
        )
    if leaving_sites:
        yield (
            f"Leaving: {format_site_names(leaving_sites)}. Rounds need these sites until the next "
            "model has been published. Keep them running and labeling until this warning has gone."
        )


def _get_sort_key(versions: Versions) -> tuple[int, ...]:
    return versions.protocol, versions.learner, *map(int, re.findall(r"\d{1,9}", versions.software))


def list_version_warnings(versions: Versions, sites: list[MemberStatus]) -> Iterator[str]:
    known = {"the coordinator": versions} | {
        site.name: site.versions for site in sites if site.versions and not site.absence_reason
    }
    newest = max(known.values(), key=_get_sort_key)
    if names := [name for name in known if known[name] != newest]:
        yield (
            f"Behind version {newest.software} (protocol {newest.protocol}, learner "
            f"{newest.learner}): {format_site_names(names)}. Rounds wait until these are upgraded. "
            "Labeling and uploads continue."
        )


def list_round_warnings(rounds: list[Round]) -> Iterator[str]:
    if rounds and rounds[0].state != "committed" and rounds[0].note not in (None, _ABORT_NOTE):
        yield (
            f"{rounds[0].note}. Labeling continues. Check the coordinator's log, and the plugins "
            "and settings in the federation file."
        )


def create_gauges(status: CoordinatorStatus) -> list[Metric]:
    budget = status.budget
    round_index = status.rounds[0].round_index if status.rounds else None
    is_running = any(item.state == "running" for item in status.rounds)
    version = status.models[0].version if status.models else None
    site_versions = {site.name: site.versions for site in status.sites}
    connected = {site.name: site.is_connected for site in status.sites}
    waiting = {site.name: site.waiting_reason is not None for site in status.sites}
    absent = {site.name: site.absence_reason is not None for site in status.sites}
    late = {site.name: site.is_late for site in status.sites}
    reasons = {site.name: site.waiting_reason for site in status.sites if site.waiting_reason}
    return [
        create_stall_metric(select_stalls(reasons)),
        create_gauge("round_index", "The running or the last round.", round_index),
        create_gauge("round_running", "1 while a round is running.", is_running),
        create_gauge("rounds_paused", "1 while rounds are paused.", status.schedule.is_paused),
        create_gauge("model_version", "The latest published version.", version),
        create_gauge("budget_upper_bound", "Bound on the day's assignments.", budget.upper_bound),
        create_gauge("daily_label_budget", "Limit of daily picks.", budget.daily_label_budget),
        create_labeled_gauge("site_connected", "1 if the site's link is up.", "site", connected),
        create_labeled_gauge("round_waiting", "1 if the site has yet to reply.", "site", waiting),
        create_labeled_gauge("site_absent", "1 if rounds go on without it.", "site", absent),
        create_labeled_gauge("site_late", "1 if batches go on without its team.", "site", late),
        create_gauge("warnings", "Warnings in the status.", len(status.warnings)),
        create_version_metric({"coordinator": status.versions} | site_versions),
        *create_batch_gauges(status.batch),
    ]
