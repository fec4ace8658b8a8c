"""The fast engine: no sockets, no disk, seeded noise and no reply delays."""

import asyncio
import functools
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from datetime import date, timedelta
from pathlib import Path
from typing import cast

from msgspec.structs import replace

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.federation import Federation
from fedlabel.core.messages import Reply, Request
from fedlabel.errors import FedlabelError, InvalidInputError
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.decisions import Thresholds
from fedlabel.learning.model.metadata import CLASS_THRESHOLDS_KEY, THRESHOLD_KEY
from fedlabel.learning.model.onnx_export import add_metadata, export_onnx
from fedlabel.services.protocol.transcript import RecordingLink
from fedlabel.services.site.evaluation.local_fits import create_site_model, get_version_thresholds
from fedlabel.services.site.rounds.reports import PrivacyReport
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.frames import IngestResult, read_frame_batches
from fedlabel.storage.tables.labeled import read_labeled_frames
from fedlabel.tools.simulation.engine import (
    AssignmentRow,
    Claim,
    LabelRow,
    RoundRow,
    SimulationOptions,
    T,
)
from fedlabel.tools.simulation.in_process import (
    InProcessAlliance,
    InProcessSite,
    derive_masking_key,
)
from fedlabel.tools.simulation.scenario import Scenario

_MAX_ASSIGNMENT_COUNT = 10**9
_MAX_UNREACHABLE_CALL_COUNT = 50


def create_federation(scenario: Scenario, options: SimulationOptions) -> Federation:
    members = tuple(
        scenario.declare_member(site, derive_masking_key(site.name).public_key)
        for site in scenario.sites
    )
    fields = options.create_federation_fields(scenario)
    fields["timing"] = replace(fields["timing"], pool_reply_seconds=0.0, step_reply_seconds=0.0)
    return Federation(scenario.classes, scenario.feature_count, members, **fields)


class _FailFastAlliance(InProcessAlliance):
    """Nothing is transient in one process, so the driver would retry a failed request forever."""

    def __init__(self, federation: Federation, time: float, seed: int) -> None:
        super().__init__(federation, time, seed)
        self.unreachable_call_counts = Counter[str]()
        """In the current round."""

    async def call(self, site_name: str, request: Request) -> Reply:
        self.unreachable_call_counts[site_name] += not self.sites[site_name].is_running
        if self.unreachable_call_counts[site_name] > _MAX_UNREACHABLE_CALL_COUNT:
            raise FedlabelError(f"the round waits for site {site_name!r} beyond its max_wait_hours")
        reply = await super().call(site_name, request)
        if reply.status not in ("ok", "behind"):
            raise FedlabelError(f"site {site_name!r} replied with status {reply.status!r}")
        return reply


def run_coroutine(coroutine: Coroutine[None, None, T]) -> T:
    """Run a `coroutine` that never suspends, without the cost of a turn of the event loop."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return cast(T, stop.value)
    raise RuntimeError(f"{coroutine} suspended outside an event loop")


def _export_with_thresholds(classifier: Classifier, thresholds: Thresholds) -> bytes:
    content = add_metadata(export_onnx(classifier), THRESHOLD_KEY, thresholds.common)
    return add_metadata(content, CLASS_THRESHOLDS_KEY, thresholds.by_class)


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

    def import_labels(self, path: Path) -> None:
        classes = self._site.get_federation().classes
        batch, labels = read_labeled_frames(path, self._feature_count, classes)
        batch = self._feature_order.align_batch(batch)
        group_ids = batch.group_ids.to_pylist() if batch.group_ids else [None] * len(batch)
        rows = zip(batch.frame_ids.to_pylist(), group_ids, batch.features, strict=True)
        frames = [Frame(hash_unit(id_, group), id_, row, group) for id_, group, row in rows]
        if len({frame.unit for frame in frames}) < len(frames):
            raise InvalidInputError("a simulated import needs one row for each group_id")
        self._run(self._site.queue.import_labels(list(zip(frames, labels.tolist(), strict=True))))

    def claim_frame(self, expert_index: int, time: float) -> Claim | None:
        assignment = run_coroutine(self._site.queue.claim(f"expert_{expert_index}", time))
        return Claim(assignment.assignment_id, assignment.frame.frame_id) if assignment else None

    def save_label(self, expert_index: int, assignment_id: str, label: int, time: float) -> None:
        expert = f"expert_{expert_index}"
        run_coroutine(self._site.queue.save_label(assignment_id, expert, label, now=time))

    def count_slots(self) -> int:
        return self._run(self._site.participant.get_status()).slot_count

    def list_assignments(self) -> list[AssignmentRow]:
        epoch = date(1970, 1, 1)
        return [
            AssignmentRow(item.frame.frame_id, item.round_index, epoch + timedelta(item.budget_day))
            for item in self._run(self._site.queue.list_assignments(limit=_MAX_ASSIGNMENT_COUNT))[0]
            if item.round_index is not None and item.budget_day is not None
        ]

    def list_labels(self) -> list[LabelRow]:
        return [
            LabelRow(
                item.frame.frame_id, item.label, item.first_model_version, item.weight / FULL_WEIGHT
            )
            for item in self._run(self._site.queue.list_labels(limit=_MAX_ASSIGNMENT_COUNT))[0]
            if item.label is not None
        ]

    def get_privacy(self) -> PrivacyReport:
        return self._run(self._site.participant.get_privacy_report())

    def get_latest_version(self) -> int:
        return self._run(self._site.models.get_latest_version()) or 0

    def download_model(self, version: int, with_threshold: bool = False) -> bytes:
        store, classifier = self._site.store, self._run(self._site.models.get_classifier(version))
        if not with_threshold:
            return export_onnx(classifier)
        return _export_with_thresholds(
            classifier, self._run(get_version_thresholds(store, version))
        )

    def download_site_model(self) -> bytes:
        site, version = self._site, self.get_latest_version()
        return _export_with_thresholds(
            *self._run(create_site_model(site.store, site.pool, version))
        )


class InProcessEngine:
    def __init__(
        self, scenario: Scenario, options: SimulationOptions, runner: asyncio.Runner
    ) -> None:
        self._runner = runner
        federation = create_federation(scenario, options)
        self.alliance = _FailFastAlliance(federation, scenario.get_round_time(0), options.seed)
        sites = self.alliance.sites.values()
        self.sites = [InProcessSiteHandle(site, federation, runner) for site in sites]

    def set_time(self, time: float) -> None:
        self._runner.run(self.alliance.set_time(time))

    def set_reachable(self, site_index: int, is_reachable: bool) -> None:
        site = list(self.alliance.sites.values())[site_index]
        site.is_running = is_reachable
        if is_reachable:
            site.participant = site.create_participant()

    def run_round(self) -> RoundRow:
        self.alliance.unreachable_call_counts.clear()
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
        engine = InProcessEngine(scenario, options, runner)
        link = RecordingLink(engine.alliance, functools.partial(print, file=transcript))
        engine.alliance.driver = engine.alliance.create_driver(link)
        yield engine
