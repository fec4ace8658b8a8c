"""The public state: a pure function of the log, equal at the coordinator and at every site."""

import functools

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.batches import Batch, Budget
from fedlabel.core.cohorts import Cohorts
from fedlabel.core.entries import (
    Abort,
    Entry,
    LearnerStepQuery,
    Opening,
    Query,
    Step,
    StepQuery,
    list_queries,
)
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.lineage import Lineage
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import DrawQuery, SiteSlots
from fedlabel.core.mechanisms.sums import CohortQuery, HistogramQuery, LabelQuery, TailQuery
from fedlabel.errors import ConflictError

_RETAINED_GAP_COUNT = 16
_ReplacedArrays = dict[str, np.ndarray | None]
"""Earlier values of learner arrays. `None` means absent."""


class Round(msgspec.Struct, frozen=True):
    """The round that is open."""

    time: int
    age_seconds: int
    is_timed: bool
    admits_all: bool
    """Whether uploads enter now, instead of as of the start of the admission period.

    That holds for the first round, for manual rounds, and on request until the first picks.
    """
    due_test: BarrierQuery | None
    """It must be the round's first step."""
    learner_query_count: int = 0
    has_label_step: bool = False
    first_retained_version: int = 0
    empty_until: int = 0
    draw: DrawQuery | None = None
    """Set once all sites have stored their slots."""


class LogTail(msgspec.Struct, frozen=True):
    """Where the log of a site can end, if the site was in the last round."""

    digests: tuple[bytes, ...] = ()
    """The head's comes last. A commit needs every reply to the last step, and an abort none."""
    commit_time: int | None = None
    """That of the head, if it is a commit."""
    tail_charge: int = 0
    label_bounds: tuple[int, int] = (0, 0)
    """Both bound a unit's charge in the last step, which the site may have answered."""


class PublicState(msgspec.Struct, frozen=True, dict=True):
    next_index: int = 0
    head_digest: bytes = b""
    first_index: int = 0
    """The number of entries of old releases. Every member held `min_member_index` of them."""
    min_member_index: int = 0
    time: int = 0
    age_seconds: int = 0
    """Advances by at most a day in a round, so that a wrong clock cannot expire the pool."""
    clock_jump_seconds: int = 0
    """The change of time between the last two rounds."""
    federation_file: Federation | None = None
    """The content that all members have accepted."""
    federation: Federation | None = None
    """That of the last round. Its members are the sites that every sum needs."""
    leaving_sites: tuple[str, ...] = ()
    """Removed or suspended sites, which stay until their labels have been trained on."""
    departed_sites: tuple[str, ...] = ()
    """Leaving sites whose last training round has been committed."""
    departure_indexes: dict[str, int] = {}
    """For each site that has left the roster, the first entry of its last absence."""
    departure_tails: dict[str, LogTail] = {}
    """For each site that is still away, the end of the log before that entry."""
    tail: LogTail = LogTail()
    version_gaps: dict[str, tuple[tuple[int, int], ...]] = {}
    """For each contributor, the last half-open ranges of model versions that omit it."""
    round_index: int = -1
    is_scheduled: bool = False
    """Both are of the open round, or else of the last one."""
    round: Round | None = None
    pending_query: StepQuery | None = None
    """The query whose sum the next entry opens."""
    batch: Batch = Batch()
    backlogs: dict[str, SiteSlots] = {}
    """Slots of closed batches that a site may not have taken. It gets no others until it has."""
    budget: Budget = Budget()
    assigned_estimate: float = 0.0
    cohorts: Cohorts = Cohorts()
    admission_period: int = 0
    first_scan_round: int = 0
    """The oldest cohort of the last `HistogramQuery`."""
    label_charge_bound: int = 0
    label_decay_bound: int = 0
    """The sums of `LabelQuery.compute_bounds`. They bound the charges that a restore has lost."""
    learner: dict[str, np.ndarray] = {}
    unconfirmed_arrays: _ReplacedArrays = {}
    """What the last entry replaced."""
    published_arrays: _ReplacedArrays = {}
    """What has been replaced since the latest version."""
    lineage: Lineage = Lineage()
    """Covers all committed rounds. Its version is that of the latest published model."""
    published_lineage: Lineage = Lineage()
    """`lineage` as it was when its version was published."""

    @functools.cached_property
    def digest(self) -> bytes:
        """Comparable only between members of equal versions."""
        return codec.compute_digest(self)

    @property
    def can_defer_training(self) -> bool:
        """Whether a training round may commit without a version, which leaves the batch closed."""
        return not (self.lineage.version or self.leaving_sites)

    @property
    def absent_sites(self) -> tuple[str, ...]:
        """The optional sites that the last round omitted."""
        if not (self.federation and (file := self.federation_file)):
            return ()
        other_names = {*self.federation.site_names, *file.suspended_sites}
        names = (site.name for site in file.members if site.is_optional)
        return tuple(name for name in names if name not in other_names)

    def get_federation(self) -> Federation:
        if self.federation is None:
            raise ConflictError("no round has been opened yet")
        return self.federation

    def find_site_version(self, site_name: str, min_version: int) -> int:
        """Return the first version from `min_version` on that includes the site, or may yet."""
        if site_name not in self.published_lineage.sites:
            return max(min_version, self.lineage.version + 1)
        gaps = self.version_gaps.get(site_name, ())
        return next((end for start, end in gaps if start <= min_version < end), min_version)

    def get_round(self) -> Round:
        if self.round is None:
            raise ConflictError("no round is open")
        return self.round

    def get_round_time(self, time: float) -> int:
        """Return the time of an entry at the clock reading `time`. No first round starts early."""
        return self.federation.timing.get_round_time(time) if self.federation else int(time)

    def find_next_admission(self, federation: Federation, period: int) -> int:
        """Until the first picks, every admission period starts with new uploads."""
        is_calendar_used = self.assigned_estimate > 0
        return federation.find_next_admission_period(period) if is_calendar_used else period + 1

    def revert_learner(self, replaced: _ReplacedArrays) -> dict[str, np.ndarray]:
        arrays = self.learner | replaced
        return {name: array for name, array in arrays.items() if array is not None}

    def find_first_cohort(self, query: CohortQuery) -> int:
        """Return the oldest cohort that contributes to `query`, which has not been charged yet."""
        budget = compute_budgets(self.get_federation().privacy)[Purpose.STATISTICS]
        return max(self.cohorts.find_first_round(budget - query.charge), query.first_round_index)

    def resolve_roster(self, opening: Opening) -> tuple[Federation, tuple[str, ...]]:
        """Return the federation of the round that `opening` begins, and its leaving sites."""
        desired = opening.federation or self.federation_file or self.get_federation()
        active, current, absent = desired.select_active(), self.federation, opening.absent_sites
        other_names = {*active.site_names, *desired.dropped_sites, *absent}
        members = current.members if current else ()
        leaving = tuple(site for site in members if site.name not in other_names)
        names = tuple(site.name for site in leaving)
        if current is None or set(names) <= set(self.departed_sites):
            return active.omit_sites(absent), ()
        if set(desired.dropped_sites).isdisjoint(current.site_names):
            return current.copy_classes(desired).omit_sites(absent), names
        return desired.select_active(leaving).omit_sites(absent), names

    def list_open_slots(self) -> dict[str, SiteSlots]:
        """Return the slots that experts may still take, with those of a round's stored draw."""
        batch = Batch() if self.batch.is_closed else self.batch
        if self.round and self.round.draw:
            batch = batch.add_draw(self.round.draw, self.round_index, self.time)
        sites = {
            name: item for name, item in batch.sites.items() if name not in batch.finished_sites
        }
        return self.backlogs | sites


def apply_results(state: PublicState, entry: Entry) -> PublicState:
    """Apply everything in `entry` that precedes its action."""
    elapsed_seconds = entry.time - (state.time or entry.time)
    if state.pending_query and not isinstance(entry.action, Abort):
        state = _apply_total(state, state.pending_query, entry.total)
    replaced = {name: state.learner.get(name) for name in entry.learner_changes}
    if isinstance(entry.action, Abort):
        state = replace(state, learner=state.revert_learner(state.unconfirmed_arrays))
    state = replace(
        state,
        time=entry.time,
        age_seconds=state.age_seconds + min(max(0, elapsed_seconds), SECONDS_PER_DAY),
        pending_query=None,
        learner=state.learner | entry.learner_changes,
        unconfirmed_arrays=replaced,
        published_arrays=replaced | state.published_arrays,
        batch=state.batch.shift_times(elapsed_seconds) if elapsed_seconds < 0 else state.batch,
        budget=move_budget(state, entry.time),
    )
    if entry.opening is None:
        return state
    return _open_round(replace(state, clock_jump_seconds=elapsed_seconds), entry.opening)


def apply_action(state: PublicState, entry: Entry, digest: bytes) -> PublicState:
    """Apply the rest of `entry` to the result of `apply_results`."""
    digests = state.head_digest, digest
    if isinstance(entry.action, Step):
        queries, previous = list_queries(entry.action.query), state
        state = _apply_step(state, entry.action)
        charge = sum(query.charge for query in queries if isinstance(query, TailQuery))
        label_charge = state.label_charge_bound - previous.label_charge_bound
        label_decay = state.label_decay_bound - previous.label_decay_bound
        tail = LogTail(digests, None, charge, (label_charge, label_decay))
    elif isinstance(entry.action, Abort):
        tail = replace(state.tail, digests=(*state.tail.digests[:1], *digests))
        state = replace(state, round=None)
    else:
        state, tail = _commit_round(state), LogTail(digests, entry.time)
    return replace(state, next_index=entry.index + 1, head_digest=digest, tail=tail)


def _apply_total(state: PublicState, query: StepQuery, total: np.ndarray) -> PublicState:
    current = state.get_round()
    if isinstance(query, LearnerStepQuery):
        current = replace(current, learner_query_count=current.learner_query_count + 1)
    elif isinstance(query, BarrierQuery):
        state = _apply_test(state, query, total)
    elif isinstance(query, DrawQuery):
        current = replace(current, draw=query)
        state = replace(state, budget=state.budget.add_draw(query))
    return replace(state, round=current)


def _apply_test(state: PublicState, test: BarrierQuery, total: np.ndarray) -> PublicState:
    batch, roster = state.batch, state.get_federation().site_names
    finished = test.list_finished_sites(total)
    backlogs = {name: slots for name, slots in state.backlogs.items() if name not in finished}
    state = replace(state, backlogs=backlogs)
    if batch.is_closed or not batch.sites:
        return state
    unfinished = [name for name in test.reporting_sites if name not in finished]
    batch = replace(batch, finished_sites=tuple(sorted({*batch.finished_sites, *finished})))
    if total[0] or any(batch.is_waiting_for(name, test.test_time) for name in unfinished):
        return replace(state, batch=replace(batch, failed_test_time=test.test_time))
    # A site that the file no longer lists never returns.
    members = (state.federation_file or state.get_federation()).site_names
    unfinished += (name for name in members if name not in (*roster, *batch.finished_sites))
    backlogs = backlogs | {name: batch.sites[name] for name in unfinished if name in batch.sites}
    budget = state.budget.record_finished_slots(test.test_time, backlogs)
    return replace(state, batch=replace(batch, is_closed=True), backlogs=backlogs, budget=budget)


def move_budget(state: PublicState, time: int) -> Budget:
    """Return the budget period that an entry at `time` would belong to."""
    if (day := time // SECONDS_PER_DAY) == state.budget.day:
        return state.budget
    period = state.federation.timing.round_seconds if state.federation else 0
    is_jump = time - state.time > 2 * period + 300
    return state.budget.start_period(day, state.list_open_slots(), is_jump)


def _plan_test(state: PublicState, federation: Federation, is_timed: bool) -> BarrierQuery | None:
    """A round tests the open slots of its sites, also those of earlier batches."""
    batch = state.batch
    slots = {} if batch.is_closed else batch.sites
    reporting_sites = tuple(
        name
        for name in federation.site_names
        if name in state.backlogs or (name in slots and slots[name].wait_seconds is not None)
    )
    if not (slots or reporting_sites) or (is_timed and state.time < batch.first_test_time):
        return None
    return BarrierQuery(state.time, is_timed and batch.is_timed, reporting_sites)


def _change_roster(state: PublicState, opening: Opening) -> PublicState:
    federation, leaving_sites = state.resolve_roster(opening)
    file, roster = opening.federation or state.federation_file, set(federation.site_names)
    departures = sorted(set((state.federation or federation).site_names) - roster)
    tails = state.departure_tails | dict.fromkeys(departures, state.tail)
    known_names = {*(file or federation).site_names, *roster}
    away_names = known_names - roster
    return replace(
        state,
        federation_file=file,
        federation=state.federation if federation == state.federation else federation,
        leaving_sites=leaving_sites,
        departed_sites=tuple(name for name in state.departed_sites if name in leaving_sites),
        departure_indexes=state.departure_indexes | dict.fromkeys(departures, state.next_index),
        departure_tails={name: tail for name, tail in tails.items() if name in away_names},
        backlogs={name: slots for name, slots in state.backlogs.items() if name in known_names},
    )


def _open_round(state: PublicState, opening: Opening) -> PublicState:
    state = _change_roster(state, opening)
    federation, batch, cohorts = state.get_federation(), state.batch, state.cohorts
    is_timed = opening.is_timed(federation)
    is_early = is_timed and batch.is_timed and state.time < batch.empty_until
    if not batch.sites and (state.leaving_sites or not is_early):
        batch = replace(batch, is_closed=True)
    period = federation.timing.get_admission_period(state.time)
    admits_all = not (is_timed and len(cohorts.ages))
    admits_all |= not (opening.is_scheduled or state.assigned_estimate)
    next_period = state.find_next_admission(federation, state.admission_period)
    if admits_all or not state.admission_period <= period < next_period:
        lifetime_seconds = federation.privacy.unit_lifetime_days * SECONDS_PER_DAY
        cohorts = cohorts.add_round(opening.round_index, state.age_seconds, lifetime_seconds)
    due_test = _plan_test(state, federation, is_timed)
    return replace(
        state,
        round_index=opening.round_index,
        is_scheduled=opening.is_scheduled,
        round=Round(state.time, state.age_seconds, is_timed, admits_all, due_test),
        batch=batch,
        cohorts=cohorts,
        admission_period=period,
    )


def _apply_step(state: PublicState, step: Step) -> PublicState:
    current = replace(state.get_round(), due_test=None, empty_until=step.empty_until)
    state = replace(state, round=current, pending_query=step.query)
    return functools.reduce(charge_query, list_queries(step.query), state)


def charge_query(state: PublicState, query: Query) -> PublicState:
    """Apply the public charges of `query`."""
    if isinstance(query, CohortQuery):
        first_round = state.find_first_cohort(query)
        state = replace(state, cohorts=state.cohorts.add_charge(first_round, query.charge))
        if isinstance(query, HistogramQuery):
            state = replace(state, first_scan_round=first_round)
    elif isinstance(query, LabelQuery):
        version = query.first_retained_version
        current = replace(state.get_round(), has_label_step=True, first_retained_version=version)
        charge, decay = query.compute_bounds()
        state = replace(state, round=current, label_charge_bound=state.label_charge_bound + charge)
        state = replace(state, label_decay_bound=state.label_decay_bound + decay)
    return state


def _add_gaps(state: PublicState, lineage: Lineage) -> dict[str, tuple[tuple[int, int], ...]]:
    """Return `version_gaps` once `lineage` is published."""
    result, version = dict(state.version_gaps), lineage.version
    for name in set(lineage.sites) - set(lineage.members):
        gaps, start = result.get(name, ()), version if name in state.published_lineage.sites else 1
        if gaps and gaps[-1][1] == version:
            gaps, start = gaps[:-1], gaps[-1][0]
        result[name] = (*gaps, (start, version + 1))[-_RETAINED_GAP_COUNT:]
    return result


def _commit_round(state: PublicState) -> PublicState:
    current, batch = state.get_round(), state.batch
    lineage = state.lineage.add_round(state.round_index, state.get_federation().site_names)
    if current.has_label_step:
        batch = Batch(state.round_index, current.time, current.empty_until, current.is_timed, False)
        lineage = replace(lineage, version=lineage.version + 1, published_at=state.time)
        state = replace(state, published_lineage=lineage, version_gaps=_add_gaps(state, lineage))
        state = replace(state, published_arrays={})
        state = replace(state, departed_sites=state.leaving_sites)
        lineage = replace(lineage, rosters=())
    if draw := current.draw:
        batch = batch.add_draw(draw, state.round_index, state.time)
        state = replace(state, assigned_estimate=state.assigned_estimate + draw.pick_count)
    return replace(state, round=None, batch=batch, lineage=lineage)
