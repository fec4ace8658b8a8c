"""Converts the replayed states of all old formats. See journal/migration-privacy.md."""

from typing import Any

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.accounts import ReducedWeights
from fedlabel.core.batches import Batch, Budget
from fedlabel.core.day_counter import DayCounter, EarlierDay
from fedlabel.core.state import LogTail, PublicState
from fedlabel.learning.sections import write_sections
from fedlabel.learning.settings import compute_learner_settings
from fedlabel.operations.migration.format_3 import OldPublicState, OldSiteState, decode_public_state
from fedlabel.operations.migration.labeling import create_upgrade_slots
from fedlabel.operations.migration.learner import convert_classifier, convert_learner_state
from fedlabel.operations.migration.ledger import bound_lost_steps, convert_ledger
from fedlabel.operations.migration.old_log import decode_fields
from fedlabel.services.coordinator.exchange import MAX_MISSING_ENTRY_COUNT
from fedlabel.services.site.rounds.state import SiteState


def _convert_batch(old: OldPublicState) -> Batch:
    """A closed batch is reopened, because a site may lack the entry with the barrier's sum."""
    state, batch = old.common, old.common.batch
    if not state.lineage.version:
        return Batch()
    return Batch(
        batch.first_round_index,
        batch.opened_at,
        is_timed=batch.is_timed,
        is_closed=False,
        sites=create_upgrade_slots(state.get_federation()),
        padding="fillers" if batch.is_timed else "none",
        drawn_at=state.time,
        first_test_time=old.test_time if batch.is_timed and not old.is_closed else 0,
        draw_round_index=state.round_index,
        pick_count=sum((forecast.pick_count for forecast in old.releases), 0.0),
    )


def _convert_budget(old: OldPublicState) -> Budget:
    """The day's claims may have been of any earlier day's picks."""
    budget, max_count = old.budget, old.common.get_federation().daily_label_budget
    days, total_count = [], 0
    for day, bound in budget.day_bounds:
        total_count += bound
        days.append(EarlierDay(day, bound, total_count))
    count = max(budget.upper_bound, min(max_count, total_count + budget.upper_bound))
    drawn = DayCounter(budget.day, count, count, total_count + budget.upper_bound, tuple(days))
    return Budget(budget.period_index + 1, drawn)


def convert_public_state(
    old: OldPublicState, format_version: int, lag: int = MAX_MISSING_ENTRY_COUNT
) -> PublicState:
    """Return `old` without its open round. A member may lack its last `lag` entries."""
    state, version = replace(old.common, unconfirmed_arrays={}), old.common.lineage.version
    if (federation := state.federation) is None:
        return PublicState()
    if state.next_index <= lag:  # A member without entries accepts no model.
        state = replace(state, learner={}, published_arrays={})
    elif format_version < 3 and federation.learner == "default":  # Else `update_state` converts.
        learner = convert_learner_state(
            state.learner, compute_learner_settings(federation), version
        )
        arrays = state.revert_learner(state.published_arrays if version else {})
        # The published version has no other array of the converted learner, such as its average.
        published = dict.fromkeys(learner) | dict(write_sections(*convert_classifier(arrays)))
        state = replace(state, learner=learner, published_arrays=published)
    return replace(
        state,
        first_index=state.next_index,
        min_member_index=max(state.min_member_index, state.next_index - lag),
        round=None,
        pending_query=None,
        # The replay knows only a part of these, and cannot reproduce the bytes of an old commit.
        tail=LogTail((state.head_digest,)),
        departure_tails={},
        lineage=replace(state.lineage, rosters=()),
        published_lineage=replace(state.published_lineage, rosters=()),
        batch=_convert_batch(old),
        budget=_convert_budget(old),
    )


def convert_site_state(
    old: OldSiteState, format_version: int, weights: ReducedWeights
) -> SiteState:
    state, public = old.common, old.public.common
    if public.federation is None:
        return state
    privacy = public.federation.privacy
    ledger = bound_lost_steps(state.ledger, public.next_index)
    ledger = convert_ledger(ledger, old.reserved, public.round_index, privacy)
    if len(weights.units):  # What a reduced weight saves has paid for the unit's other effects.
        budget = compute_budgets(privacy)[Purpose.TRAINING]
        ledger = ledger.raise_max_charge(Purpose.TRAINING, budget)
    if format_version < 3:
        version = int(ledger.labels.versions.min(initial=public.lineage.version + 1))
        ledger = replace(ledger, first_retained_version=version)
    return replace(
        state,
        # A restore must know whether the open round has cut off labels. The snapshot ends it.
        public=replace(convert_public_state(old.public, format_version), round=public.round),
        ledger=replace(ledger, reduced_weights=weights.add_rows(ledger.reduced_weights)),
        message=None,
        picks=[],
        is_upgrading=True,
    )


def convert_checkpoint(fields: dict[str, Any]) -> bytes:
    """Return the encoded content of a checkpoint file. That of format 2 has no `format_version`."""
    format_version = fields.get("format_version", 2)
    if format_version in (2, 3) and "batch" in fields.get("state", ()):
        fields = decode_fields(codec.encode(fields))
        state = convert_public_state(decode_public_state(fields["state"]), format_version)
        fields |= {"state": state, "last_entries": []}
    return codec.encode(fields)
