"""A site's own report on model quality and feature drift. Nothing of it leaves the site."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.decisions import Thresholds
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.evaluation.drift import MAX_DISTANCE, Drift, measure_drift
from fedlabel.services.site.evaluation.estimates import (
    FOLD_COUNT,
    AlarmModel,
    VersionEstimate,
    estimate_versions,
    fit_fold_model,
)
from fedlabel.services.site.evaluation.held_out import HELD_OUT_KEY, read_held_out
from fedlabel.services.site.evaluation.labels import read_labels, select_drawn_labels
from fedlabel.services.site.evaluation.local_fits import (
    fit_thresholds,
    get_approved_thresholds,
    measure_pool_profile,
    sample_pool,
)
from fedlabel.services.site.evaluation.version_scores import VersionQuality, VersionScorer
from fedlabel.services.site.labels.events import Assignment
from fedlabel.services.site.labels.guards import LAST_ERASURE_KEY
from fedlabel.services.web.concurrency import CoalescedRead, run_periodically
from fedlabel.storage.pool.interface import Pool
from fedlabel.storage.store.interface import ABSENT, Item, Store

_REPORT_KEY = "quality/report"
_POLL_SECONDS = 60.0
_MAX_AGE_SECONDS = 900.0
"""Without a request, new labels and uploads alone change the estimates only this often."""
_RESCORED_VERSION_COUNT = 16
"""Older versions keep their last figures, except the approved one."""
_REPORTED_VERSION_COUNT = 400
_STALE_NOTE = "The estimates may be outdated, because a shard of the pool is unreachable."


class QualityReport(msgspec.Struct, frozen=True):
    """`estimates` are for the latest version, and for the approved one if that is another.

    `versions` is oldest first. `drift` is null while the pool has too few uploads. `notes` say
    which figures are absent or outdated.
    """

    estimates: list[VersionEstimate] = []
    versions: list[VersionQuality] = []
    test_row_count: int = 0
    drift: Drift | None = None
    approved_version: int | None = None
    warnings: list[str] = []
    notes: list[str] = []


class _StoredReport(msgspec.Struct, frozen=True):
    report: QualityReport = QualityReport()
    model_warnings: list[str] = []
    settings_digest: bytes = b""
    """Of the inputs whose change must show within `_POLL_SECONDS`."""
    data_digest: bytes = b""
    pool_sequence: int = 0
    """That of `report.drift`."""


def _decode_report(item: Item | None) -> _StoredReport:
    return codec.decode(item.value, _StoredReport) if item else _StoredReport()


async def read_report(store: Store) -> QualityReport:
    """Return the last computed report."""
    return _decode_report(await store.get(_REPORT_KEY)).report


def _describe_drift(drift: Drift | None) -> list[str]:
    if drift is None or drift.distance <= MAX_DISTANCE:
        return []
    return [
        f"Feature drift: feature {drift.feature_index} of the newest {drift.recent_unit_count:,} "
        f"units differs from the rest of the pool (distance {drift.distance:.2f}). Check the "
        "cameras and the feature extractor."
    ]


class QualityMonitor:
    """Each computation first awaits `wait_for_round_end`."""

    def __init__(
        self,
        store: Store,
        pool: Pool,
        get_classes: Callable[[], Sequence[str]] = tuple,
        wait_for_round_end: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0),
    ) -> None:
        self._get_classes = get_classes
        self.wait_for_round_end = wait_for_round_end
        self._store = store
        self._pool = pool
        self._models = ModelRegistry(store)
        self._refresh = CoalescedRead(self._compute_report)
        self._expiry_time = 0.0
        self._requires_current_data = False

    async def refresh_report(self) -> QualityReport:
        """Return a current report. Only the parts whose inputs have changed are computed."""
        self._requires_current_data = True
        return await self._refresh.read()

    async def run_refreshes(self) -> NoReturn:
        await run_periodically("the quality report", self._refresh.read, _POLL_SECONDS)

    async def estimate_version(
        self, version: int, threshold: float | None, includes_alone: bool = True
    ) -> VersionEstimate:
        """By default, use the thresholds that were approved with `version`, or else fitted ones."""
        await self.wait_for_round_end()
        classifier = await self._models.get_classifier(version)
        labeled = await read_labels(self._store, classifier.feature_count)
        model = await self._create_model(version, classifier, labeled, threshold)
        folds = []
        if includes_alone and select_drawn_labels(labeled) and any(item.label for item in labeled):
            fit = functools.partial(
                fit_fold_model, labeled, await sample_pool(self._pool), classifier.class_count
            )
            for fold in range(FOLD_COUNT):
                folds.append(await asyncio.to_thread(fit, fold))
                await self.wait_for_round_end()  # The three fits can outlast a round's lead time.
        (estimate,), _ = await estimate_versions(
            self._pool, labeled, self._get_classes(), [model], fold_models=folds
        )
        return estimate

    async def _create_model(
        self,
        version: int,
        classifier: Classifier,
        labeled: list[Assignment],
        threshold: float | None = None,
    ) -> AlarmModel:
        if threshold is not None:
            return AlarmModel(version, classifier, Thresholds(threshold))
        thresholds = get_approved_thresholds(await self._models.get_version_approval(version))
        thresholds = thresholds or await asyncio.to_thread(fit_thresholds, classifier, labeled)
        return AlarmModel(version, classifier, thresholds)

    async def _compute_report(self) -> QualityReport:
        await self.wait_for_round_end()
        is_expired = self._requires_current_data or time.monotonic() >= self._expiry_time
        self._requires_current_data = False
        await self._add_missing_profile()
        item, sequence = await self._store.get(_REPORT_KEY), await self._pool.get_sequence()
        stored = await self._update_figures(_decode_report(item), sequence, is_expired)
        drift = stored.report.drift
        if sequence != stored.pool_sequence:
            try:
                drift = await measure_drift(self._pool, sequence)
            except UnavailableError:  # A shard is unreachable. The next refresh tries again.
                sequence = stored.pool_sequence
        warnings = stored.model_warnings + _describe_drift(drift)
        report = replace(stored.report, drift=drift, warnings=warnings)
        stored = replace(stored, report=report, pool_sequence=sequence)
        if stored != _decode_report(item):
            expected = {_REPORT_KEY: item.revision if item else ABSENT}
            await self._store.commit(expected, {_REPORT_KEY: codec.encode(stored)})
        return report

    async def _add_missing_profile(self) -> None:
        """An erasure deletes the profile, and an approval without workers has none."""
        approval, revision = await self._models.read_approval()
        if approval and not await self._models.get_pool_profile():
            profile = await measure_pool_profile(self._pool, approval.pool_sequence)
            if profile := profile or await measure_pool_profile(self._pool):
                await self._models.replace_pool_profile(profile, revision)

    async def _update_figures(
        self, stored: _StoredReport, sequence: int, is_expired: bool
    ) -> _StoredReport:
        if (latest := await self._models.get_latest_version()) is None:
            row_count = len((await read_held_out(self._store)).labels)
            return replace(stored, report=replace(stored.report, test_row_count=row_count))
        approval = await self._models.get_approval()
        items = await self._store.get_many([HELD_OUT_KEY, LAST_ERASURE_KEY])
        settings_digest = codec.compute_digest([latest, approval, items, self._get_classes()])
        if settings_digest == stored.settings_digest and not is_expired:
            return stored
        self._expiry_time = time.monotonic() + _MAX_AGE_SECONDS
        approved = approval.version if approval else None
        classifiers: dict[int, Classifier] = {}
        versions = {*range(max(1, latest + 1 - _RESCORED_VERSION_COUNT), latest + 1), approved}
        for version in sorted(filter(None, versions)):
            with contextlib.suppress(NotFoundError):  # A joining site lacks the earlier versions.
                classifiers[version] = await self._models.get_classifier(version)
        if latest not in classifiers:
            return stored
        labeled = await read_labels(self._store, classifiers[latest].feature_count)
        rows = [(item.frame.unit, item.label, item.get_earliest_version()) for item in labeled]
        digests = settings_digest, codec.compute_digest([rows, sequence])
        if digests == (stored.settings_digest, stored.data_digest):
            return stored
        report = replace(stored.report, approved_version=approved)
        report, warnings = await self._score_versions(report, classifiers, labeled)
        if _STALE_NOTE in report.notes:
            digests = b"", b""
        return _StoredReport(report, warnings, *digests, stored.pool_sequence)

    async def _score_versions(
        self, report: QualityReport, classifiers: dict[int, Classifier], labeled: list[Assignment]
    ) -> tuple[QualityReport, list[str]]:
        """Return `report` with new figures, and the warnings about `classifiers`."""
        held_out, classes = await read_held_out(self._store), self._get_classes()
        latest, approved = max(classifiers), report.approved_version
        scorer = await asyncio.to_thread(
            VersionScorer, labeled, held_out, classifiers[latest].feature_count
        )
        scores = [
            await asyncio.to_thread(scorer.score_version, *item) for item in classifiers.items()
        ]
        models = [
            await self._create_model(version, classifiers[version], labeled)
            for version in dict.fromkeys([latest, approved])
            if version in classifiers
        ]
        warnings, reference = (
            [await asyncio.to_thread(scorer.describe_drop, scores, classifiers)],
            None,
        )
        earlier = {
            score.version: classifiers[score.version] for score in scores[:-1] if score.is_trained
        }
        if not scorer.has_test_file and (
            best := await asyncio.to_thread(scorer.find_best_version, earlier)
        ):
            reference = await self._create_model(best, classifiers[best], labeled)
        if approved in classifiers:
            warnings.append(
                await asyncio.to_thread(scorer.describe_threshold, *models[-1][1:], classes)
            )
        estimates, notes = report.estimates, list(scorer.list_notes(classes))
        try:
            estimates, regression = await estimate_versions(
                self._pool, labeled, classes, models, reference
            )
            warnings += [regression, *estimates[-1].warnings]
        except UnavailableError:
            notes.append(_STALE_NOTE)
        by_version = {score.version: score for score in report.versions + scores}
        report = replace(
            report,
            estimates=[replace(estimate, missed_frame_ids=[]) for estimate in estimates],
            versions=[by_version[key] for key in sorted(by_version)][-_REPORTED_VERSION_COUNT:],
            test_row_count=len(held_out.labels),
            notes=notes,
        )
        return report, list(filter(None, warnings))
