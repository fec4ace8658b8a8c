"""The public state: a pure function of the log, equal at the coordinator and at every site."""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import Purpose, compute_budgets, rho_to_charge
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.errors import ConflictError
from fedlabel.learning.selection.pacing import BudgetState
from fedlabel.learning.selection.threshold import (
    HistogramQuery,
    SearchState,
    compute_round_allowances,
)
from fedlabel.learning.training.interface import (
    CountQuery,
    LabelQuery,
    LearnerQuery,
    LearnerState,
    PoolQuery,
    RoundContext,
)
from fedlabel.services.protocol.cohorts import Cohorts
from fedlabel.services.protocol.entries import Closing, Entry, Opening, Query, Step
from fedlabel.services.protocol.lineage import Lineage
from fedlabel.services.protocol.shifts import (
    MAX_SAMPLED_SHARE,
    compute_training_interval,
    samples_first_day,
)


class Round(msgspec.Struct, frozen=True):
    """The round that is open."""

    context: RoundContext
    time: int
    is_scheduled: bool
    leaving_sites: tuple[str, ...]
    first_candidate_round: int
    """Older cohorts cannot pay for this round's broad histograms."""
    broad_charge: int = 0
    narrow_charge: int = 0
    has_label_step: bool = False
    has_selection_step: bool = False


class PublicState(msgspec.Struct, frozen=True):
    next_index: int = 0
    head_digest: bytes = b""
    time: int = 0
    federation: Federation | None = None
    round: Round | None = None
    pending_query: Query | None = None
    """The query whose sum the next entry opens."""
    learner: LearnerState = {}
    search: SearchState = msgspec.field(default_factory=SearchState)
    budget: BudgetState = msgspec.field(default_factory=lambda: BudgetState(day=0))
    earlier_days_estimate: float = 0.0
    earlier_rosters_bound: int = 0
    """An upper bound on what earlier rosters assigned on the current budget day."""
    cohorts: Cohorts = Cohorts()
    lineage: Lineage = Lineage()
    """Covers all committed rounds. Its version is that of the latest published model."""
    published_lineage: Lineage = Lineage()
    """`lineage` as it was when its version was published."""
    published_arrays: dict[str, np.ndarray | None] = {}
    """The published value of each `learner` array that has changed since. `None` means absent."""
    start_time: int = 0
    is_sampling: bool = False
    """Whether the latest round sampled evenly, as `fedlabel.services.protocol.shifts` describes."""
    last_training_time: int = 0
    last_training_round: int = -1
    last_label_step_index: int = -1
    has_abandoned_labels: bool = False
    """A sum over labels was never opened, and no version has been published since."""
    last_abandonment_index: int = -1
    """The last entry that aborted a round instead of opening its sum over labels."""
    schedule_start_round: int = 0
    """The first round with the current `round_seconds`."""
    departed_sites: tuple[str, ...] = ()
    """Leaving sites whose final training round has been committed."""

    def compute_day_total(self, reservation_sum: np.ndarray) -> int:
        """Return an upper bound on the day's assignments, those of earlier rosters included."""
        return int(reservation_sum[0]) + self.earlier_rosters_bound

    def get_federation(self) -> Federation:
        if self.federation is None:
            raise ConflictError("no round has been opened yet")
        return self.federation

    def get_published_learner(self) -> LearnerState:
        arrays = self.learner | self.published_arrays
        return {name: array for name, array in arrays.items() if array is not None}

    def get_round(self) -> Round:
        if self.round is None:
            raise ConflictError("no round is open")
        return self.round


def apply_entry(state: PublicState, entry: Entry) -> PublicState:
    return apply_action(apply_results(state, entry), entry)


def apply_action(state: PublicState, entry: Entry) -> PublicState:
    """Apply the rest of `entry` to the result of `apply_results`."""
    if isinstance(entry.action, Step):
        state = _apply_query(state, entry.action.query)
    else:
        state = _close_round(state, entry.action)
    return replace(state, next_index=entry.index + 1, head_digest=entry.digest)


def apply_results(state: PublicState, entry: Entry) -> PublicState:
    """Apply everything in `entry` that precedes its action."""
    if isinstance(state.pending_query, LearnerQuery):
        context = state.get_round().context
        context = context._replace(query_index=context.query_index + 1)
        state = replace(state, round=replace(state.get_round(), context=context))
    if isinstance(state.pending_query, LabelQuery) and entry.action == Closing("aborted"):
        state = replace(state, has_abandoned_labels=True, last_abandonment_index=state.next_index)
    budget = entry.budget or state.budget
    if budget.day != state.budget.day:
        estimate = state.earlier_days_estimate + state.budget.estimate
        state = replace(state, earlier_days_estimate=estimate, earlier_rosters_bound=0)
    replaced_arrays = {name: state.learner.get(name) for name in entry.learner_changes}
    state = replace(
        state,
        time=entry.time,
        pending_query=None,
        learner=state.learner | entry.learner_changes,
        published_arrays=replaced_arrays | state.published_arrays,
        search=entry.search or state.search,
        budget=budget,
    )
    return _open_round(state, entry.opening) if entry.opening else state


def removes_member(state: PublicState, opening: Opening) -> bool:
    old, new = state.federation, opening.federation
    return bool(old and new and set(old.site_names) - set(new.site_names))


def find_first_statistics_round(state: PublicState, query: CountQuery | PoolQuery) -> int:
    """Return the oldest cohort that contributes to `query`, which `state` has not charged yet."""
    budget = compute_budgets(state.get_federation().privacy)[Purpose.STATISTICS]
    max_spent_charge = budget - rho_to_charge(query.rho)
    first_round = state.cohorts.find_first_round(Purpose.STATISTICS, max_spent_charge)
    return max(first_round, query.first_round_index)


def _open_round(state: PublicState, opening: Opening) -> PublicState:
    federation = opening.federation or state.get_federation()
    lifetime_seconds = federation.privacy.unit_lifetime_days * SECONDS_PER_DAY
    cohorts = state.cohorts.add_round(opening.round_index, state.time, lifetime_seconds)
    broad_allowance, _ = compute_round_allowances(federation)
    max_spent_charge = compute_budgets(federation.privacy)[Purpose.BROAD_SEARCH] - broad_allowance
    interval, start_time = compute_training_interval(federation), state.start_time or state.time
    # The round after the last sampled one trains too, so that the first window starts there.
    was_sampling = state.lineage.version == 0 or state.is_sampling
    is_sampling = (
        was_sampling and state.time < start_time + interval and samples_first_day(federation)
    )
    state = replace(state, start_time=start_time, is_sampling=is_sampling)
    context = RoundContext(
        round_index=opening.round_index,
        query_index=0,
        is_training_round=was_sampling or state.time >= state.last_training_time + interval,
        rounds_since_training=opening.round_index - state.last_training_round,
        assigned_estimate=state.earlier_days_estimate + state.budget.estimate,
        requires_all_labels=bool(opening.leaving_sites) or state.has_abandoned_labels,
        min_sampled_unit_count=is_sampling * int(federation.daily_label_budget / MAX_SAMPLED_SHARE),
    )
    new_round = Round(
        context=context,
        time=state.time,
        is_scheduled=opening.is_scheduled,
        leaving_sites=opening.leaving_sites,
        first_candidate_round=cohorts.find_first_round(Purpose.BROAD_SEARCH, max_spent_charge),
    )
    if federation.timing.round_seconds != (state.federation or federation).timing.round_seconds:
        state = replace(state, schedule_start_round=opening.round_index)
    if removes_member(state, opening):
        # A site that leaves stops reporting its assignments, so all sites count again from zero.
        bound = state.budget.upper_bound
        budget = replace(state.budget, estimate=float(bound), estimate_variance=0.0)
        estimate = context.assigned_estimate - bound
        state = replace(
            state, earlier_rosters_bound=bound, budget=budget, earlier_days_estimate=estimate
        )
    departed_sites = state.departed_sites if opening.leaving_sites else ()
    return replace(
        state,
        federation=federation,
        round=new_round,
        cohorts=cohorts,
        departed_sites=departed_sites,
    )


def _apply_query(state: PublicState, query: Query) -> PublicState:
    current, cohorts = state.get_round(), state.cohorts
    if isinstance(query, CountQuery | PoolQuery):
        first_round = find_first_statistics_round(state, query)
        cohorts = cohorts.add_charge(Purpose.STATISTICS, first_round, rho_to_charge(query.rho))
    elif isinstance(query, LabelQuery):
        current = replace(current, has_label_step=True)
        state = replace(state, last_label_step_index=state.next_index)
    else:
        current = replace(current, has_selection_step=True)
    if isinstance(query, HistogramQuery):
        charge = query.weight**2
        if query.is_broad:
            first_round = current.first_candidate_round
            cohorts = cohorts.add_charge(Purpose.BROAD_SEARCH, first_round, charge)
            current = replace(current, broad_charge=current.broad_charge + charge)
        else:
            current = replace(current, narrow_charge=current.narrow_charge + charge)
    return replace(state, round=current, cohorts=cohorts, pending_query=query)


def _close_round(state: PublicState, closing: Closing) -> PublicState:
    current, federation = state.get_round(), state.get_federation()
    state = replace(state, round=None)
    if current.has_label_step:
        # Also after an abort: another sum over labels would hold only those of the current shift.
        # The first training window includes the first round, so that it ends within 24 hours.
        offset_seconds = federation.timing.round_seconds if state.lineage.version == 0 else 0
        state = replace(
            state,
            last_training_time=current.time - offset_seconds,
            last_training_round=current.context.round_index,
        )
    if closing.state == "aborted":
        return state
    lineage = state.lineage.add_round(current.context.round_index, federation.site_names)
    if not current.context.is_training_round:
        return replace(state, lineage=lineage)
    lineage = replace(lineage, version=lineage.version + 1, published_at=state.time)
    return replace(
        state,
        lineage=lineage,
        published_lineage=lineage,
        published_arrays={},
        has_abandoned_labels=False,
        departed_sites=tuple(sorted({*state.departed_sites, *current.leaving_sites})),
    )
