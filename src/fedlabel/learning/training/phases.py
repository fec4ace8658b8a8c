"""The phases of a round that learn. Each plans its queries, and applies their sums to the state."""

from abc import ABC, abstractmethod
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import (
    CountQuery,
    HistogramQuery,
    LabelQuery,
    LearnerQuery,
    TailQuery,
)
from fedlabel.learning.interface import (
    LabelBatch,
    LearnerSettings,
    LearnerState,
    RoundContext,
    UnitBatch,
)
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.selection import calibration, tails
from fedlabel.learning.selection.strata import Strata, create_band_strata
from fedlabel.learning.selection.strategies import Strategy
from fedlabel.learning.selection.tails import TailSample
from fedlabel.learning.training import (
    bands,
    batch_counts,
    clustering,
    encoder_fitting,
    epoch,
    naming,
)
from fedlabel.learning.training.clustering import Search
from fedlabel.learning.training.components import Components, transfer_components
from fedlabel.learning.training.encoder_fitting import EncoderFit
from fedlabel.learning.training.epoch import Epoch
from fedlabel.learning.training.knowledge import Knowledge, read_knowledge
from fedlabel.learning.training.options import Options
from fedlabel.learning.training.preconditioner import Preconditioner, create_preconditioner
from fedlabel.learning.training.schedule import (
    STRATA_LABEL_COUNT,
    Schedule,
    is_search_due,
    record_batch,
)
from fedlabel.learning.training.state import read_section, write_sections
from fedlabel.learning.training.subspace import reduce_embedding

ENCODER_NOTICE_ROUNDS = 3
"""Workers have this long to apply a new encoder in the background."""
_MARKER_SHARE = 1e-7


@dataclass(frozen=True)
class Phase(ABC):
    settings: LearnerSettings
    options: Options
    strategy: Strategy

    @abstractmethod
    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        """The caller sets the `length` of a clipped sum."""

    @abstractmethod
    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState: ...

    def _plan_marker(self, name: str) -> CountQuery:
        """Only a sum can change the state, so a change that needs none gets an almost free one."""
        return CountQuery(name, _MARKER_SHARE * self.settings.statistics_rho)

    def _plan_tail_query(
        self, state: LearnerState, context: RoundContext, name: str, histogram_round_index: int
    ) -> HistogramQuery | TailQuery:
        """Each round bounds its tails with a histogram first."""
        sample = read_section(state, TailSample)
        if histogram_round_index != context.round_index:
            return tails.plan_histogram(read_section(state, Strata), sample, self.settings, context)
        return TailQuery(name, self.settings.tail_rho, 0, sample.tails)


class EncoderPhase(Phase):
    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        schedule, fit = read_section(state, Schedule), read_section(state, EncoderFit)
        if not schedule.has_next_encoder:
            return encoder_fitting.plan_fit_query(fit, self.settings, context)
        is_due = 0 <= schedule.encoder_round_index <= context.round_index
        return self._plan_marker("change") if is_due else None

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        fit, settings = read_section(state, EncoderFit), self.settings
        if query.name == "change":
            draft = reduce_embedding(fit.draft, read_section(state, Components).weights)
            return write_sections(replace(fit, draft=draft)) | self._change_embedding(state, draft)
        if isinstance(query, CountQuery):
            return write_sections(
                encoder_fitting.apply_unit_count(fit, settings, context, query.rho, total.item())
            )
        is_first = fit.first_round_index == 0
        fit = encoder_fitting.apply_fit_sum(fit, context, query.rho, total / settings.noise_std)
        if fit.is_running:
            return write_sections(fit)
        if is_first:
            return write_sections(fit) | self._change_embedding(state, fit.draft)
        return write_sections(fit, replace(read_section(state, Schedule), has_next_encoder=True))

    def record_scan(self, state: LearnerState, context: RoundContext) -> LearnerState:
        """The first scan after a fit announces its encoder to the workers."""
        schedule = read_section(state, Schedule)
        if not schedule.has_next_encoder or schedule.encoder_round_index >= 0:
            return {}
        round_index = context.round_index + ENCODER_NOTICE_ROUNDS
        return write_sections(replace(schedule, encoder_round_index=round_index))

    def install_model(self, embedding: Embedding, components: Components) -> LearnerState:
        """Return all sections that depend on the embedding."""
        search = clustering.create_search(embedding.direction_count)
        class_count = self.settings.class_count
        candidates = naming.create_candidates(search, class_count)
        knowledge = Knowledge(
            embedding, components, candidates, bands.create_bands(embedding.direction_count)
        )
        strata = self.strategy.create_strata(knowledge)
        picks = strata, tails.create_tail_sample(), calibration.create_calibration()
        return write_sections(*knowledge, create_preconditioner(embedding), search, *picks)

    def _change_embedding(self, state: LearnerState, new: Embedding) -> LearnerState:
        old, components = read_section(state, Embedding), read_section(state, Components)
        # An epoch that an aborted round left unfinished is in the old embedding, so it is dropped.
        schedule = replace(
            read_section(state, Schedule),
            has_next_encoder=False,
            encoder_round_index=-1,
            is_epoch_running=False,
        )
        components = transfer_components(components, old, new)
        return self.install_model(new, components) | write_sections(schedule)


class TrainingPhase(Phase):
    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        schedule = read_section(state, Schedule)
        is_counted = schedule.training_round_index == context.round_index
        if not context.is_training_round or (is_counted and not schedule.is_epoch_running):
            return None
        rho = self.settings.training_rho + self.settings.tail_rho
        name, share = "counts", batch_counts.MAX_SHARE
        if is_counted:
            name, share = "gradient", epoch.get_max_step_share(read_section(state, Epoch))
        return LabelQuery(name, rho, 0, schedule.first_retained_version, share)

    def compute_vectors(
        self, state: LearnerState, name: str, batch: LabelBatch
    ) -> list[OuterProduct]:
        knowledge = read_knowledge(state)
        if name == "counts":
            version = read_section(state, Schedule).version
            return batch_counts.compute_count_vectors(knowledge, self.settings, batch, version)
        running, components = read_section(state, Epoch), knowledge.components
        return epoch.compute_gradient_vectors(running, knowledge.embedding, components, batch)

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        if query.name == "counts":
            return self._start_epoch(state, context, total)
        embedding, components, *_ = read_knowledge(state)
        running = epoch.apply_gradient_sum(
            read_section(state, Epoch), components, embedding, total / self.settings.noise_std
        )
        if running.step_index < running.step_count:
            return write_sections(running)
        knowledge, preconditioner = self._finish_epoch(state, running)
        schedule = replace(read_section(state, Schedule), is_epoch_running=False)
        arrays = write_sections(*knowledge, preconditioner, schedule)
        is_due = schedule.strata_label_count >= STRATA_LABEL_COUNT
        if is_due and not read_section(state, Search).is_running:
            strata = self.strategy.create_strata(knowledge)
            arrays |= write_sections(strata, replace(schedule, strata_label_count=0.0))
        return arrays

    def _start_epoch(
        self, state: LearnerState, context: RoundContext, total: np.ndarray
    ) -> LearnerState:
        schedule = read_section(state, Schedule)
        knowledge, preconditioner = read_knowledge(state), read_section(state, Preconditioner)
        # The steps of an aborted round are kept.
        if schedule.is_epoch_running and read_section(state, Epoch).step_index:
            knowledge, preconditioner = self._finish_epoch(state, read_section(state, Epoch))
        knowledge, count = batch_counts.apply_count_sum(knowledge, self.settings, context, total)
        running = epoch.start_epoch(
            knowledge.components, preconditioner, self.options, count, context.version
        )
        schedule = record_batch(schedule, context, count)
        return write_sections(*knowledge, preconditioner, schedule, running)

    def _finish_epoch(self, state: LearnerState, last: Epoch) -> tuple[Knowledge, Preconditioner]:
        knowledge, preconditioner = read_knowledge(state), read_section(state, Preconditioner)
        components, preconditioner = epoch.finish_epoch(
            last, knowledge.components, preconditioner, knowledge.embedding
        )
        embedding, old, candidates, _ = knowledge
        # Labels that a class's other components miss go to its weakest one.
        order = np.argsort(old.information, kind="stable")
        weakest = order[np.unique(old.classes[order], return_index=True)[1]]
        gradients = last.gradient_sum[: embedding.direction_count, weakest]
        amplitude = (2 * self.settings.training_rho) ** 0.5 / self.settings.noise_std
        candidates = naming.update_log_odds(candidates, last.preconditioner, gradients, amplitude)
        candidates, components = naming.promote_candidates(candidates, components, embedding)
        return knowledge._replace(components=components, candidates=candidates), preconditioner


class SearchPhase(Phase):
    """Its histogram also positions the bands, and its first centroids define typicality."""

    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        search, schedule = read_section(state, Search), read_section(state, Schedule)
        if search.is_running:
            return self._plan_tail_query(state, context, "clusters", search.histogram_round_index)
        if not self.strategy.uses_search or not read_section(state, EncoderFit).unit_count:
            return None
        is_due = search.search_index < 0 or is_search_due(schedule, search, context)
        return self._plan_marker("start") if is_due else None

    def compute_vectors(self, state: LearnerState, batch: UnitBatch) -> list[OuterProduct]:
        knowledge = read_knowledge(state)
        frames = knowledge.analyze_frames(batch.features)
        is_open = frames.is_unexplained & ~naming.find_dismissed(
            knowledge.candidates, frames.points
        )
        reserve = clustering.RESERVE_SHARE * self.settings.tail_rho
        remaining_rho = is_open * np.maximum(batch.remaining_rho - reserve, 0)
        search = read_section(state, Search)
        return clustering.compute_search_vectors(search, frames.points, remaining_rho)

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        search, knowledge = read_section(state, Search), read_knowledge(state)
        if isinstance(query, CountQuery):
            strata = create_band_strata(knowledge.embedding.direction_count, np.zeros(0))
            search = clustering.start_search(search, context.assigned_estimate)
            return write_sections(search, replace(strata, max_thresholds=np.ones(1)))
        arrays: LearnerState = {}
        if isinstance(query, HistogramQuery):
            histogram = tails.read_histogram(query, self.settings, total)
            pool = bands.update_edges(knowledge.bands, query.edges[0], histogram.certain_counts[0])
            strata, last = read_section(state, Strata), read_section(state, TailSample)
            scope = clustering.get_scope(search, pool.unit_count)
            arrays = write_sections(tails.choose_tails(strata, histogram, *scope, last.age_days))
            search = replace(search, histogram_round_index=context.round_index)
        else:
            search = clustering.apply_search_sum(search, total / self.settings.noise_std)
            pool = knowledge.bands
            if (search.search_index, search.step_index) == (0, clustering.UNTRIMMED_STEP_COUNT):
                pool = replace(pool, centroids=search.centroids, mean_cosine=search.mean_cosine)
        knowledge = knowledge._replace(bands=pool)
        if not search.is_running:
            found = naming.create_candidates(search, self.settings.class_count)
            candidates = naming.merge_candidates(knowledge.candidates, found)
            knowledge = knowledge._replace(candidates=candidates)
        search = clustering.limit_search(search, pool.unit_count)
        if not search.is_running:
            arrays |= write_sections(self.strategy.create_strata(knowledge))
        return arrays | write_sections(search, *knowledge)
