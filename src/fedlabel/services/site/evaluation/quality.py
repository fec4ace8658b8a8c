"""A site's own report on model quality and feature drift. Nothing of it leaves the site."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.learning.model.classifier import Classifier
from fedlabel.services.protocol.models import Approval, ModelRegistry
from fedlabel.services.site.evaluation.drift import MAX_DISTANCE, Drift, measure_drift
from fedlabel.services.site.evaluation.held_out import HELD_OUT_KEY, read_held_out
from fedlabel.services.site.evaluation.local_fits import measure_pool_profile
from fedlabel.services.site.evaluation.version_scores import VersionQuality, VersionScorer
from fedlabel.services.site.labels.assignments import list_recent_labels
from fedlabel.services.site.labels.events import Assignment
from fedlabel.services.web.concurrency import CoalescedRead, run_periodically
from fedlabel.storage.pool.interface import Pool
from fedlabel.storage.store.interface import ABSENT, Item, Store

_REPORT_KEY = "quality/report"
_REFRESH_SECONDS = 60.0
_MAX_LABEL_COUNT = 5000
_RESCORED_VERSION_COUNT = 16
"""Older versions keep their last figures, except the approved one."""
_REPORTED_VERSION_COUNT = 400


class QualityReport(msgspec.Struct, frozen=True):
    """`versions` is oldest first. `drift` is null while the pool has too few uploads.

    `notes` say which figures are absent or partial for lack of labels.
    """

    versions: list[VersionQuality] = []
    test_row_count: int = 0
    drift: Drift | None = None
    approved_version: int | None = None
    warnings: list[str] = []
    notes: list[str] = []


class _StoredReport(msgspec.Struct, frozen=True):
    report: QualityReport = QualityReport()
    drop_warning: str | None = None
    input_digest: bytes = b""
    pool_sequence: int = 0
    threshold_warning: str | None = None


def _decode_report(item: Item | None) -> _StoredReport:
    return codec.decode(item.value, _StoredReport) if item else _StoredReport()


async def read_report(store: Store) -> QualityReport:
    """Return the last computed report, which is normally less than a minute old."""
    return _decode_report(await store.get(_REPORT_KEY)).report


def _describe_drift(drift: Drift | None) -> str | None:
    if drift is None or drift.distance <= MAX_DISTANCE:
        return None
    return (
        f"Feature drift: feature {drift.feature_index} of the newest {drift.recent_unit_count:,} "
        f"units differs from the rest of the pool (distance {drift.distance:.2f}). Check the "
        "cameras and the feature extractor."
    )


class QualityMonitor:
    def __init__(
        self, store: Store, pool: Pool, get_classes: Callable[[], Sequence[str]] = tuple
    ) -> None:
        self._get_classes = get_classes
        self._store = store
        self._pool = pool
        self._models = ModelRegistry(store)
        self._refresh = CoalescedRead(self._compute_report)

    async def refresh_report(self) -> QualityReport:
        """Return a current report. Only the parts whose inputs have changed are computed."""
        return await self._refresh.read()

    async def run_refreshes(self) -> NoReturn:
        await run_periodically("the quality report", self.refresh_report, _REFRESH_SECONDS)

    async def _compute_report(self) -> QualityReport:
        if await self._models.get_approval() and not await self._models.get_pool_profile():
            await self._models.add_pool_profile(await measure_pool_profile(self._pool))
        item = await self._store.get(_REPORT_KEY)
        stored = await self._score_versions(_decode_report(item))
        drift, sequence = stored.report.drift, await self._pool.get_sequence()
        if sequence != stored.pool_sequence:
            try:
                drift = await measure_drift(self._pool, sequence)
            except UnavailableError:  # A shard is unreachable. The next refresh tries again.
                sequence = stored.pool_sequence
        warnings = [stored.drop_warning, stored.threshold_warning, _describe_drift(drift)]
        report = replace(stored.report, drift=drift, warnings=list(filter(None, warnings)))
        stored = replace(stored, report=report, pool_sequence=sequence)
        if stored != _decode_report(item):
            expected = {_REPORT_KEY: item.revision if item else ABSENT}
            await self._store.commit(expected, {_REPORT_KEY: codec.encode(stored)})
        return report

    async def _score_versions(self, stored: _StoredReport) -> _StoredReport:
        latest = await self._models.get_latest_version() or 0
        approval = await self._models.get_approval()
        approved = approval.version if approval else None
        held_out_item = await self._store.get(HELD_OUT_KEY)
        labeled = await list_recent_labels(self._store, _MAX_LABEL_COUNT)
        rows = [(item.frame.unit, item.label, item.first_model_version) for item in labeled]
        digest = codec.compute_digest([latest, approval, held_out_item, rows, self._get_classes()])
        if digest == stored.input_digest:
            return stored
        versions = {*range(max(1, latest + 1 - _RESCORED_VERSION_COUNT), latest + 1), approved}
        stored = await self._rescore(stored, sorted(filter(None, versions)), labeled, approval)
        report = replace(stored.report, approved_version=approved)
        return replace(stored, report=report, input_digest=digest)

    async def _rescore(
        self,
        stored: _StoredReport,
        versions: list[int],
        labeled: list[Assignment],
        approval: Approval | None,
    ) -> _StoredReport:
        classifiers: dict[int, Classifier] = {}
        for version in versions:
            with contextlib.suppress(NotFoundError):  # A joining site lacks the earlier versions.
                classifiers[version] = await self._models.get_classifier(version)
        held_out, classes = await read_held_out(self._store), self._get_classes()

        def score_all() -> _StoredReport:
            scorer, threshold_warning = VersionScorer(labeled, held_out), None
            scores = [scorer.score_version(*entry) for entry in classifiers.items()]
            if approval and approval.threshold is not None and approval.version in classifiers:
                classifier = classifiers[approval.version]
                threshold_warning = scorer.describe_threshold(
                    classifier, approval.threshold, classes
                )
            by_version = {score.version: score for score in stored.report.versions + scores}
            report = replace(
                stored.report,
                versions=[by_version[key] for key in sorted(by_version)][-_REPORTED_VERSION_COUNT:],
                test_row_count=len(held_out.labels),
                notes=list(scorer.list_notes(classes)),
            )
            return replace(
                stored,
                report=report,
                drop_warning=scorer.describe_drop(scores, classifiers),
                threshold_warning=threshold_warning,
            )

        return await asyncio.to_thread(score_all)
