"""Plans the sums that lead to a round's picks. An ordinary round needs only the calibration.

New strata or new uploads first need a histogram, which finds the tails. A day's uploads also need
one sum that looks for an unknown defect among the outliers.
"""

import zlib

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import HistogramQuery, LearnerQuery, TailQuery
from fedlabel.learning.hyperparameters import Hyperparameters
from fedlabel.learning.interface import (
    LearnerSettings,
    LearnerState,
    PickPlan,
    RoundContext,
    UnitBatch,
)
from fedlabel.learning.model.codebook import Codebook
from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.rates import compute_counted_share, update_rates
from fedlabel.learning.search_state import read_searches
from fedlabel.learning.sections import read_section, write_sections
from fedlabel.learning.selection import calibration, concentration, pool_summary, tails
from fedlabel.learning.selection.calibration import Groups
from fedlabel.learning.selection.default_strategy import (
    FILLER_LOGIT,
    FILLER_STDS,
    OUTLIER_QUANTILE,
)
from fedlabel.learning.selection.public_model import PoolSummary, PublicModel
from fedlabel.learning.selection.score_cache import ScoreCache
from fedlabel.learning.selection.strata import Strata
from fedlabel.learning.selection.strategies import create_strategy
from fedlabel.learning.selection.tails import TailSample

MAX_CALIBRATION_COUNT = 4
MAX_UNRESOLVED_COUNT = 45
MAX_UNRESOLVED_SHARE = 0.4
"""The calibration is repeated while more picks have an imprecise threshold."""
MIN_REMAINING_UNIT_COUNT = 60
"""Five times the noise of a calibration. A pool with fewer units counts as used up."""
MAX_RANK = 100.0
_MAX_GROUP_FACTOR = 1.5
"""Of the class limit. If one site may hold a whole group, it must stay below the group's cut."""
_RAMP_START_SHARE = 0.3
_MAX_ORDINARY_FACTOR = 3
"""Bounds the units that are fetched for the fillers of a tiny site, relative to all others."""
_MIN_POOL_SHARE = 0.5
"""A histogram that counts less of the expected pool may have missed a site's shards."""


class Selection(msgspec.Struct, frozen=True):
    components: Components
    """Those of the last calibration. A label sum of the same step does not change its picks."""
    groups: Groups
    next_strata: Strata
    class_limit: float = 0.0
    strata_index: int = 0
    strata_age: float = 0.0
    """The epochs of training that `next_strata` do not reflect."""
    are_strata_pending: bool = False
    histogram_admission_index: int = -1
    """`RoundContext.admission_round_index` at the last histogram of the present strata."""
    cluster_admission_index: int = -1
    round_index: int = -1
    calibration_count: int = 0
    """The number of calibrations in that round."""
    strategy_id: int = 0
    has_units: bool = False
    """Whether a calibration has told the pool from an empty one."""
    expected_unit_count: float = 0.0
    """The size of the pool before the histogram that chose the tails."""
    histogram_round_index: int = -1
    detection_day: int = 0
    """`RoundContext.day` at the last calibration that noise alone could not explain."""
    planned_share: float = 1.0


class Selector:
    def __init__(self, settings: LearnerSettings, parameters: Hyperparameters) -> None:
        self._settings = settings
        self._parameters = parameters
        self._strategy = create_strategy(settings)
        self._strategy_id = zlib.crc32(settings.strategy.encode())
        self._score_cache = ScoreCache(self._strategy)

    def create_sections(
        self, embedding: Embedding, components: Components, codebook: Codebook, unit_count: float
    ) -> LearnerState:
        pool = pool_summary.create_pool_summary(embedding.direction_count)
        pool = replace(pool, unit_count=unit_count)
        model = PublicModel(
            embedding, components, codebook, pool, np.zeros(0), 0, np.zeros(len(components.classes))
        )
        strata = self._strategy.create_strata(model)
        selection = Selection(components, calibration.create_groups(0), strata)
        selection = replace(selection, strategy_id=self._strategy_id)
        return write_sections(pool, strata, selection, tails.create_tail_sample())

    def record_training(self, state: LearnerState, epoch_count: float) -> LearnerState:
        """Count picks with the lag of their labels, and prepare new strata when they are due."""
        selection = read_section(state, Selection)
        groups = selection.groups
        counts = groups.uncounted_counts * compute_counted_share(epoch_count)
        groups = replace(
            groups,
            uncounted_counts=groups.uncounted_counts - counts,
            pick_rates=update_rates(groups.pick_rates, counts, epoch_count),
        )
        selection = replace(selection, groups=groups)
        age = selection.strata_age + epoch_count
        has_new_direction = read_searches(state).has_new_direction
        if age < self._parameters.strata_epoch_count and not has_new_direction:
            return write_sections(replace(selection, strata_age=age))
        selection = replace(
            selection,
            next_strata=self._strategy.create_strata(_read_model(state)),
            strata_index=selection.strata_index + 1,
            strata_age=0.0,
            are_strata_pending=True,
        )
        return write_sections(selection)

    def install_strata(self, state: LearnerState) -> LearnerState:
        """Switch to the prepared strata, which voids the tails and the calibration."""
        selection = read_section(state, Selection)
        if selection.strategy_id != self._strategy_id:
            selection = replace(
                selection,
                groups=calibration.create_groups(0),
                next_strata=self._strategy.create_strata(_read_model(state)),
                strategy_id=self._strategy_id,
            )
        elif not selection.are_strata_pending:
            return {}
        selection = replace(
            selection, are_strata_pending=False, histogram_admission_index=-1, round_index=-1
        )
        return write_sections(selection, selection.next_strata)

    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        selection, sample = read_section(state, Selection), read_section(state, TailSample)
        limits, tail_rho = context.pick_limits, self._settings.tail_rho
        if not limits.max_count or _is_calibrated(selection, context):
            return None
        is_due = selection.histogram_admission_index != context.admission_round_index
        is_repeatable = selection.histogram_round_index != context.round_index
        if is_due or (is_repeatable and self._exceeds_tails(state, selection.expected_unit_count)):
            strata = read_section(state, Strata)
            return tails.plan_histogram(strata, sample, self._settings, context)
        is_limited = limits.compute_exclusive_limit(limits.max_count) < limits.max_count
        if is_limited and selection.cluster_admission_index != context.admission_round_index:
            return TailQuery("cluster", pool_summary.CLUSTER_SHARE * tail_rho, 0, sample.tails)
        return TailQuery("calibration", calibration.RESERVE_SHARE * tail_rho, 0, sample.tails)

    def _exceeds_tails(self, state: LearnerState, unit_count: float) -> bool:
        """Return whether the tails would fetch far too many units from a pool of `unit_count`."""
        counted = read_section(state, PoolSummary).unit_count
        return _MIN_POOL_SHARE * unit_count > max(counted, self._parameters.max_fetched_count)

    def compute_vectors(
        self, state: LearnerState, query: TailQuery, batch: UnitBatch
    ) -> list[OuterProduct]:
        model = _read_model(state)
        if query.name == "cluster":
            frames = model.analyze_frames(batch.features)
            return [pool_summary.compute_cluster_vectors(frames, query.rho)]
        scores = self._score_units(state, model, batch)
        group_count = sum(matrix.shape[1] for matrix in scores)
        groups = calibration.resize_groups(read_section(state, Selection).groups, group_count)
        return calibration.compute_vectors(groups, self._settings, scores, batch.remaining_rho)

    def apply_sum(
        self,
        state: LearnerState,
        context: RoundContext,
        query: LearnerQuery,
        total: np.ndarray,
        allowed_count: float,
    ) -> LearnerState:
        """The sites have slots for `allowed_count` picks, if they are as concentrated as before."""
        selection, pool = read_section(state, Selection), read_section(state, PoolSummary)
        full_count = self._choose_pick_count(context)
        count = min(full_count, allowed_count)
        admission_index = context.admission_round_index
        class_limit = context.pick_limits.compute_exclusive_limit(count)
        if isinstance(query, HistogramQuery):
            histogram = tails.read_histogram(query, self._settings, total)
            selection = replace(selection, histogram_round_index=context.round_index)
            if selection.histogram_admission_index != admission_index:
                expected = max(pool.unit_count, _MIN_POOL_SHARE * selection.expected_unit_count)
                selection = replace(selection, expected_unit_count=expected)
            elif not self._exceeds_tails(state, histogram.certain_counts[:, 0].sum()):
                return write_sections(selection)  # A repetition has more noise than the original.
            strata = read_section(state, Strata)
            unit_count = max(self._parameters.max_fetched_count, 10 * count)
            ordinary_count = min(
                context.pick_limits.ordinary_count, _MAX_ORDINARY_FACTOR * unit_count
            )
            return write_sections(
                replace(selection, histogram_admission_index=admission_index),
                pool_summary.update_bands(pool, histogram.certain_counts, strata.is_band),
                tails.choose_tails(strata, histogram, unit_count, ordinary_count, context.age_days),
            )
        if query.name == "cluster":
            total = total / self._settings.noise_std
            pool = pool_summary.apply_cluster_sum(pool, total, class_limit / count)
            return write_sections(replace(selection, cluster_admission_index=admission_index), pool)
        model = _read_model(state)
        if not context.assigned_estimate:
            # A reduced first batch measures the concentration, so it has all groups of later ones.
            model = model._replace(pick_rates=np.ones(int(count < full_count)))
        targets = self._strategy.allocate_picks(model, count, class_limit)
        if context.site_capacities and concentration.shares_allowance(context):
            # Any group can turn out to be one site's class, so it must fit that site's slots.
            group_counts = targets[1:].clip(max=context.site_capacities.first_draw_count)
            targets = np.append(targets.sum() - group_counts.sum(), group_counts)
        elif concentration.has_excess(state, context):
            targets = np.append(targets[0], targets[1:].clip(max=_MAX_GROUP_FACTOR * class_limit))
            count = max(targets.sum(), 1)
        elif not model.components.is_confirmed.any():  # Ordinary frames then change no sum.
            targets, count = np.append(targets[0] + full_count - count, targets[1:]), full_count
        groups = calibration.resize_groups(selection.groups, len(targets))
        is_repeated = selection.round_index == context.round_index
        earlier_counts = np.maximum(groups.uncounted_counts - is_repeated * groups.pick_counts, 0)
        has_units = calibration.has_units(groups, self._settings, total)
        groups = calibration.apply_sum(groups, self._settings, total, targets)
        selection = replace(
            selection,
            has_units=selection.has_units or has_units,
            detection_day=context.day if has_units else selection.detection_day,
            components=model.components,
            groups=replace(groups, uncounted_counts=earlier_counts + groups.pick_counts),
            class_limit=class_limit,
            planned_share=count / full_count,
            round_index=context.round_index,
            calibration_count=1 + is_repeated * selection.calibration_count,
        )
        return write_sections(selection)

    def plan_picks(
        self, state: LearnerState, context: RoundContext, has_fit: bool
    ) -> PickPlan | None:
        """A calibration counts only the units near its thresholds, and a fit counts all."""
        selection, sample = read_section(state, Selection), read_section(state, TailSample)
        count = min(float(selection.groups.pick_counts.sum()), context.pick_limits.max_count)
        if not (selection.has_units or context.assigned_estimate or has_fit):
            return None
        limit, group_counts = min(count, selection.class_limit), selection.groups.pick_counts[1:]
        counts = tuple(group_counts.tolist())
        return PickPlan(sample.tails, count, sample.counts, limit, counts, selection.planned_share)

    def mark_directed_frames(self, state: LearnerState, features: np.ndarray) -> np.ndarray:
        """Mark the frames that rank before the ordinary ones, because of a novelty or a score."""
        frames = _read_model(state).analyze_frames(features)
        is_aligned = (frames.projections > FILLER_STDS).any(axis=1)
        is_outlier = frames.novelty_quantiles < OUTLIER_QUANTILE
        return np.asarray(is_aligned | is_outlier | (frames.max_logits >= FILLER_LOGIT))

    def compute_probabilities(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        groups, scores = self._score_picks(state, batch)
        return calibration.compute_probabilities(
            groups, self._settings, scores, batch.remaining_rho
        )

    def compute_filler_weights(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        return calibration.compute_filler_weights(*self._score_picks(state, batch))

    def compute_pick_groups(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        return calibration.find_likeliest_groups(*self._score_picks(state, batch))

    def compute_pick_ranks(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        """Rank the likeliest defects first. Any site then cuts those that change the sums least."""
        model = _read_model(state)._replace(components=read_section(state, Selection).components)
        logits = model.analyze_frames(batch.features).logits.max(axis=1)
        ranks = np.clip(MAX_RANK / 2 + logits, 1, MAX_RANK)
        return np.asarray(ranks * (self.compute_pick_groups(state, batch) > 0))

    def _score_picks(
        self, state: LearnerState, batch: UnitBatch
    ) -> tuple[Groups, list[np.ndarray]]:
        selection = read_section(state, Selection)
        model = _read_model(state)._replace(components=selection.components)
        return selection.groups, self._score_units(state, model, batch)

    def _score_units(
        self, state: LearnerState, model: PublicModel, batch: UnitBatch
    ) -> list[np.ndarray]:
        rates = read_section(state, TailSample).tails.rates[batch.strata]
        # These fields change between the calibration and the picks.
        model = model._replace(pick_rates=np.zeros(0), strata_index=0, search_purities=np.zeros(0))
        return self._score_cache.score_units(model, batch.features, rates)

    def _choose_pick_count(self, context: RoundContext) -> float:
        ramp_days = self._parameters.ramp_days
        share = _RAMP_START_SHARE + context.age_days / ramp_days if ramp_days else 1
        return float(context.pick_limits.max_count * min(share, 1))


def is_pool_used_up(state: LearnerState) -> bool:
    """Return whether the last calibration planned every remaining unit, and found only a few.

    Group 0 makes up for what the others lack. Another learner's `state` gives `False`.
    """
    if "Selection.groups.thresholds" not in state:
        return False
    groups = read_section(state, Selection).groups
    takes_all_units = groups.thresholds[:1].tolist() == [0]
    return takes_all_units and bool(groups.pick_counts.sum() < MIN_REMAINING_UNIT_COUNT)


def is_pool_empty_since(state: LearnerState, day: int, round_index: int) -> bool:
    """Return whether round `round_index` has calibrated, and no unit was detected from `day` on.

    Another learner's `state` gives `False`.
    """
    if "Selection.groups.thresholds" not in state:
        return False
    selection = read_section(state, Selection)
    return selection.round_index == round_index and selection.detection_day < day


def has_counted_admission(state: LearnerState, admission_round_index: int) -> bool:
    """Return whether the default learner has calibrated on the uploads of that admission."""
    return read_section(state, Selection).round_index >= admission_round_index


def _read_model(state: LearnerState) -> PublicModel:
    selection = read_section(state, Selection)
    return PublicModel(
        read_section(state, Embedding),
        read_section(state, Components),
        read_section(state, Codebook),
        read_section(state, PoolSummary),
        selection.groups.pick_rates,
        selection.strata_index,
        read_searches(state).columns.purities,
    )


def _is_calibrated(selection: Selection, context: RoundContext) -> bool:
    groups = selection.groups
    unresolved_count = groups.target_counts[~groups.is_resolved].sum()
    max_count = min(MAX_UNRESOLVED_SHARE * groups.pick_counts.sum(), MAX_UNRESOLVED_COUNT)
    # A coarse count that has set a threshold may be noise. The next one is precise there.
    is_pool_known = selection.has_units or context.assigned_estimate > 0
    needs_confirmation = not is_pool_known and groups.pick_counts[groups.thresholds > 0].any()
    return selection.round_index == context.round_index and (
        (unresolved_count <= max_count and not needs_confirmation)
        or selection.calibration_count >= MAX_CALIBRATION_COUNT
    )
