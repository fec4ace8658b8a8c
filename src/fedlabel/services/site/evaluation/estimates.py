"""What a version's alarms achieve on the site's pool, estimated from its experts' labels."""

import asyncio
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.learning.evaluation.alarms import Alarms, compute_margins, find_alarms
from fedlabel.learning.evaluation.rates import Interval, RateEstimator
from fedlabel.learning.evaluation.regressions import find_regression
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.decisions import Thresholds
from fedlabel.learning.model.site_model import fit_standalone_model
from fedlabel.services.site.evaluation.labels import select_drawn_labels, stack_labels
from fedlabel.services.site.evaluation.pool_sample import ScoredSample, score_pool_sample
from fedlabel.services.site.labels.events import Assignment
from fedlabel.storage.pool.interface import Pool

FOLD_COUNT = 3
"""A model of the site's labels alone memorizes them, so it scores only packs of another fold."""
_MAX_MISSED_FRAME_COUNT = 200
_MAX_ALARM_GROWTH = 3
_MIN_EXCESS_ALARM_COUNT = 20


class ClassFigures(msgspec.Struct, frozen=True):
    """A defect counts as found if its alarm names its class."""

    name: str
    found_per_1000: Interval
    recall: Interval


class ModelFigures(msgspec.Struct, frozen=True):
    """Rates are for 1,000 packs. Outside `classes`, a defect counts as found by any alarm."""

    alarms_per_1000: float
    false_alarms_per_1000: Interval
    found_per_1000: Interval
    recall: Interval
    classes: list[ClassFigures]


class VersionEstimate(msgspec.Struct, frozen=True):
    """The figures are for `pack_count` packs of the pool, of which experts labeled `label_count`.

    `shared` is null without labels. `undrawable_share` of the unlabeled packs had no chance in the
    last draw with a label. `newer_pack_count` packs were uploaded after every labeled one, and are
    not in the figures. Only `/v1/quality/estimate` has `missed_frame_ids`, which have a defect
    label and no alarm, and `alone`: a model of only this site's labels, with as many alarms.
    """

    version: int
    threshold: float
    class_thresholds: dict[str, float]
    pack_count: int = 0
    label_count: int = 0
    shared: ModelFigures | None = None
    alone: ModelFigures | None = None
    undrawable_share: float | None = None
    newer_pack_count: int = 0
    newer_alarms_per_1000: float | None = None
    missed_frame_ids: list[str] = []
    notes: list[str] = []
    warnings: list[str] = []


class AlarmModel(NamedTuple):
    version: int
    classifier: Classifier
    thresholds: Thresholds

    def compute_margins(self, class_scores: np.ndarray) -> np.ndarray:
        return compute_margins(class_scores, self.thresholds.expand(self.classifier.class_count))


def _describe_model(
    sample: ScoredSample, classes: Sequence[str], alarms: Alarms, selector: Alarms | None = None
) -> ModelFigures:
    estimator = RateEstimator(sample.packs, alarms, selector)
    labels, counts = np.arange(sample.packs.class_count), sample.packs.get_pack_counts()

    def estimate_classes(is_class: np.ndarray) -> tuple[Interval, Interval]:
        return estimator.estimate_found_defects(is_class), estimator.estimate_recall(is_class)

    return ModelFigures(
        1000 * float(np.average(alarms.is_alarm, weights=counts)),
        estimator.estimate_false_alarms(),
        *estimate_classes(labels > 0),
        [
            ClassFigures(classes[label], *estimate_classes(labels == label))
            for label in range(1, len(classes))
        ],
    )


def _get_undrawable_share(sample: ScoredSample) -> float | None:
    chance = max(sample.items, key=lambda item: item.round_index or 0).frame.chance
    unlabeled_count = sample.packs.unlabeled_count / sample.packs.sample_rate
    if chance is None or not unlabeled_count:
        return None
    return max(0.0, 1 - chance.eligible_count / unlabeled_count)


def _list_notes(shared: ModelFigures) -> Iterator[str]:
    if shared.false_alarms_per_1000.estimate is None:
        yield "Too little evidence for an estimate of false alarms: few alarms have a label."
    if names := [repr(item.name) for item in shared.classes if item.recall.estimate is None]:
        yield (
            f"Too little evidence for an estimate of the recall of {', '.join(names)}: the labels "
            "cannot rule out that many defects are among the packs without an alarm."
        )


def _describe_newer_packs(estimate: VersionEstimate, is_alarm: np.ndarray) -> list[str]:
    """`is_alarm` is for a sample of the packs that no label describes."""
    rate = estimate.shared.alarms_per_1000 if estimate.shared else 0
    if is_alarm.sum() < _MAX_ALARM_GROWTH * rate / 1000 * len(is_alarm) + _MIN_EXCESS_ALARM_COUNT:
        return []
    return [
        f"Version {estimate.version} raises {1000 * is_alarm.mean():,.0f} alarms for 1,000 of the "
        f"newest {estimate.newer_pack_count:,} packs, and {rate:,.1f} before. They have no labels "
        "yet, so no estimate applies to them. Check the cameras."
    ]


def _add_figures(
    estimate: VersionEstimate,
    sample: ScoredSample,
    classes: Sequence[str],
    alarms: Alarms,
    alone: Alarms | None,
    is_newer_alarm: np.ndarray,
) -> VersionEstimate:
    shared, packs = _describe_model(sample, classes, alarms), sample.packs
    rows = np.flatnonzero((packs.labels > 0) & ~alarms.is_alarm[: len(packs.labels)])
    rows = rows[np.argsort(-alarms.ranks[rows])][:_MAX_MISSED_FRAME_COUNT]
    estimate = replace(
        estimate,
        pack_count=round(packs.get_pack_counts().sum()),
        label_count=len(packs.labels),
        shared=shared,
        alone=alone and _describe_model(sample, classes, alone.match_count(alarms), alarms),
        undrawable_share=_get_undrawable_share(sample),
        newer_pack_count=round(len(is_newer_alarm) / packs.sample_rate),
        newer_alarms_per_1000=1000 * float(is_newer_alarm.mean()) if len(is_newer_alarm) else None,
        missed_frame_ids=[sample.items[row].frame.frame_id for row in rows],
        notes=list(_list_notes(shared)),
    )
    return replace(estimate, warnings=_describe_newer_packs(estimate, is_newer_alarm))


def fit_fold_model(
    labeled: Sequence[Assignment], pool_sample: np.ndarray, class_count: int, fold: int
) -> Classifier:
    """Fit a model of the site's labels alone, without those of `fold`."""
    items = [item for item in labeled if item.frame.unit % FOLD_COUNT != fold]
    features, labels = stack_labels(items, pool_sample.shape[1])
    return fit_standalone_model(features, labels, pool_sample, class_count)


def _describe_regression(
    sample: ScoredSample, classes: Sequence[str], versions: Sequence[int], alarms: Sequence[Alarms]
) -> str | None:
    if (regression := find_regression(sample.packs, *alarms)) is None:
        return None
    defects = f"packs of {classes[regression.label]!r}" if regression.label else "defects"
    return (
        f"Model quality has dropped: with as many alarms, version {versions[1]} names "
        f"{regression.rate:.3g} {defects} in 1,000 packs correctly, and version {versions[0]} "
        f"{regression.former_rate:.3g}. Check recent imports, and keep a good version in "
        "production with `fedlabel model approve`."
    )


async def estimate_versions(
    pool: Pool,
    labeled: Sequence[Assignment],
    classes: Sequence[str],
    models: Sequence[AlarmModel],
    reference: AlarmModel | None = None,
    fold_models: Sequence[Classifier] = (),
) -> tuple[list[VersionEstimate], str | None]:
    """Also return a warning if the first of `models` is worse than `reference`."""
    estimates = [
        VersionEstimate(version, thresholds.common, thresholds.name_exceptions(classes))
        for version, _, thresholds in models
    ]
    scored, sample = [*models, *filter(None, [reference])], None
    if select_drawn_labels(labeled):
        classifiers = [*(model.classifier for model in scored), *fold_models]
        sample = await score_pool_sample(pool, labeled, classifiers, len(classes))
    if sample is None:
        note = "Too little evidence for any estimate: experts have labeled no pack of the pool."
        return [replace(estimate, notes=[note]) for estimate in estimates], None

    def compute_estimates() -> tuple[list[VersionEstimate], str | None]:
        scores, alone = sample.scores, None
        alarms = [
            find_alarms(sample.packs, model.compute_margins(scores[:, index]))
            for index, model in enumerate(scored)
        ]
        if fold_models:
            columns = len(scored) + (sample.units % FOLD_COUNT).astype(np.int64)
            alone = find_alarms(sample.packs, scores[np.arange(len(scores)), columns])
        for index, model in enumerate(models):
            is_newer_alarm = model.compute_margins(sample.newer_scores[:, index]).max(axis=1) >= 0
            estimates[index] = _add_figures(
                estimates[index], sample, classes, alarms[index], alone, is_newer_alarm
            )
        if reference is None:
            return estimates, None
        versions = reference.version, models[0].version
        return estimates, _describe_regression(sample, classes, versions, (alarms[-1], alarms[0]))

    return await asyncio.to_thread(compute_estimates)
