"""The default learner. docs/learning.md describes the algorithm.

A round runs, in this order and each only if it is due: an encoder fit, training on the closed
batch, a cluster search, and the calibration of new picks.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import (
    CountQuery,
    HistogramQuery,
    LabelQuery,
    LearnerQuery,
    SampleQuery,
    TailQuery,
)
from fedlabel.learning.interface import (
    LabelBatch,
    LearnerSettings,
    LearnerState,
    PickPlan,
    RoundContext,
    UnitBatch,
)
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.embedding import DIRECTION_GAIN, Embedding, embed_features
from fedlabel.learning.model.encoder import create_encoder, encode_features
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.selection import calibration, strata, tails
from fedlabel.learning.selection.calibration import Allocation, Calibration, Stage
from fedlabel.learning.selection.strategies import MIN_DEFECT_LOGIT, ModelView, create_strategy
from fedlabel.learning.selection.strata import Strata
from fedlabel.learning.selection.tails import TailSample
from fedlabel.learning.training.bands import Bands
from fedlabel.learning.training import bands, clustering, encoder_fitting, epoch, naming
from fedlabel.learning.training.clustering import Search
from fedlabel.learning.training.components import (
    Components,
    compute_published_biases,
    create_components,
    join_components,
    transfer_components,
)
from fedlabel.learning.training.encoder_fitting import EncoderFit
from fedlabel.learning.training.epoch import Epoch
from fedlabel.learning.training.naming import Candidates
from fedlabel.learning.training.options import parse_options
from fedlabel.learning.training.preconditioner import Preconditioner, create_preconditioner
from fedlabel.learning.training.state import read_section, write_sections

ENCODER_NOTICE_ROUNDS = 3
LABEL_COUNT_SHARE = 0.003
RETAINED_LABEL_COUNT = 10_000
MAX_RETAINED_VERSIONS = 100
MIN_BATCH_COUNT = 240
RAMP_LABEL_COUNT = 2000
RAMP_DAYS = 2.5
ROUND_QUERY_COUNT = 6


class Schedule(msgspec.Struct, frozen=True):
    version: int = 0
    training_round_index: int = -1
    trained_estimate: float = 0.0
    """`RoundContext.assigned_estimate` in that round."""
    first_retained_version: int = 0
    is_epoch_running: bool = False
    encoder_round_index: int = -1
    """If not negative, the fit's draft replaces the embedding in this round."""


def _get_length(blocks: list[OuterProduct]) -> int:
    return sum(left.shape[1] * right.shape[1] for left, right in blocks)


class DefaultLearner:
    """Implements `fedlabel.learning.interface.Learner`."""

    version = 2

    def __init__(self, settings: LearnerSettings) -> None:
        self._settings = settings
        self._options = parse_options(settings.options)
        self._strategy = create_strategy(settings)

    def update_state(self, state: LearnerState) -> LearnerState:
        class_count = self._settings.class_count
        if not state:
            fit = encoder_fitting.create_encoder_fit(self._settings.feature_count)
            components = create_components(fit.draft, np.arange(1, class_count))
            picks = calibration.start_calibration(-1, Allocation(0, np.zeros(1), np.zeros(1)))
            arrays = write_sections(fit, Schedule(), picks, tails.create_tail_sample())
            arrays |= self._install_embedding(fit.draft, components)
            return arrays | write_sections(self._create_strata(arrays))
        embedding, components, candidates, *_ = self._read_model(state)
        added = np.arange(components.classes.max() + 1, class_count)
        if not len(added):
            return {}
        return write_sections(
            join_components(components, create_components(embedding, added)),
            naming.create_candidates(candidates.centroids, candidates.radii, class_count),
            replace(read_section(state, Schedule), is_epoch_running=False),
        )

    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        settings, schedule = self._settings, read_section(state, Schedule)
        if schedule.encoder_round_index < 0:
            fit = read_section(state, EncoderFit)
            if query := encoder_fitting.plan_fit_query(fit, settings, context):
                return query
        elif schedule.encoder_round_index <= context.round_index:
            return CountQuery("encoder_change", 1e-6 * settings.statistics_rho)
        no_rows = np.zeros((0, settings.feature_count), np.float32), *np.zeros((3, 0), np.int64)
        is_counted = schedule.training_round_index == context.round_index
        if context.is_training_round and (schedule.is_epoch_running or not is_counted):
            rho = settings.training_rho + settings.tail_rho
            name = "gradient" if is_counted else "naming"
            labels = LabelQuery(name, rho, 0, schedule.first_retained_version)
            if is_counted:
                running, share = read_section(state, Epoch), epoch.NEW_LABEL_SHARES[1]
                share /= running.step_count - share * running.step_index
            else:
                share = 1.01 * (naming.BUDGET_SHARE + LABEL_COUNT_SHARE)
            labels = replace(labels, max_share=share)
            blocks = self.compute_label_vectors(state, labels, LabelBatch(*no_rows))
            return replace(labels, length=_get_length(blocks))
        search, picks = read_section(state, Search), read_section(state, Calibration)
        if search.is_running:
            name, has_tails = "clusters", search.histogram_round_index == context.round_index
        elif self._get_pick_count(schedule, context) > 0:
            name, has_tails = picks.stage.name.lower(), picks.round_index == context.round_index
            if has_tails and picks.stage == Stage.DONE:
                return None
        else:
            return None
        sample = read_section(state, TailSample)
        if not has_tails:
            return tails.plan_histogram(
                "strata", read_section(state, Strata), sample, settings, context
            )
        tail = TailQuery(name, settings.tail_rho, 0, sample.tails)
        blocks = self.compute_pool_vectors(state, tail, UnitBatch(*no_rows))
        return replace(tail, length=_get_length(blocks))

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        if query.name == "encoder_change":
            arrays = self._change_encoder(state, read_section(state, EncoderFit).draft, context)
        elif isinstance(query, CountQuery | SampleQuery):
            arrays = self._apply_fit_sum(state, context, query, total)
        elif isinstance(query, HistogramQuery):
            arrays = self._apply_histogram(state, context, query, total)
        elif query.name == "naming":
            arrays = self._start_epoch(state, context, total)
        elif query.name == "gradient":
            arrays = self._apply_gradient_sum(state, context, total)
        elif query.name == "clusters":
            arrays = self._apply_search_sum(state, total)
        else:
            picks = read_section(state, Calibration)
            arrays = write_sections(calibration.apply_calibration_sum(picks, self._settings, total))
        if self._are_strata_stale(state, state | arrays):
            arrays |= write_sections(self._create_strata(state | arrays))
        return {
            name: array
            for name, array in arrays.items()
            if name not in state or not np.array_equal(array, state[name])
        }

    def plan_picks(self, state: LearnerState, context: RoundContext) -> PickPlan | None:
        picks, sample = read_section(state, Calibration), read_section(state, TailSample)
        if picks.round_index != context.round_index or picks.stage != Stage.DONE:
            return None
        return PickPlan(sample.tails, picks.expected_count, sample.counts)

    def create_scorer(self, state: LearnerState) -> Scorer:
        arrays = msgspec.structs.astuple(read_section(state, Strata))
        weights, biases, gains, offsets, _ = (array.astype(np.float32) for array in arrays)
        is_announced = read_section(state, Schedule).encoder_round_index >= 0
        return Scorer(
            create_encoder(read_section(state, Embedding)),
            weights,
            biases,
            gains,
            offsets,
            create_encoder(read_section(state, EncoderFit).draft) if is_announced else None,
        )

    def compute_pool_vectors(
        self, state: LearnerState, query: SampleQuery | TailQuery, batch: UnitBatch
    ) -> list[OuterProduct]:
        if isinstance(query, SampleQuery):
            fit = read_section(state, EncoderFit)
            return encoder_fitting.compute_fit_vectors(fit, query.rho, batch.features)
        if query.name == "clusters":
            points, is_normal = self._locate_frames(state, batch.features)
            remaining_rho = is_normal * batch.remaining_rho
            search = read_section(state, Search)
            return clustering.compute_search_vectors(search, points, remaining_rho)
        units = self._strategy.score_units(self._read_model(state), batch.features)
        return calibration.compute_calibration_vectors(
            read_section(state, Calibration), self._settings, units, batch.remaining_rho
        )

    def compute_label_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> list[OuterProduct]:
        embedding, components, candidates, pool_bands, version = self._read_model(state)
        if query.name == "gradient":
            running = read_section(state, Epoch)
            return epoch.compute_gradient_vectors(running, embedding, components.classes, batch)
        is_new = 1.0 * (batch.versions[:, None] > version)
        classes = is_new * np.eye(self._settings.class_count)[batch.labels]
        points, is_normal = self._locate_frames(state, batch.features)
        classes *= is_normal[:, None]
        amplitude = math.sqrt(2 * LABEL_COUNT_SHARE * self._settings.training_rho)
        return [
            naming.compute_naming_vectors(candidates, self._settings, points, classes),
            bands.compute_count_vectors(pool_bands, self._settings.training_rho, points, classes),
            OuterProduct(is_new, amplitude * is_new),
        ]

    def compute_pick_probabilities(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        units = self._strategy.score_units(self._read_model(state), batch.features)
        picks = read_section(state, Calibration)
        return calibration.compute_probabilities(picks, self._settings, units, batch.remaining_rho)

    def export_classifier(self, state: LearnerState) -> Classifier:
        embedding, trained = read_section(state, Embedding), read_section(state, Components)
        biases = compute_published_biases(trained, embedding.direction_count)
        return Classifier(embedding, trained.weights, biases, trained.classes)

    def _read_model(self, state: LearnerState) -> ModelView:
        return ModelView(
            read_section(state, Embedding),
            read_section(state, Components),
            read_section(state, Candidates),
            read_section(state, Bands),
            read_section(state, Schedule).version,
        )

    def _locate_frames(
        self, state: LearnerState, features: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        embedding, components, *_ = self._read_model(state)
        embedded = embed_features(embedding, features)
        logits = embedded @ components.weights + components.biases
        points = embedded[:, : embedding.direction_count] / DIRECTION_GAIN
        return points, logits.max(axis=1) < MIN_DEFECT_LOGIT

    def _are_strata_stale(self, old: LearnerState, new: LearnerState) -> bool:
        before, after = read_section(old, Schedule), read_section(new, Schedule)
        return (
            read_section(old, Search).is_running != read_section(new, Search).is_running
            or read_section(old, Embedding).projection is not read_section(new, Embedding).projection
            or before.is_epoch_running > after.is_epoch_running
        )

    def _create_strata(self, state: LearnerState) -> Strata:
        search = read_section(state, Search)
        if not search.is_running:
            return self._strategy.create_strata(self._read_model(state))
        whole = strata.create_band_strata(search.centroids.shape[1], np.zeros(0))
        return replace(whole, max_thresholds=np.ones(1))

    def _get_pick_count(self, schedule: Schedule, context: RoundContext) -> float:
        max_count = context.pick_limits.max_count
        open_count = context.assigned_estimate - schedule.trained_estimate
        share = self._options.first_batch_share + schedule.trained_estimate / RAMP_LABEL_COUNT
        if share >= 1 or context.age_days >= RAMP_DAYS or max_count < MIN_BATCH_COUNT / 2:
            return max_count
        count = max(share * (max_count + open_count), MIN_BATCH_COUNT) - open_count
        return min(count, max_count) if count >= MIN_BATCH_COUNT / 4 else 0

    def _install_embedding(self, embedding: Embedding, components: Components) -> LearnerState:
        search = clustering.create_search(embedding.direction_count)
        class_count = self._settings.class_count
        candidates = naming.create_candidates(search.centroids, search.radii, class_count)
        preconditioner = create_preconditioner(embedding)
        return write_sections(embedding, components, preconditioner, search, candidates, bands.create_bands())

    def _change_encoder(
        self, state: LearnerState, new: Embedding, context: RoundContext
    ) -> LearnerState:
        old, components = read_section(state, Embedding), read_section(state, Components)
        arrays = self._install_embedding(new, transfer_components(components, old, new))
        schedule = read_section(state, Schedule)
        arrays |= write_sections(replace(schedule, encoder_round_index=-1, is_epoch_running=False))
        return arrays | self._start_search(read_section(arrays, Search), context)

    def _start_search(self, last: Search, context: RoundContext) -> LearnerState:
        if self._settings.strategy != "default":
            return {}
        return write_sections(
            clustering.start_search(last, context.assigned_estimate)
        )

    def _apply_fit_sum(
        self,
        state: LearnerState,
        context: RoundContext,
        query: CountQuery | SampleQuery,
        total: np.ndarray,
    ) -> LearnerState:
        fit, settings = read_section(state, EncoderFit), self._settings
        if isinstance(query, CountQuery):
            return write_sections(
                encoder_fitting.apply_unit_count(fit, settings, context, query.rho, total.item())
            )
        fit = encoder_fitting.apply_fit_sum(fit, context, query.rho, total / settings.noise_std)
        if fit.is_running:
            return write_sections(fit)
        if not read_section(state, Embedding).centers.any():
            return write_sections(fit) | self._change_encoder(state, fit.draft, context)
        round_index = context.round_index + ENCODER_NOTICE_ROUNDS
        schedule = replace(read_section(state, Schedule), encoder_round_index=round_index)
        return write_sections(fit, schedule)

    def _apply_histogram(
        self, state: LearnerState, context: RoundContext, query: HistogramQuery, total: np.ndarray
    ) -> LearnerState:
        search, model = read_section(state, Search), self._read_model(state)
        amplitude = math.sqrt(2 * query.rho)
        counts = total.reshape(query.edges.shape) / amplitude
        count_std = self._settings.noise_std / amplitude
        if search.is_running:
            scope = search.scope
            counts_above = tails.count_significant_units(counts, count_std)[0]
            arrays = write_sections(
                replace(search, histogram_round_index=context.round_index),
                bands.update_edges(model.bands, query.edges[0], counts_above),
            )
        else:
            count = float(self._get_pick_count(read_section(state, Schedule), context))
            scope = min(10_000 + 20 * count, 40_000), 0.0
            limit = max(context.pick_limits.compute_exclusive_limit(count), 0)
            allocation = self._strategy.allocate_picks(model, count, limit)
            added = allocation.counts[len(model.components.classes) : -1]
            candidates = model.candidates
            if len(added) == len(candidates.radii):
                candidates = replace(candidates, pick_counts=candidates.pick_counts + added)
            picks = calibration.start_calibration(context.round_index, allocation)
            arrays = write_sections(picks, candidates)
        scanned = read_section(state, Strata)
        sample = tails.choose_tails(scanned, counts, count_std, *scope, context.age_days)
        return arrays | write_sections(sample)

    def _apply_search_sum(self, state: LearnerState, total: np.ndarray) -> LearnerState:
        settings = self._settings
        search = clustering.apply_search_sum(
            read_section(state, Search), total / settings.noise_std
        )
        if search.is_running:
            return write_sections(search)
        candidates = naming.create_candidates(search.centroids, search.radii, settings.class_count)
        return write_sections(search, naming.merge_candidates(read_section(state, Candidates), candidates))

    def _start_epoch(
        self, state: LearnerState, context: RoundContext, total: np.ndarray
    ) -> LearnerState:
        embedding, components, candidates, pool_bands, _ = self._read_model(state)
        schedule, preconditioner = (
            read_section(state, Schedule),
            read_section(state, Preconditioner),
        )
        if schedule.is_epoch_running and read_section(state, Epoch).step_index:
            components, preconditioner = self._finish_epoch(state, read_section(state, Epoch))
        candidates, components = naming.apply_naming_sum(
            candidates, components, embedding, self._settings, total[: -1 - 2 * bands.BAND_COUNT]
        )
        amplitude = math.sqrt(2 * LABEL_COUNT_SHARE * self._settings.training_rho)
        counted = (total[-1] - 3 * self._settings.noise_std) / amplitude
        label_count = max(context.new_label_estimate, counted, 1)
        retained_count = min(2 + int(RETAINED_LABEL_COUNT / label_count), MAX_RETAINED_VERSIONS)
        schedule = replace(
            schedule,
            version=context.version,
            training_round_index=context.round_index,
            trained_estimate=float(context.assigned_estimate),
            first_retained_version=max(context.version - retained_count, 0),
            is_epoch_running=True,
        )
        running = epoch.start_epoch(components, preconditioner, label_count, context.version)
        pool_bands = bands.apply_count_sum(
            pool_bands, self._settings.training_rho, label_count, total[-1 - 2 * bands.BAND_COUNT : -1]
        )
        return write_sections(candidates, components, preconditioner, schedule, running, pool_bands)

    def _finish_epoch(self, state: LearnerState, last: Epoch) -> tuple[Components, Preconditioner]:
        embedding, components = read_section(state, Embedding), read_section(state, Components)
        preconditioner, noise_std = read_section(state, Preconditioner), self._settings.noise_std
        return epoch.finish_epoch(last, components, preconditioner, embedding, noise_std)

    def _apply_gradient_sum(
        self, state: LearnerState, context: RoundContext, total: np.ndarray
    ) -> LearnerState:
        embedding, components = read_section(state, Embedding), read_section(state, Components)
        running = epoch.apply_gradient_sum(read_section(state, Epoch), components, embedding, total)
        if running.step_index < running.step_count:
            return write_sections(running)
        schedule = replace(read_section(state, Schedule), is_epoch_running=False)
        arrays = write_sections(*self._finish_epoch(state, running), schedule)
        search = read_section(state, Search)
        if context.assigned_estimate - search.assigned_estimate > min(
            500 + search.assigned_estimate, 1900
        ):
            arrays |= self._start_search(search, context)
        return arrays
