"""The report's baselines. They have no privacy, and use every label that the experts can give."""

import functools
import multiprocessing
import operator
import os
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from multiprocessing.pool import ThreadPool
from pathlib import Path

import numpy as np
import pyarrow as pa

from fedlabel.errors import FedlabelError
from fedlabel.learning.calendars import compute_working_days, get_daily_capacity
from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.fill_values import replace_fill_values
from fedlabel.learning.model.metrics import summarize_quality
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
from fedlabel.tools.simulation.reference import (
    Candidate,
    ReferenceModel,
    compute_whitening,
    fit_large_set,
    sample_normal_rows,
    select_class_maxima,
)
from fedlabel.tools.simulation.scenario import LabeledSet, Scenario, ScenarioSite, Truth

Curves = dict[str, list[CurvePoint]]
BASELINE_TITLES = {
    "random": "Random sampling",
    "alone": "Largest site alone",
    "full": "Full supervision",
}
_NICENESS = 5
_BATCH_COUNT = 18
_EVALUATION_INTERVAL = 3
_WHITENED_LINEAR = Candidate(0.1, is_whitened=True)
_FULL_CANDIDATES = (
    Candidate(0.01),
    _WHITENED_LINEAR,
    Candidate(1, 1),
    Candidate(0.3, 0.5, is_whitened=True),
)
_FULL_SAMPLE_SIZES = 600, 3000
"""The units of each defect, and the normal ones, in the first fit of full supervision."""
_SCALING_SAMPLE_COUNT = 50_000
_MAX_DEVIATIONS = 1000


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
        self._scenario, self._test_set = scenario, test_set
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
        sample = self._features[:: len(self._features) // _SCALING_SAMPLE_COUNT + 1]
        sample = replace_fill_values(sample).astype(np.float64)
        self._means, deviations = sample.mean(axis=0), sample.std(axis=0)
        self._deviations = np.where(deviations > 0, deviations, 1)
        self._whitening = compute_whitening(self._standardize(sample))

    def compute_curves(self, round_count: int) -> Curves:
        """Return a curve for each key of `BASELINE_TITLES` that gets any label."""
        sites, has_arrived = self._scenario.sites, self._rounds < round_count
        counts = {site: self._count_labels(site, round_count) for site in sites}
        site_rows = {
            site: np.flatnonzero(has_arrived & (self._sites == site.site)) for site in sites
        }
        largest = max(sites, key=lambda site: (counts[site].any(), len(site_rows[site])))
        rows = np.flatnonzero(has_arrived)
        tasks = {
            "random": lambda: self._sample_units(rows, np.sum([*counts.values()], axis=0), False),
            "alone": lambda: self._sample_units(site_rows[largest], counts[largest], True),
            "full": lambda: [self._supervise_fully(rows)] if len(rows) else [],
        }
        # Unlike an executor, this pool does not wait for its threads after an interrupt.
        with ThreadPool(len(tasks)) as pool:
            curves = pool.map(operator.call, tasks.values())
        return {name: curve for name, curve in zip(tasks, curves, strict=True) if curve}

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
        keys = np.random.default_rng(0).random(len(rows))
        is_labeled, curve = np.zeros(len(rows), bool), []
        totals = np.linspace(0, int(counts[-1]), _BATCH_COUNT + 1).astype(int)
        for number, round_index in enumerate(np.searchsorted(counts, totals).tolist()):
            free = np.flatnonzero(~is_labeled & (self._rounds[rows] < round_index))
            is_labeled[free[np.argsort(keys[free])[: totals[number] - is_labeled.sum()]]] = True
            labeled_rows, is_evaluated = rows[is_labeled], number % _EVALUATION_INTERVAL == 0
            if not len(labeled_rows) or not (uses_margin or is_evaluated):
                continue
            predict = self._fit_model(labeled_rows, rows)
            if is_evaluated:
                curve.append(self._evaluate_labels(predict, labeled_rows, round_index))
            if uses_margin:
                keys = np.diff(np.sort(predict_in_batches(predict, self._features[rows])))[:, -1]
        return curve

    def _supervise_fully(self, rows: np.ndarray) -> CurvePoint:
        """Fit the true labels, and take each class's AP from the best candidate."""
        all_labels = self._truth.get_labels(self._frame_ids.take(rows))
        sample, weights = sample_normal_rows(all_labels)
        features, labels = self._standardize(self._features[rows[sample]]), all_labels[sample]
        models = (
            fit_large_set(
                candidate, features, labels, self._whitening, weights, *_FULL_SAMPLE_SIZES
            )
            for candidate in _FULL_CANDIDATES
        )
        precisions = select_class_maxima(
            self._evaluate_reference(model, 0, 0).class_average_precision for model in models
        )
        return CurvePoint(0, len(rows), precisions, *summarize_quality(np.array(precisions)))

    def _evaluate_labels(
        self, predict: Predictor, rows: np.ndarray, round_index: int
    ) -> CurvePoint:
        """Return the better of `predict` and a whitened linear model of the labeled `rows`."""
        features, labels = self._standardize(self._features[rows]), self._get_expert_labels(rows)
        linear = ReferenceModel(_WHITENED_LINEAR, features, labels, self._whitening)
        return max(
            evaluate_model(predict, self._test_set, round_index, len(rows)),
            self._evaluate_reference(linear, round_index, len(rows)),
            key=lambda point: point.macro_average_precision,
        )

    def _evaluate_reference(
        self, model: ReferenceModel, round_index: int, label_count: int
    ) -> CurvePoint:
        def predict(features: np.ndarray) -> np.ndarray:
            class_count = len(self._scenario.classes)
            return model.predict_probabilities(self._standardize(features), class_count)

        return evaluate_model(predict, self._test_set, round_index, label_count)

    def _standardize(self, features: np.ndarray) -> np.ndarray:
        standardized = (features - self._means) / self._deviations
        return np.asarray(standardized.clip(-_MAX_DEVIATIONS, _MAX_DEVIATIONS), np.float32)

    def _get_expert_labels(self, rows: np.ndarray) -> np.ndarray:
        return np.array([*map(self._get_expert_label, self._frame_ids.take(rows).to_pylist())])

    def _fit_model(self, rows: np.ndarray, pool_rows: np.ndarray) -> Predictor:
        labels = self._get_expert_labels(rows)
        sample = self._features[pool_rows[:: len(pool_rows) // POOL_SAMPLE_COUNT + 1]]
        model = fit_site_model(_create_prior(self._scenario), self._features[rows], labels, sample)
        return functools.partial(predict_probabilities, model)


def _send_curves(connection: Connection, create: Callable[[], Baselines], round_count: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(_NICENESS)
    result: Curves | FedlabelError
    try:
        result = create().compute_curves(round_count)
    except FedlabelError as error:
        result = FedlabelError(str(error))
    with suppress(BrokenPipeError):
        connection.send(result)


@contextmanager
def start_baselines(
    create: Callable[[], Baselines], round_count: int
) -> Iterator[Callable[[], Curves]]:
    """Yield a function that waits for the curves, which another process fits meanwhile.

    A thread would compete with the simulated experts' threads for the interpreter lock.
    """
    context = multiprocessing.get_context("spawn")
    reader, writer = context.Pipe(duplex=False)
    process = context.Process(target=_send_curves, args=(writer, create, round_count))

    def receive_curves() -> Curves:
        try:
            result: Curves | FedlabelError = reader.recv()
        except EOFError:
            raise FedlabelError("the baselines' process has failed; try --no-baseline") from None
        if isinstance(result, FedlabelError):
            raise result
        return result

    with reader:
        with writer:
            process.start()
        try:
            yield receive_curves
        finally:
            process.kill()
            process.join()
