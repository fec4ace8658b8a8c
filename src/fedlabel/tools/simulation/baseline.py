"""The report's baselines. They have no privacy, and use every label that the experts can give."""

import functools
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa

from fedlabel.learning.calendars import compute_working_days, get_daily_capacity
from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.site_model import POOL_SAMPLE_COUNT, fit_site_model
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.frames import read_frame_batches
from fedlabel.tools.simulation.curve import (
    CurvePoint,
    Predictor,
    evaluate_model,
    predict_in_batches,
)
from fedlabel.tools.simulation.experts import LabelOracle
from fedlabel.tools.simulation.scenario import LabeledSet, Scenario, ScenarioSite, Truth

BASELINE_TITLES = {
    "random": "Random sampling",
    "alone": "Largest site alone",
    "full": "Full supervision",
}
_BATCH_COUNT = 18
_EVALUATION_INTERVAL = 3
_FULL_SAMPLE_COUNT = 6000
_FULL_FIT_COUNT = 3


def _create_prior(scenario: Scenario) -> Classifier:
    """Return a model by which each defect is rare, whatever the features."""
    ones, classes = np.ones(scenario.feature_count, np.float32), np.arange(1, len(scenario.classes))
    embedding = Embedding(ones, ones, ones[:, None], ones[:1])
    weights = np.zeros((embedding.output_count, len(classes)), np.float32)
    return Classifier(embedding, weights, weights[0] - 6, classes)


class Baselines:
    """Holds the first frame of each unit."""

    def __init__(
        self, directory: Path, scenario: Scenario, test_set: LabeledSet, seed: int
    ) -> None:
        self._scenario, self._test_set, self._rng = scenario, test_set, np.random.default_rng(0)
        self._truth = Truth(directory, len(scenario.classes))
        self._get_expert_label = functools.cache(LabelOracle(scenario, self._truth, seed).get_label)
        features, frame_ids, origins = [], [], []
        for arrival in scenario.arrival_schedule:
            batches = read_frame_batches(directory / arrival.path, scenario.feature_count)
            for batch in map(FeatureOrder(scenario.feature_names).align_batch, batches):
                units = (batch.group_ids or batch.frame_ids).fill_null(batch.frame_ids)
                rows = np.unique(units.dictionary_encode().indices, return_index=True)[1]
                features.append(batch.features[rows])
                frame_ids.append(batch.frame_ids.take(rows))
                origins.append(np.tile([arrival.site, arrival.round_index], (len(rows), 1)))
        self._features, self._frame_ids = np.concatenate(features), pa.concat_arrays(frame_ids)
        self._sites, self._rounds = np.concatenate(origins).T

    def compute_curves(self, round_count: int) -> dict[str, list[CurvePoint]]:
        """Return a curve for each key of `BASELINE_TITLES` that gets any label."""
        sites, has_arrived = self._scenario.sites, self._rounds < round_count
        counts = {site: self._count_labels(site, round_count) for site in sites}
        site_rows = {
            site: np.flatnonzero(has_arrived & (self._sites == site.site)) for site in sites
        }
        largest = max(sites, key=lambda site: (counts[site].any(), len(site_rows[site])))
        rows = np.flatnonzero(has_arrived)
        curves = {
            "random": self._sample_units(rows, np.sum([*counts.values()], axis=0), False),
            "alone": self._sample_units(site_rows[largest], counts[largest], True),
            "full": [self._supervise_fully(rows)] if len(rows) else [],
        }
        return {name: curve for name, curve in curves.items() if curve}

    def _count_labels(self, site: ScenarioSite, round_count: int) -> np.ndarray:
        """Return the labels by the start of each round, at the site's share of the budget."""
        scenario, member = self._scenario, self._scenario.declare_member(site)
        if not member.has_experts:
            return np.zeros(round_count)
        share = site.expert_count / sum(other.expert_count for other in scenario.sites)
        daily_count = min(get_daily_capacity(member), share * scenario.daily_label_budget)
        times = np.array([*map(scenario.get_round_time, range(round_count))])
        return np.asarray(daily_count * compute_working_days(member, times[0], times))

    def _sample_units(
        self, rows: np.ndarray, counts: np.ndarray, uses_margin: bool
    ) -> list[CurvePoint]:
        """Label batches of random units, or else of those with the smallest margin."""
        keys, is_labeled, curve = self._rng.random(len(rows)), np.zeros(len(rows), bool), []
        totals = np.linspace(0, int(counts[-1]), _BATCH_COUNT + 1).astype(int)
        for number, round_index in enumerate(np.searchsorted(counts, totals).tolist()):
            free = np.flatnonzero(~is_labeled & (self._rounds[rows] < round_index))
            is_labeled[free[np.argsort(keys[free])[: totals[number] - is_labeled.sum()]]] = True
            labeled_rows, is_evaluated = rows[is_labeled], number % _EVALUATION_INTERVAL == 0
            if not len(labeled_rows) or not (uses_margin or is_evaluated):
                continue
            predict = self._fit_model(labeled_rows, rows, self._get_expert_label)
            if is_evaluated:
                curve.append(
                    evaluate_model(predict, self._test_set, round_index, len(labeled_rows))
                )
            if uses_margin:
                keys = np.diff(np.sort(predict_in_batches(predict, self._features[rows])))[:, -1]
        return curve

    def _supervise_fully(self, rows: np.ndarray) -> CurvePoint:
        """Fit a sample of each class, and then add the units on which the fit errs most."""
        labels = self._truth.get_labels(self._frame_ids.take(rows))
        class_share = np.where(labels, 1 / (len(self._scenario.classes) - 1), 1)
        rates = _FULL_SAMPLE_COUNT * class_share / np.bincount(labels)[labels]
        is_used = self._rng.random(len(rows)) < rates
        predict = self._fit_model(rows[is_used], rows, self._truth.get_label)
        for _ in range(_FULL_FIT_COUNT - 1):
            likelihoods = predict_in_batches(predict, self._features)[rows, labels]
            is_used[np.argsort(likelihoods + is_used)[:_FULL_SAMPLE_COUNT]] = True
            predict = self._fit_model(rows[is_used], rows, self._truth.get_label)
        return evaluate_model(predict, self._test_set, 0, len(rows))

    def _fit_model(
        self, rows: np.ndarray, pool_rows: np.ndarray, get_label: Callable[[str], int]
    ) -> Predictor:
        labels = np.array([*map(get_label, self._frame_ids.take(rows).to_pylist())])
        sample = self._features[pool_rows[:: len(pool_rows) // POOL_SAMPLE_COUNT + 1]]
        model = fit_site_model(_create_prior(self._scenario), self._features[rows], labels, sample)
        return functools.partial(predict_probabilities, model)
