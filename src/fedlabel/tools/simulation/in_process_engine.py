"""The fast engine: no sockets, no disk, seeded noise and no reply delays."""

import asyncio
import dataclasses
import functools
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from datetime import date, timedelta
from pathlib import Path

from msgspec.structs import replace

from fedlabel.core.federation import Federation
from fedlabel.core.messages import Reply, Request, SiteLink
from fedlabel.errors import FedlabelError
from fedlabel.learning.model.onnx_export import export_onnx
from fedlabel.learning.model.onnx_inference import THRESHOLD_KEY, add_metadata
from fedlabel.services.protocol.transcript import RecordingLink
from fedlabel.services.site.assignments import Assignment
from fedlabel.services.site.labeling import AssignmentPage
from fedlabel.services.site.local_fits import create_site_model, get_version_threshold
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.frames import IngestResult, read_frame_batches
from fedlabel.tools.simulation.engine import (
    AssignmentRow,
    Claim,
    LabelRow,
    PrivacyRow,
    RoundRow,
    SimulationOptions,
    T,
)
from fedlabel.tools.simulation.in_process import (
    NO_WRAPPERS,
    InProcessAlliance,
    InProcessSite,
    Wrappers,
    derive_masking_key,
)
from fedlabel.tools.simulation.scenario import Scenario


def create_federation(scenario: Scenario, options: SimulationOptions) -> Federation:
    members = tuple(
        scenario.declare_member(site, derive_masking_key(site.name).public_key)
        for site in scenario.sites
    )
    fields = options.create_federation_fields(scenario)
    fields["timing"] = replace(fields["timing"], pool_reply_seconds=0.0, step_reply_seconds=0.0)
    return Federation(scenario.classes, scenario.feature_count, members, **fields)


class _FailFastLink:
    """Nothing is transient in one process, so the driver would retry a failed request forever."""

    def __init__(self, link: SiteLink) -> None:
        self._link = link

    async def call(self, site_name: str, request: Request) -> Reply:
        reply = await self._link.call(site_name, request)
        if reply.status != "ok":
            raise FedlabelError(f"site {site_name!r} replied with status {reply.status!r}")
        return reply


class InProcessSiteHandle:
    def __init__(self, site: InProcessSite, federation: Federation, runner: asyncio.Runner) -> None:
        self._site = site
        self._feature_count = federation.feature_count
        self._feature_order = FeatureOrder(federation.feature_names)
        self._run = runner.get_loop().run_until_complete

    def upload_frames(self, path: Path) -> IngestResult:
        batches = read_frame_batches(path, self._feature_count)
        aligned = map(self._feature_order.align_batch, batches)
        return sum(map(self._site.pool.ingest, aligned), IngestResult())

    def claim_frame(self, expert_index: int, time: float) -> Claim | None:
        assignment = self._run(self._site.queue.claim(f"expert_{expert_index}", time))
        return Claim(assignment.assignment_id, assignment.frame.frame_id) if assignment else None

    def save_label(self, expert_index: int, assignment_id: str, label: int, time: float) -> None:
        expert = f"expert_{expert_index}"
        self._run(self._site.queue.save_label(assignment_id, expert, label, now=time))

    def list_assignments(self) -> list[AssignmentRow]:
        epoch = date(1970, 1, 1)
        return [
            AssignmentRow(item.frame.frame_id, item.round_index, epoch + timedelta(item.budget_day))
            for item in self._read_pages(self._site.queue.list_assignments)
            if item.round_index is not None and item.budget_day is not None
        ]

    def list_labels(self) -> list[LabelRow]:
        return [
            LabelRow(item.frame.frame_id, item.label, item.first_model_version)
            for item in self._read_pages(self._site.queue.list_labels)
            if item.label is not None
        ]

    def get_privacy(self) -> PrivacyRow:
        report = self._run(self._site.participant.get_privacy_report())
        return PrivacyRow(report.epsilon_spent, report.exhausted_unit_count)

    def get_latest_version(self) -> int:
        return self._run(self._site.models.get_latest_version()) or 0

    def download_model(self, version: int, with_threshold: bool = False) -> bytes:
        store, classifier = self._site.store, self._run(self._site.models.get_classifier(version))
        threshold = self._run(get_version_threshold(store, version)) if with_threshold else None
        return add_metadata(export_onnx(classifier), THRESHOLD_KEY, threshold)

    def download_site_model(self) -> bytes:
        site, version = self._site, self.get_latest_version()
        classifier, threshold = self._run(create_site_model(site.store, site.pool, version))
        return add_metadata(export_onnx(classifier), THRESHOLD_KEY, threshold)

    def _read_pages(
        self, list_page: Callable[[str | None], Awaitable[AssignmentPage]]
    ) -> list[Assignment]:
        items, cursor = self._run(list_page(None))
        while cursor:
            page, cursor = self._run(list_page(cursor))
            items += page
        return items


class InProcessEngine:
    def __init__(
        self,
        scenario: Scenario,
        options: SimulationOptions,
        runner: asyncio.Runner,
        wrappers: Wrappers = NO_WRAPPERS,
    ) -> None:
        self._runner = runner
        self.alliance = InProcessAlliance(
            create_federation(scenario, options),
            scenario.get_round_time(0),
            options.seed,
            dataclasses.replace(
                wrappers, wrap_link=lambda link: _FailFastLink(wrappers.wrap_link(link))
            ),
        )
        sites = self.alliance.sites.values()
        self.sites = [InProcessSiteHandle(site, self.alliance.federation, runner) for site in sites]

    def set_time(self, time: float) -> None:
        self._runner.run(self.alliance.set_time(time))

    def run_round(self) -> RoundRow:
        summary = self._runner.run(self.alliance.run_round())
        if summary.state == "aborted":
            raise FedlabelError(summary.note)
        return RoundRow(summary.model_version, summary.releases_picks)

    def map_sites(self, function: Callable[[int], T]) -> list[T]:
        return [function(index) for index in range(len(self.sites))]


@contextmanager
def open_in_process_engine(
    scenario: Scenario, options: SimulationOptions, transcript_path: Path
) -> Iterator[InProcessEngine]:
    with transcript_path.open("w", encoding="utf-8") as transcript, asyncio.Runner() as runner:
        write_line = functools.partial(print, file=transcript)
        wrappers = Wrappers(wrap_link=lambda link: RecordingLink(link, write_line))
        yield InProcessEngine(scenario, options, runner, wrappers)
